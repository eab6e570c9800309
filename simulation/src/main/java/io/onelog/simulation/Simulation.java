package io.onelog.simulation;

import io.onelog.metadata.MetadataClient;
import io.onelog.server.Node;
import io.onelog.simulation.check.Checker;
import io.onelog.simulation.check.NodeQueries;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.Workload;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.FaultInjector;
import io.onelog.simulation.fault.Operator;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.TransactionHistory;
import io.onelog.simulation.history.Violation;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cluster with its clients, faults and checkers. A broken promise throws {@link Violation}. */
public final class Simulation {
  private static final Logger LOG = LoggerFactory.getLogger(Simulation.class);

  /** Below the gateway's hold timeout of 30 s, which would hide a stall behind a reconnect. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(29);

  private static final Duration FULL_LOAD_DURATION = Duration.ofSeconds(5);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration MAX_HEALTHY_LATENCY = Duration.ofSeconds(1);
  private static final Duration STABLE_DURATION = Duration.ofMillis(1_750);
  private static final int MAX_HEALTHY_LAG_ENTRIES = 50;

  private final Simulator simulator;
  private final Coverage coverage;
  private final NodeQueries queries = new NodeQueries();
  private final History history;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final FaultInjector faults;
  private final List<Checker> checkers;
  private final TransactionHistory transactions = new TransactionHistory();
  private final FeatureOverlaps overlaps;

  /** Starts the nodes. There is no client yet. */
  public Simulation(Simulator simulator, ClusterShape shape, Coverage coverage) {
    LOG.info("Starting {}", shape);
    this.simulator = simulator;
    this.coverage = coverage;
    history = new History(simulator);
    cluster = new SimulatedCluster(simulator, shape, history, coverage);
    workload = new Workload(simulator, cluster, history, coverage);
    faults = new FaultInjector(simulator, cluster, workload, coverage);
    checkers = Checker.createAll(history, cluster, queries, coverage);
    checkers.forEach(checker -> history.addListener(checker::onEvent));
    history.addListener(event -> transactions.recordEvent(event, history.getNowNanos()));
    overlaps = new FeatureOverlaps(cluster, coverage);
    faults.repairAllFaults();
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public Coverage getCoverage() {
    return coverage;
  }

  NodeQueries getQueries() {
    return queries;
  }

  /** Returns the transactions of {@link TransactionEvent#TOPIC}. */
  TransactionHistory getTransactions() {
    return transactions;
  }

  FeatureOverlaps getOverlaps() {
    return overlaps;
  }

  public History getHistory() {
    return history;
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  public Workload getWorkload() {
    return workload;
  }

  public FaultInjector getFaults() {
    return faults;
  }

  /**
   * Repairs every fault, and runs until every change of membership is complete and the cluster and
   * its clients have been healthy for a while. Clients must be served before the changes are
   * complete.
   */
  public void recover() {
    Operator operator = faults.getOperator();
    boolean isSettled = false;
    while (!isSettled) {
      List<SimulatedNode> nodes = List.copyOf(cluster.getNodes());
      waitUntilHealthy();
      isSettled = operator.findPendingWork() == null && nodes.equals(cluster.getNodes());
      waitForOperations(operator);
    }
    workload.restoreLoad();
    faults.onRecovered();
    LOG.info("Recovered");
  }

  /** The timeout restarts whenever an operation advances, or a replica that lags has grown. */
  private void waitForOperations(Operator operator) {
    waitWhileProgressing(
        "membership",
        () -> {
          List.copyOf(cluster.getNodes()).forEach(faults::runNode);
          String work = operator.findPendingWork();
          return work == null
              ? null
              : work + "; lagging log ends: " + cluster.findLaggingLogEnds(MAX_HEALTHY_LAG_ENTRIES);
        });
  }

  private void waitUntilHealthy() {
    history.recordEvent(new Event.FaultsRepaired());
    long deadlineNanos = simulator.getNowNanos() + RECOVERY_TIMEOUT.toNanos();
    faults.repairAllFaults();
    workload.getClients().forEach(Client::checkConnection);
    // With the tiniest chunks and windows, a replica cannot catch up with a heavy load.
    workload.reduceLoadAfter(FULL_LOAD_DURATION);
    int healthyPollCount = 0;
    Map<Object, Long> positions = Map.of();
    long maxDeadlineNanos = simulator.getNowNanos() + DRAIN_TIMEOUT.toNanos();
    while (healthyPollCount < STABLE_DURATION.dividedBy(POLL_INTERVAL)) {
      simulator.runFor(POLL_INTERVAL);
      String problem = findHealthProblem();
      healthyPollCount = problem == null ? healthyPollCount + 1 : 0;
      if (healthyPollCount == 1) {
        faults.onHealthy();
      }
      Map<Object, Long> previousPositions = positions;
      positions = new HashMap<>(cluster.findLaggingLogEnds(MAX_HEALTHY_LAG_ENTRIES));
      positions.putAll(cluster.findReplayPositions());
      // The time that a long catch-up or replay takes, while it makes progress, is not a stall.
      if (positions.entrySet().stream()
          .anyMatch(
              position ->
                  position.getValue()
                      > previousPositions.getOrDefault(position.getKey(), Long.MAX_VALUE))) {
        deadlineNanos = Math.min(deadlineNanos + POLL_INTERVAL.toNanos(), maxDeadlineNanos);
      }
      if (problem != null) {
        checkDeadline(simulator, "convergence", problem, deadlineNanos);
      }
    }
  }

  /** Waits for the late effects of earlier faults, which a single-fault phase must not count. */
  public void waitForPendingEffects() {
    Supplier<@Nullable String> effect =
        () ->
            faults.maySlowIoBeRunning()
                ? "a slow disk operation may be running"
                : cluster.findPendingEffect(workload.countGroupMembers());
    if (effect.get() != null) {
      coverage.increment("phase.delayed_start");
      waitUntilResolved("convergence", effect);
      recover();
    }
  }

  /** Stops the load, waits until all that is owed has happened, and checks the whole history. */
  public void finish() {
    workload.setLoadEnabled(false);
    waitWhileProgressing("convergence", () -> workload.findPendingWork(simulator.getNowNanos()));
    simulator.runFor(POLL_INTERVAL);
    for (Checker checker : checkers) {
      waitWhileProgressing(checker.getName(), checker::findObligation);
    }
    checkers.forEach(Checker::checkHistory);
  }

  /** Runs until {@code problem} gives null. A timeout is a violation that names {@code checker}. */
  public void waitUntilResolved(String checker, Supplier<@Nullable String> problem) {
    long deadlineNanos = simulator.getNowNanos() + RECOVERY_TIMEOUT.toNanos();
    for (String current = problem.get(); current != null; current = problem.get()) {
      checkDeadline(simulator, checker, current, deadlineNanos);
      simulator.runFor(POLL_INTERVAL);
    }
  }

  /** Returns a request that has taken longer than it does in a healthy cluster, or null. */
  public @Nullable String findSlowRequest() {
    return workload.findPendingWork(computeSlowRequestNanos());
  }

  /** Returns the time before which a healthy cluster has answered every request. */
  long computeSlowRequestNanos() {
    return simulator.getNowNanos() - MAX_HEALTHY_LATENCY.toNanos();
  }

  private static void checkDeadline(
      Simulator simulator, String checker, String problem, long deadlineNanos) {
    if (simulator.getNowNanos() > deadlineNanos) {
      throw new Violation(checker, "no progress: " + problem);
    }
  }

  /** A backlog may take any time to drain, so the timeout restarts whenever the problem changes. */
  void waitWhileProgressing(String checker, Supplier<@Nullable String> problem) {
    waitWhileProgressing(simulator, checker, problem);
  }

  static void waitWhileProgressing(
      Simulator simulator, String checker, Supplier<@Nullable String> problem) {
    long deadlineNanos = simulator.getNowNanos() + DRAIN_TIMEOUT.toNanos();
    long stallDeadlineNanos = simulator.getNowNanos() + RECOVERY_TIMEOUT.toNanos();
    // A checker may raise its target at each call, so the first null ends the wait.
    for (String current = problem.get(); current != null; ) {
      checkDeadline(simulator, checker, current, Math.min(deadlineNanos, stallDeadlineNanos));
      simulator.runFor(POLL_INTERVAL);
      String previous = current;
      current = problem.get();
      if (!previous.equals(current)) {
        stallDeadlineNanos = simulator.getNowNanos() + RECOVERY_TIMEOUT.toNanos();
      }
    }
  }

  private @Nullable String findHealthProblem() {
    // A graceful stop or a failed sync may end a process after the repair.
    cluster.getNodes().forEach(faults::runNode);
    stopWaitingForDestroyedNodes();
    String problem = cluster.findHealthProblem();
    return problem != null ? problem : findSlowRequest();
  }

  /** Acts as the operator. The destroyed disk is the only bad one, so this must lose nothing. */
  private void stopWaitingForDestroyedNodes() {
    List<Integer> destroyedIds =
        cluster.getNodes().stream()
            .filter(SimulatedNode::isDestroyed)
            .map(SimulatedNode::getId)
            .toList();
    for (SimulatedNode node : cluster.getNodes()) {
      Node running = node.getNode();
      if (running != null && !destroyedIds.isEmpty() && node.equals(cluster.followRedirect(node))) {
        MetadataClient client = running.getMetadataService().getClient();
        node.getProcess().execute(() -> client.stopWaitingFor(destroyedIds));
      }
    }
  }
}

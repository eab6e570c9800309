package io.onelog.bench.fault;

import static java.util.Objects.requireNonNull;

import io.onelog.bench.cluster.BrokerProcesses;
import io.onelog.bench.cluster.ClusterSpec;
import io.onelog.bench.cluster.ClusterState;
import io.onelog.bench.metrics.Metrics;
import io.onelog.bench.report.Report;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** One fault, and the stalls and elections that it causes. See docs/reference/benchmarking.md. */
public final class SingleFault implements FaultPlan {
  private static final int VOTER_COUNT = 3;
  private static final Duration PAUSE_INTERVAL = Duration.ofMillis(150);
  private static final Duration DELAYED_ROUND_TRIP = Duration.ofMillis(200);
  private static final int LOSS_PERCENT = 5;

  /** What happens to the target. */
  public enum Kind {
    KILL,
    FREEZE,
    STOP,
    RESTART,
    PARTITION,
    /** The target's site exchanges no packet with other sites, Kafka clients or devices. */
    SILENT_SITE,
    /** Every process of the target's site is stopped. */
    FREEZE_SITE,
    /** The target is stopped half of the time. */
    SLOW_CPU,
    PACKET_LOSS,
    PACKET_DELAY,
    /** The last gateway-only node cannot reach the target. */
    CUT_LINK,
    /** The last two storage nodes are killed in turn. The second returns when the load ends. */
    KILL_TWO,
    NONE;

    public boolean affectsNetwork() {
      return List.of(PARTITION, SILENT_SITE, PACKET_LOSS, PACKET_DELAY, CUT_LINK).contains(this);
    }

    boolean affectsSite() {
      return this == SILENT_SITE || this == FREEZE_SITE;
    }

    @Override
    public String toString() {
      return formatName(this).replace('_', '-');
    }
  }

  /**
   * A follower leads nothing, a leader leads shards, and a controller also leads the controller.
   */
  public enum Target {
    FOLLOWER,
    LEADER,
    CONTROLLER,
    ALL
  }

  private final Kind kind;
  private final Target target;
  private final Duration delay;
  private final Duration duration;
  private List<Integer> targetIds = List.of();
  private int observerId;
  private ClusterState initialState = new ClusterState(0, Map.of());
  private long initialTermCount;
  private long targetTermCount;
  private String restartSummary = "";
  private long faultStartNanos;
  private long faultEndNanos;

  /**
   * {@code duration} is the time until the fault ends, a killed node restarts or the second one is
   * killed.
   */
  public SingleFault(Kind kind, Target target, Duration delay, Duration duration) {
    if (target == Target.ALL && kind != Kind.RESTART && kind != Kind.FREEZE) {
      throw new IllegalArgumentException("--fault-target=all needs --fault=restart or freeze");
    }
    this.kind = kind;
    this.target = target;
    this.delay = delay;
    this.duration = duration;
  }

  @Override
  public void prepareHost(Map<String, String> environment)
      throws IOException, InterruptedException {
    if (target == Target.FOLLOWER) {
      // Otherwise the target would take its leaderships back after the restart in prepareCluster.
      environment.put("ONELOG_TUNING_REPLICATION_TIMEOUTS_PREFERRED_LEADER_DELAY", "3600s");
    }
  }

  @Override
  public void prepareCluster(FaultContext context) throws IOException, InterruptedException {
    BrokerProcesses brokers = context.brokers();
    checkCluster(brokers);
    if (target == Target.CONTROLLER
        && brokers.getSpec().siteCount() > 0
        && context.fetchClusterState(0).controllerId() == 0) {
      // The site of node 0 has the Kafka clients, and must not be the target.
      restartGracefully(context, 0);
    }
    selectTargets(context);
    if (target == Target.FOLLOWER) {
      restartGracefully(context, targetIds.getFirst());
    }
    initialState = context.fetchClusterState(observerId);
    initialTermCount = countControllerTerms(context, brokers.listNodeIds());
  }

  @Override
  public void injectFaults(FaultContext context, LoadPeriod load)
      throws IOException, InterruptedException {
    if (kind == Kind.NONE) {
      targetIds = List.of();
      return;
    }
    load.waitForFirstSecond();
    Thread.sleep(delay);
    if (target != Target.FOLLOWER) {
      selectTargets(context);
    }
    targetTermCount = countControllerTerms(context, targetIds);
    context
        .progress()
        .accept(
            "Fault: %s of nodes %s at %tT.%<tL"
                .formatted(kind, targetIds, LocalTime.now(ZoneId.systemDefault())));
    BrokerProcesses brokers = context.brokers();
    EmulatedNetwork network = context.network();
    int nodeId = targetIds.getFirst();
    faultStartNanos = load.getElapsedNanos();
    switch (kind) {
      case KILL -> brokers.killNodes(targetIds);
      case STOP -> brokers.stopNode(nodeId);
      case FREEZE, FREEZE_SITE -> brokers.pauseNodes(targetIds, duration);
      case PARTITION -> network.isolateNode(nodeId);
      case SILENT_SITE -> network.silenceNodes(targetIds);
      case SLOW_CPU -> brokers.pauseNodeRepeatedly(nodeId, PAUSE_INTERVAL, duration);
      case PACKET_LOSS -> network.dropPackets(nodeId, LOSS_PERCENT);
      case PACKET_DELAY -> network.delayPackets(nodeId, DELAYED_ROUND_TRIP);
      case CUT_LINK -> network.cutLink(nodeId, brokers.listNodeIds().getLast());
      case KILL_TWO -> {
        brokers.killNodes(List.of(nodeId));
        Thread.sleep(duration);
        brokers.killNodes(List.of(targetIds.getLast()));
      }
      case RESTART -> restartTargets(context);
      case NONE -> {}
    }
    if (kind.affectsNetwork()) {
      Thread.sleep(duration);
      network.clearFaults();
      context.progress().accept("The fault has ended");
    }
    faultEndNanos = load.getElapsedNanos();
    load.checkRunning("the fault did");
    if (kind == Kind.KILL_TWO) {
      // Without a repair, the audit cannot finish before a node returns.
      load.waitForEnd();
      brokers.startNodes(List.of(targetIds.getLast()));
      String address = brokers.getHttpAddress(targetIds.getLast());
      BrokerProcesses.waitUntil(
          address + " to restart", () -> context.api().passesProbe(address, "live"));
    }
  }

  /**
   * A shard's election is needless if no target led it, and so is every controller term but the one
   * that replaces a target.
   */
  @Override
  public void reportEffects(FaultContext context, Report report)
      throws IOException, InterruptedException {
    List<Integer> otherIds =
        context.brokers().listNodeIds().stream().filter(id -> !targetIds.contains(id)).toList();
    ClusterState finalState = context.fetchClusterState(observerId);
    long shardElectionCount =
        initialState.shards().entrySet().stream()
            .filter(shard -> !targetIds.contains(shard.getValue().leaderId()))
            .mapToLong(shard -> initialState.countElections(shard.getKey(), finalState))
            .sum();
    long expectedTermCount =
        initialTermCount + (kind != Kind.NONE && target == Target.CONTROLLER ? 1 : 0);
    Map<Boolean, List<String>> addressesByAffected =
        context.brokers().listNodeIds().stream()
            .collect(
                Collectors.partitioningBy(
                    id ->
                        kind == Kind.CUT_LINK
                            ? id.equals(context.brokers().listNodeIds().getLast())
                            : targetIds.contains(id),
                    Collectors.mapping(
                        id -> requireNonNull(context.brokers().getNode(id).mqtt()),
                        Collectors.toList())));
    List<String> affectedAddresses = addressesByAffected.getOrDefault(true, List.of());
    List<String> otherAddresses = addressesByAffected.getOrDefault(false, List.of());
    if (kind != Kind.NONE) {
      context.progress().accept(GateRecovery.formatSummary(report, faultStartNanos, faultEndNanos));
    }
    context
        .progress()
        .accept(
            "Longest wait of a command: %s for devices on other nodes, %s for those on the affected nodes, whose longest stall is %s"
                .formatted(
                    formatLongestStall(
                        report, otherAddresses.stream().map(Metrics::getCommandPath).toList()),
                    formatLongestStall(
                        report, affectedAddresses.stream().map(Metrics::getCommandPath).toList()),
                    formatLongestStall(report, affectedAddresses)));
    context
        .progress()
        .accept(
            ("Failover: %s %s%s; longest stall of devices on other nodes %s, of reconnecting devices %s,"
                    + " of Kafka producers %s; needless elections: %d of shards, %d of the controller")
                .formatted(
                    kind,
                    formatName(target),
                    restartSummary,
                    formatLongestStall(report, otherAddresses),
                    formatLongestStall(report, List.of("reconnecting")),
                    formatLongestStall(report, List.of("producers", "dispatch")),
                    shardElectionCount,
                    countControllerTerms(context, otherIds) + targetTermCount - expectedTermCount));
  }

  private void checkCluster(BrokerProcesses brokers) {
    if (kind.affectsSite() && brokers.getSpec().siteCount() < VOTER_COUNT) {
      throw new IllegalArgumentException("--fault=" + kind + " needs --sites=3 or more");
    }
    if (kind == Kind.CUT_LINK && listStorageIds(brokers).equals(brokers.listNodeIds())) {
      throw new IllegalArgumentException("--fault=cut-link needs --gateways");
    }
    if (kind == Kind.KILL_TWO && listStorageIds(brokers).size() < VOTER_COUNT + 2) {
      throw new IllegalArgumentException("--fault=kill-two needs --nodes=5 or more");
    }
  }

  private void selectTargets(FaultContext context) throws IOException, InterruptedException {
    BrokerProcesses brokers = context.brokers();
    ClusterSpec spec = brokers.getSpec();
    int controllerId = context.fetchClusterState(0).controllerId();
    int nodeId = target == Target.CONTROLLER ? controllerId : controllerId == 1 ? 2 : 1;
    observerId = nodeId == 0 ? 1 : 0;
    if (kind.affectsSite()) {
      targetIds =
          brokers.listNodeIds().stream()
              .filter(id -> spec.getSiteIndex(id) == spec.getSiteIndex(nodeId))
              .toList();
    } else if (kind == Kind.KILL_TWO) {
      targetIds = listStorageIds(brokers).reversed().subList(0, 2);
    } else if (target == Target.ALL) {
      targetIds = kind == Kind.FREEZE ? listStorageIds(brokers) : brokers.listNodeIds();
    } else {
      targetIds = List.of(nodeId);
    }
  }

  private static List<Integer> listStorageIds(BrokerProcesses brokers) {
    return brokers.listNodeIds().stream()
        .filter(id -> brokers.getNode(id).kafka() != null)
        .toList();
  }

  private static void restartGracefully(FaultContext context, int nodeId)
      throws IOException, InterruptedException {
    context.brokers().stopNodeAndAwaitExit(nodeId);
    context.brokers().startNodes(List.of(nodeId));
    context.waitUntilWritable(nodeId);
    context.waitForShards(
        nodeId, "node " + nodeId + " to be in sync", ClusterState.Shard::isFullyReplicated);
  }

  private void restartTargets(FaultContext context) throws IOException, InterruptedException {
    long killNanos = System.nanoTime();
    context.brokers().killNodes(targetIds);
    Thread.sleep(duration.minusNanos(System.nanoTime() - killNanos));
    long startNanos = System.nanoTime();
    context.brokers().startNodes(targetIds);
    for (int nodeId : targetIds) {
      context.waitUntilWritable(nodeId);
    }
    restartSummary =
        ", ready %d ms after the start"
            .formatted(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  private static long countControllerTerms(FaultContext context, List<Integer> nodeIds)
      throws IOException, InterruptedException {
    long termCount = 0;
    for (int nodeId : nodeIds) {
      termCount +=
          context
              .api()
              .fetchMetrics(context.brokers().getHttpAddress(nodeId))
              .countControllerTerms();
    }
    return termCount;
  }

  private static String formatLongestStall(Report report, List<String> paths) {
    return report.longestStallsMs().entrySet().stream()
        .filter(stall -> paths.contains(stall.getKey()))
        .map(stall -> Math.round(stall.getValue()))
        .max(Comparator.naturalOrder())
        .map(stallMs -> stallMs + " ms")
        .orElse("none");
  }

  private static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}

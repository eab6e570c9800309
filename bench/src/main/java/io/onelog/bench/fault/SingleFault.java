package io.onelog.bench.fault;

import static java.util.Objects.requireNonNull;

import io.onelog.bench.cluster.BrokerProcesses;
import io.onelog.bench.cluster.ClusterState;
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

/** One fault, and the stalls and elections that it causes. See docs/performance-failover.md. */
public final class SingleFault implements FaultPlan {
  private static final int VOTER_COUNT = 3;

  /** What happens to the target. */
  public enum Kind {
    KILL,
    FREEZE,
    STOP,
    RESTART,
    PARTITION,
    NONE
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

  /** {@code duration} is the time until a freeze or partition ends, or a killed node restarts. */
  public SingleFault(Kind kind, Target target, Duration delay, Duration duration) {
    if (target == Target.ALL && kind != Kind.RESTART) {
      throw new IllegalArgumentException("--fault-target=all needs --fault=restart");
    }
    this.kind = kind;
    this.target = target;
    this.delay = delay;
    this.duration = duration;
  }

  @Override
  public void prepareHost(Map<String, String> environment)
      throws IOException, InterruptedException {
    if (kind == Kind.PARTITION) {
      NetworkPartition.prepareNamespace();
    }
    if (target == Target.FOLLOWER) {
      // Otherwise the target would take its leaderships back after the restart in prepareCluster.
      environment.put("ONELOG_TUNING_REPLICATION_TIMEOUTS_PREFERRED_LEADER_DELAY", "3600s");
    }
  }

  @Override
  public void prepareCluster(FaultContext context) throws IOException, InterruptedException {
    BrokerProcesses brokers = context.brokers();
    selectTargets(context);
    if (target == Target.FOLLOWER) {
      int nodeId = targetIds.getFirst();
      brokers.stopNodeAndAwaitExit(nodeId);
      brokers.startNodes(targetIds);
      context.waitUntilWritable(nodeId);
      context.waitForShards(
          nodeId, "node " + nodeId + " to be in sync", ClusterState.Shard::isFullyReplicated);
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
                .formatted(formatName(kind), targetIds, LocalTime.now(ZoneId.systemDefault())));
    BrokerProcesses brokers = context.brokers();
    switch (kind) {
      case KILL -> brokers.killNodes(targetIds);
      case STOP -> brokers.stopNode(targetIds.getFirst());
      case FREEZE -> brokers.pauseNode(targetIds.getFirst(), duration);
      case PARTITION -> NetworkPartition.isolateNode(brokers, targetIds.getFirst(), duration);
      case RESTART -> restartTargets(context);
      case NONE -> {}
    }
    load.checkRunning("the fault did");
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
    context
        .progress()
        .accept(
            ("Failover: %s %s%s; longest stall of devices on other nodes %s, of reconnecting devices %s,"
                    + " of Kafka producers %s; needless elections: %d of shards, %d of the controller")
                .formatted(
                    formatName(kind),
                    formatName(target),
                    restartSummary,
                    formatLongestStall(
                        report,
                        otherIds.stream()
                            .map(id -> requireNonNull(context.brokers().getNode(id).mqtt()))
                            .toList()),
                    formatLongestStall(report, List.of("reconnecting")),
                    formatLongestStall(report, List.of("producers", "dispatch")),
                    shardElectionCount,
                    countControllerTerms(context, otherIds) + targetTermCount - expectedTermCount));
  }

  private void selectTargets(FaultContext context) throws IOException, InterruptedException {
    int controllerId = context.fetchClusterState(0).controllerId();
    observerId = (controllerId + 2) % VOTER_COUNT;
    targetIds =
        switch (target) {
          case CONTROLLER -> List.of(controllerId);
          case ALL -> context.brokers().listNodeIds();
          case FOLLOWER, LEADER -> List.of((controllerId + 1) % VOTER_COUNT);
        };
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

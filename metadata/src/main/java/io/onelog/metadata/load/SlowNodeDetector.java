package io.onelog.metadata.load;

import static java.util.Objects.requireNonNull;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Demotion;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.SlowNodeConfig;
import io.onelog.metadata.protocol.LatencyReport;
import io.onelog.metadata.state.ControllerRecord;
import io.onelog.metadata.state.NodeRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Compares each node's delays with the median of its peers. Every voter runs one, so a new leader
 * continues the recovery times; only the leader proposes the decisions.
 */
public final class SlowNodeDetector {

  /** A pause that is too short to count as a failure touches at most three reports. */
  private static final int DEMOTION_REPORT_COUNT = 4;

  /** For about 30 s, a new process loads and compiles code on its loops. */
  private static final int WARM_UP_REPORT_COUNT = 60;

  private static final int MIN_PEER_COUNT = 2;
  private static final int MAX_DOUBLING_COUNT = 6;

  /**
   * A demotion is a relapse if the previous one ended less than this long ago: the node may be fast
   * only while it leads nothing. That does not apply to its disk, which a follower uses as much.
   */
  private static final Duration RELAPSE_PERIOD = Duration.ofMinutes(2);

  /** A node's current or last demotion. */
  private static final class Recovery {
    boolean isDemoted = true;
    int relapseCount;
    long healthyNanos;
    long lastDemotedNanos;
  }

  private final EventLoop loop;
  private final SlowNodeConfig config;
  private final int localNodeId;
  private final LatencyHistory history = new LatencyHistory();
  private final Map<Integer, Recovery> recoveries = new HashMap<>();

  public SlowNodeDetector(EventLoop loop, SlowNodeConfig config, int localNodeId) {
    this.localNodeId = localNodeId;
    this.loop = loop;
    this.config = config;
  }

  /** Returns the interval at which {@link #decideDemotions} must be called. */
  public Duration getCheckInterval() {
    return config.probeInterval().multipliedBy(2);
  }

  public void onReport(int nodeId, LatencyReport report) {

    history.addReport(nodeId, report, loop.getMonotonicNanos());
  }

  /** Advances the recoveries, and returns the demotions that should start or end. */
  public List<ControllerRecord> decideDemotions(ClusterMetadata metadata) {
    long windowNanos =
        config.probeInterval().toNanos()
            * LatencyReporter.PROBES_PER_REPORT
            * LatencyHistory.REPORT_COUNT;
    history.removeAbsentNodes(metadata, loop.getMonotonicNanos() - windowNanos);
    ClusterMembership membership = metadata.getMembership();
    trackDemotions(membership);
    Map<Integer, Demotion> outliers = findOutliers(metadata, DEMOTION_REPORT_COUNT);
    Set<Integer> suspectIds =
        membership.demotions().isEmpty()
            ? Set.of()
            : findOutliers(metadata, LatencyHistory.REPEATED_REPORT_COUNT).keySet();
    boolean isOutlierWaiting =
        metadata.getNodes().stream()
            .anyMatch(
                node ->
                    outliers.containsKey(node.id())
                        && !membership.isDemoted(node.id())
                        && isServing(metadata, node.id())
                        && !NodeRules.mayDemote(metadata, node));
    List<ControllerRecord> records = new ArrayList<>();
    for (NodeInfo node : metadata.getNodes()) {
      Demotion finding = outliers.get(node.id());
      if (membership.isDemoted(node.id())) {
        if (advanceRecovery(
            node, finding != null, suspectIds.contains(node.id()), isOutlierWaiting)) {
          records.add(new ControllerRecord.SetDemotion(node.id(), node.incarnation(), null));
        }
      } else if (finding != null
          && isServing(metadata, node.id())
          && NodeRules.mayDemote(metadata, node)) {
        records.add(new ControllerRecord.SetDemotion(node.id(), node.incarnation(), finding));
      }
    }
    return records;
  }

  /**
   * An in-sync follower serves its site's Kafka clients, but a node that has just started is slow
   * for seconds. Only the decisions of the controller's leader count, so this voter assumes that it
   * leads.
   */
  private boolean isServing(ClusterMetadata metadata, int nodeId) {
    boolean isWarm = history.countReports(nodeId) >= WARM_UP_REPORT_COUNT;
    return nodeId == localNodeId
        || metadata
            .streamShards()
            .anyMatch(
                shard -> shard.leaderId() == nodeId || (isWarm && shard.isr().contains(nodeId)));
  }

  private void trackDemotions(ClusterMembership membership) {
    long nowNanos = loop.getMonotonicNanos();
    recoveries
        .values()
        .removeIf(recovery -> nowNanos - recovery.lastDemotedNanos > RELAPSE_PERIOD.toNanos());
    membership
        .demotions()
        .keySet()
        .forEach(id -> recoveries.computeIfAbsent(id, _ -> new Recovery()));
    recoveries.forEach(
        (nodeId, recovery) -> {
          Demotion demotion = membership.demotions().get(nodeId);
          boolean isDemoted = demotion != null;
          if (demotion != null && !recovery.isDemoted) {
            recovery.relapseCount =
                demotion.cause() == Demotion.Cause.DISK
                    ? 0
                    : Math.min(recovery.relapseCount + 1, MAX_DOUBLING_COUNT);
            recovery.healthyNanos = 0;
          }
          recovery.isDemoted = isDemoted;
          recovery.lastDemotedNanos = isDemoted ? nowNanos : recovery.lastDemotedNanos;
        });
  }

  /**
   * Returns whether the demoted {@code node} has been healthy for long enough. Delays that are too
   * rare for a demotion only suspend the count.
   */
  private boolean advanceRecovery(
      NodeInfo node, boolean isOutlier, boolean isSuspect, boolean isOutlierWaiting) {
    Recovery recovery = requireNonNull(recoveries.get(node.id()));
    if (isOutlier || !node.alive()) {
      recovery.healthyNanos = 0;
    } else if (!isSuspect) {
      recovery.healthyNanos += getCheckInterval().toNanos();
    }
    // A slower node need not wait for this one. Without the limit to first demotions, a slowness
    // that follows the leaderships would move them back and forth.
    if (isOutlierWaiting && !isSuspect && recovery.healthyNanos > 0 && recovery.relapseCount == 0) {
      return true;
    }
    return recovery.healthyNanos >= config.recoveryTime().toNanos() << recovery.relapseCount;
  }

  private Map<Integer, Demotion> findOutliers(ClusterMetadata metadata, int reportCount) {
    Map<Integer, Demotion> outliers = new HashMap<>();
    for (Demotion.Cause cause : Demotion.Cause.values()) {
      Map<Integer, Long> delays = history.findDelaysNanos(cause, reportCount);
      // Reports are not aligned, so a slowdown of all nodes shows on one of them a report earlier.
      Map<Integer, Long> peerDelays = history.findDelaysNanos(cause, reportCount - 1);
      long minDelayNanos =
          (cause == Demotion.Cause.DISK ? config.minSyncDelay() : config.minDelay()).toNanos();
      delays.forEach(
          (nodeId, delayNanos) -> {
            if (delayNanos >= minDelayNanos
                && (cause != Demotion.Cause.LOOPS
                    || history.countReports(nodeId) >= WARM_UP_REPORT_COUNT)) {
              findPeerDelayNanos(metadata, nodeId, peerDelays)
                  .filter(peerNanos -> delayNanos / config.outlierFactor() >= peerNanos)
                  .map(
                      peerNanos ->
                          new Demotion(
                              cause,
                              TimeUnit.NANOSECONDS.toMillis(delayNanos),
                              TimeUnit.NANOSECONDS.toMillis(peerNanos)))
                  .ifPresent(finding -> outliers.putIfAbsent(nodeId, finding));
            }
          });
    }
    return outliers;
  }

  /** Returns the upper median, so a node is no outlier while half of its peers are as slow. */
  private static Optional<Long> findPeerDelayNanos(
      ClusterMetadata metadata, int nodeId, Map<Integer, Long> delays) {
    List<Long> peerDelays =
        NodeRules.listComparableNodes(metadata, requireNonNull(metadata.getNode(nodeId))).stream()
            .filter(peer -> peer.id() != nodeId && delays.containsKey(peer.id()))
            .map(peer -> requireNonNull(delays.get(peer.id())))
            .sorted()
            .toList();
    return peerDelays.size() < MIN_PEER_COUNT
        ? Optional.empty()
        : Optional.of(peerDelays.get(peerDelays.size() / 2));
  }
}

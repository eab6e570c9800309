package io.onelog.replication.leader;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.Quorums;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.context.ReachabilityMonitor;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.storage.ShardLog;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Ends a leadership on purpose. A <em>handover</em> pauses writes until the successor holds the
 * whole log, and then asks for an election that the successor wins. A <em>resignation</em> asks for
 * one without a successor, because this leader cannot commit or read and another could. Both are
 * ordinary elections, so the leader may safely resume writes if the controller does not answer.
 */
final class LeaderTransfer {
  private static final int RETURN_STEP_COUNT = 16;
  private static final int RETURN_STEPS_PER_DELAY = 8;

  private final ReplicationContext context;
  private final ShardLog log;
  private final List<FollowerLink> links;
  private final InSyncSet inSyncSet;

  /** The lag of the local disk behind what the followers have committed without it. */
  private final LagTracker diskLagTracker;

  private @Nullable FollowerLink successor;
  private boolean handoverSubmitted;
  private long handoverChangedAtNanos;

  /** The log's last entry when the current handover paused the writes. */
  private long handoverStartIndex;

  private long healthyAtNanos;

  /**
   * The time for which the intended leader has kept up, without the periods in which its node was
   * catching up. Those only pause the count, so that recurring transfers cannot withhold a shard.
   */
  private long eligibleNanos;

  private long previousTickNanos;
  private long observedDurableIndex;
  private long observedLastIndex;

  LeaderTransfer(
      ReplicationContext context, ShardLog log, List<FollowerLink> links, InSyncSet inSyncSet) {
    this.context = context;
    this.log = log;
    this.links = links;
    this.inSyncSet = inSyncSet;
    this.diskLagTracker = new LagTracker(context);
    this.handoverChangedAtNanos = context.getTickNanos();
    this.healthyAtNanos = context.getTickNanos();
    this.previousTickNanos = context.getTickNanos();
  }

  boolean isHandingOver() {
    return successor != null;
  }

  /** Starts a handover to any suitable follower, and returns whether one is in progress. */
  boolean handOverToAnyFollower() {
    return handOverToFollower(link -> !isDemoted(link.getNodeId()))
        || handOverToFollower(_ -> true);
  }

  private boolean handOverToFollower(Predicate<FollowerLink> isEligible) {
    List<FollowerLink> candidates = inSyncSet.getIntactMembers();
    for (int i = 0; i < candidates.size(); i++) {
      // Starting at a different follower for each shard spreads this node's load.
      int position = (log.getShardId().index() / (links.size() + 1) + i) % candidates.size();
      if (isEligible.test(candidates.get(position))) {
        beginHandover(candidates.get(position), Duration.ZERO);
      }
    }
    return isHandingOver();
  }

  /** Submits the handover once no request waits for a commit and the successor has every entry. */
  void onProgress() {
    if (successor == null || handoverSubmitted) {
      return;
    }
    long heldIndex = Math.min(successor.getDurableIndex(), log.getCommitIndex());
    if (heldIndex == log.getLastIndex() || mayLeaveTail(heldIndex)) {
      handoverSubmitted = true;
      submitResignation(successor.getNodeId(), ReplicationEvent.HANDOVERS);
    }
  }

  /**
   * A session shard appends some entries even while it refuses writes, so a follower behind a slow
   * link may never hold the whole log. The election is safe without that, as after a crash, and the
   * successor takes the tail before it votes. Only a demoted leader leaves it entries from before
   * the pause.
   */
  private boolean mayLeaveTail(long heldIndex) {
    return context.hasElapsed(
            handoverChangedAtNanos, context.getTimeouts().responseTimeout().dividedBy(2))
        && (heldIndex > handoverStartIndex || isDemoted(context.getNodeId()));
  }

  void onTick(boolean hasDiskSpace, boolean isReplaying) {
    if (successor != null && context.isResponseOverdue(handoverChangedAtNanos)) {
      successor = null;
      handoverChangedAtNanos = context.getTickNanos();
    }
    handOverToIntendedLeader();
    ReachabilityMonitor reachability = context.getReachability();
    // A cut link outweighs slowness, or the next rule would hand the shard back.
    if (isDemoted(context.getNodeId()) && context.isResponseOverdue(handoverChangedAtNanos)) {
      handOverToFollower(
          link ->
              link.isResponsive()
                  && !isDemoted(link.getNodeId())
                  && link.getDisconnectedNodeCount() <= reachability.getDisconnectedNodeCount());
    }
    // Each such handover lowers the leader's count, so a lasting partition causes few of them.
    if (reachability.getUnreachableNodeCount() > 0
        && context.isResponseOverdue(handoverChangedAtNanos)) {
      handOverToFollower(
          link ->
              link.isResponsive()
                  && link.getDisconnectedNodeCount() < reachability.getUnreachableNodeCount());
    }
    // This node still acknowledges writes, so one follower suffices, unlike for a resignation.
    if ((context.hasStalledRead() || isReplaying)
        && context.isResponseOverdue(handoverChangedAtNanos)) {
      handOverToAnyFollower();
    }
    diskLagTracker.recordProgress(log.getDurableIndex(), log.getCommitIndex());
    if (!isIsolated() && !isDiskBlocked(hasDiskSpace)) {
      healthyAtNanos = context.getTickNanos();
    } else if (context.isResponseOverdue(healthyAtNanos) && canElectAnother()) {
      healthyAtNanos = context.getTickNanos();
      submitResignation(ShardInfo.NO_NODE, ReplicationEvent.RESIGNATIONS);
    }
    observedDurableIndex = log.getDurableIndex();
    observedLastIndex = log.getLastIndex();
  }

  private void handOverToIntendedLeader() {
    // A leader that a move replaces waits only long enough that failed attempts leave time for
    // writes.
    Duration delay =
        inSyncSet.isLeaderReplaced()
            ? context.getTimeouts().responseTimeout()
            : computeReturnDelay();
    long tickDurationNanos = context.getTickNanos() - previousTickNanos;
    previousTickNanos = context.getTickNanos();
    FollowerLink link = findTrackingMember(selectIntendedLeaderId());
    if (link == null) {
      eligibleNanos = 0;
      return;
    }
    // Otherwise all idle shards would return at once after a long catch-up.
    if (!link.isNodeCatchingUp()) {
      eligibleNanos += tickDurationNanos;
    }
    if ((!link.isNodeCatchingUp() || isMoveEndUrgent())
        && (inSyncSet.isLeaderReplaced()
            || (eligibleNanos >= delay.toNanos()
                && link.getDisconnectedNodeCount()
                    <= context.getReachability().getDisconnectedNodeCount()))
        && context.hasElapsed(handoverChangedAtNanos, delay)) {
      beginHandover(link, delay);
    }
  }

  private @Nullable FollowerLink findTrackingMember(int nodeId) {
    for (FollowerLink link : inSyncSet.getIntactMembers()) {
      if (link.getNodeId() == nodeId && link.hasTrackedFor(Duration.ZERO)) {
        return link;
      }
    }
    return null;
  }

  /** Until the move ends, the loss of the site with two members would leave too few votes. */
  private boolean isMoveEndUrgent() {
    return !inSyncSet.isSiteRuleRecorded() && inSyncSet.isLeaderReplaced();
  }

  /**
   * Returns the preferred replica, or {@link ShardInfo#NO_NODE} while that is demoted. A leader
   * that a move replaces needs a successor in any case.
   */
  private int selectIntendedLeaderId() {
    ShardInfo shard = inSyncSet.getShard();
    if (!isDemoted(shard.getPreferredLeaderId())) {
      return shard.getPreferredLeaderId();
    }
    return inSyncSet.isLeaderReplaced()
        ? Collections.min(shard.getTargetReplicas(), Comparator.comparing(this::isDemoted))
        : ShardInfo.NO_NODE;
  }

  /**
   * A restarted node interprets its leader code at first, so it gets its leaderships back in steps,
   * between one and three times the configured delay.
   */
  private Duration computeReturnDelay() {
    long delayMillis = context.getTimeouts().preferredLeaderDelay().toMillis();
    int step = log.getShardId().index() / (links.size() + 1) % RETURN_STEP_COUNT;
    return Duration.ofMillis(delayMillis + delayMillis * step / RETURN_STEPS_PER_DELAY);
  }

  private void beginHandover(FollowerLink candidate, Duration requiredTracking) {
    if (successor == null
        && ((candidate.hasDiskSpace() && !candidate.declinesLeadership())
            || inSyncSet.isLeaderReplaced())
        && candidate.hasTrackedFor(requiredTracking)
        && context.getMetadata().isAlive(candidate.getNodeId())
        && context.getMetadataClient().isControllerReachable()) {
      successor = candidate;
      handoverSubmitted = false;
      handoverStartIndex = log.getLastIndex();
      handoverChangedAtNanos = context.getTickNanos();
    }
  }

  private boolean isDemoted(int nodeId) {
    return context.getMetadata().getMembership().isDemoted(nodeId);
  }

  private boolean isIsolated() {
    for (int i = 0; i < links.size(); i++) {
      if (links.get(i).isResponsive()) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether this disk is full or stalled while enough others could replace it. */
  private boolean isDiskBlocked(boolean hasDiskSpace) {
    boolean isStalled =
        log.getDurableIndex() == observedDurableIndex
            && observedDurableIndex < observedLastIndex
            && log.getCommitIndex() < observedLastIndex;
    if (isStalled
        && inSyncSet.getShard().isr().size() == ShardInfo.MIN_ISR_SIZE
        && isAnyFollowerAhead()) {
      // Nothing commits. The other member may reach a live replica that this node cannot.
      return true;
    }
    return (isStalled || diskLagTracker.isLagging() || context.hasStalledRead() || !hasDiskSpace)
        && links.stream()
                .filter(link -> link.isInSync() && link.getDurableIndex() >= log.getDurableIndex())
                .count()
            >= ShardInfo.MIN_ISR_SIZE;
  }

  private boolean isAnyFollowerAhead() {
    return inSyncSet.getIntactMembers().stream()
        .anyMatch(link -> link.isInSync() && link.getDurableIndex() > log.getDurableIndex());
  }

  private boolean canElectAnother() {
    ClusterMetadata metadata = context.getMetadata();
    ShardInfo shard = inSyncSet.getShard();
    List<Integer> liveIds =
        links.stream().map(FollowerLink::getNodeId).filter(metadata::isAlive).toList();
    return context.getMetadataClient().isControllerReachable()
        && Quorums.canElect(shard, liveIds::contains, metadata.getCommitQuorum())
        && Quorums.canCommit(metadata, shard, liveIds, List.of());
  }

  private void submitResignation(int successorId, ReplicationEvent event) {
    context.countEvent(event);
    int epoch = inSyncSet.getShard().leaderEpoch();
    // Success arrives as a new epoch in the metadata, and failure as a timeout in onTick.
    context
        .getMetadataClient()
        .submit(new Command.ResignLeadership(log.getShardId(), epoch, successorId), result -> {});
  }
}

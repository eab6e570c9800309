package io.onelog.kafka.fetch;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.metadata.GroupOrder;
import io.onelog.metadata.StreamInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies {@link GroupOrder} to the fetches of one shard loop. While a fetch waits, it polls the
 * log start of the child's ancestors, so that no group waits for deleted records. A group that has
 * read a parent and never commits that equals one that has yet to read it, so it keeps waiting and
 * is reported, unless {@link FetchConfig#parentCommitTimeout} is set.
 */
final class ParentWaits {
  private static final Logger LOGGER = LoggerFactory.getLogger(ParentWaits.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A group that has fetched for this long without progress is reported, once for each child. */
  private static final long WARNING_DELAY_NANOS = Duration.ofMinutes(1).toNanos();

  /** State that no fetch has used for this long is dropped. */
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * Limits {@link GroupOrder.Wait#OFFSET_RESET}. A client that resets to the earliest offset
   * commits a valid one meanwhile, and one that resets to the latest may never commit.
   */
  private static final long RESET_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();

  private record WaitKey(ShardId shardId, long offset, List<GroupOrder.WaitId> waitIds) {}

  private static final class ResetWait {
    final long startNanos;
    long usedNanos;

    ResetWait(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private static final class CommitWait {
    long positionSum;
    long checkedNanos;
    boolean isReported;

    /** How long the group has fetched without progress, while it could read its parents. */
    long stalledNanos;

    CommitWait(long checkedNanos) {
      this.checkedNanos = checkedNanos;
    }
  }

  private static final class Ancestor {
    boolean hasQueryFailed;
    long logStartOffset;
    long usedNanos;
    boolean isQueried;
  }

  private final ClusterView cluster;
  private final LeaderQueries leaderQueries;
  private final FetchWaiters waiters;
  private final Map<ShardId, Ancestor> ancestors = new HashMap<>();
  private final Map<WaitKey, ResetWait> resetWaits = new HashMap<>();
  private final Map<WaitKey, CommitWait> commitWaits = new HashMap<>();
  private final long commitTimeoutNanos;
  private boolean isPollScheduled;

  ParentWaits(
      ClusterView cluster,
      LeaderQueries leaderQueries,
      FetchWaiters waiters,
      Duration commitTimeout) {
    this.commitTimeoutNanos = commitTimeout.toNanos();
    this.cluster = cluster;
    this.leaderQueries = leaderQueries;
    this.waiters = waiters;
  }

  /** Returns whether a fetch at {@code offset} must get no record yet. */
  boolean mustWait(ShardId shardId, long offset, boolean isReadCommitted) {
    StreamInfo stream = cluster.getMetadata().getStream(shardId.streamId());
    if (stream == null || !GroupOrder.isReservedOffset(stream, shardId.index(), offset)) {
      return false;
    }
    if (!cluster.isRegistered()) {
      return true;
    }
    GroupOrder.Wait wait =
        GroupOrder.findWait(
            cluster.getClient().getGroups(),
            stream,
            shardId.index(),
            offset,
            isReadCommitted,
            index -> pollLogStartOffset(new ShardId(stream.id(), index)));
    if (wait == GroupOrder.Wait.NONE) {
      return false;
    }
    WaitKey key =
        new WaitKey(
            shardId,
            offset,
            GroupOrder.listWaitIds(cluster.getClient().getGroups(), stream, shardId, offset));
    if (wait == GroupOrder.Wait.PARENT_RECORDS) {
      long stalledNanos = measureStall(stream, key);
      return commitTimeoutNanos == 0 || stalledNanos < commitTimeoutNanos;
    }
    long nowNanos = cluster.getLoop().getMonotonicNanos();
    ResetWait reset = resetWaits.computeIfAbsent(key, _ -> new ResetWait(nowNanos));
    reset.usedNanos = nowNanos;
    return nowNanos - reset.startNanos < RESET_TIMEOUT_NANOS;
  }

  /** Returns the updated {@link CommitWait#stalledNanos} of {@code key}. */
  private long measureStall(StreamInfo stream, WaitKey key) {
    long nowNanos = cluster.getLoop().getMonotonicNanos();
    CommitWait wait = commitWaits.computeIfAbsent(key, _ -> new CommitWait(nowNanos));
    long elapsedNanos = nowNanos - wait.checkedNanos;
    if (elapsedNanos >= POLL_INTERVAL.toNanos()) {
      long positionSum =
          GroupOrder.sumParentPositions(
              cluster.getClient().getGroups(), stream, key.shardId(), key.offset());
      if (positionSum != wait.positionSum || !canGroupProgress(stream, key.shardId())) {
        wait.stalledNanos = 0;
      } else {
        // A longer gap between two fetches may be a stop of the group.
        wait.stalledNanos += Math.min(elapsedNanos, IDLE_TIMEOUT_NANOS);
      }
      wait.positionSum = positionSum;
      wait.checkedNanos = nowNanos;
    }
    if (wait.stalledNanos >= WARNING_DELAY_NANOS && !wait.isReported) {
      wait.isReported = true;
      LOGGER.warn(
          "A group gets no record of a split's child until it commits the parent's earlier ones:"
              + " groupIds={}, stream={}, shardIndex={}",
          key.waitIds().stream().map(GroupOrder.WaitId::groupId).toList(),
          stream.name(),
          key.shardId().index());
    }
    return wait.stalledNanos;
  }

  /** Returns false during an outage that keeps a group from reading or committing the ancestors. */
  private boolean canGroupProgress(StreamInfo stream, ShardId child) {
    return cluster.getClient().isControllerReachable()
        && !stream.getRouting().isSplitting()
        && stream.getRouting().listAncestors(child.index()).stream()
            .map(parent -> ancestors.get(new ShardId(stream.id(), parent.index())))
            .allMatch(ancestor -> ancestor == null || !ancestor.hasQueryFailed);
  }

  /** Returns the last reported log start or 0, and asks again once per {@link #POLL_INTERVAL}. */
  private long pollLogStartOffset(ShardId shardId) {
    Ancestor ancestor = ancestors.computeIfAbsent(shardId, _ -> new Ancestor());
    ancestor.usedNanos = cluster.getLoop().getMonotonicNanos();
    if (!ancestor.isQueried) {
      ancestor.isQueried = true;
      leaderQueries.queryLogRange(
          shardId,
          range -> {
            ancestor.hasQueryFailed = range == null;
            if (range != null) {
              ancestor.logStartOffset = range.startOffset();
            }
          });
      schedulePoll();
    }
    return ancestor.logStartOffset;
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      cluster.getLoop().schedule(POLL_INTERVAL, this::wakeFetches);
    }
  }

  private void wakeFetches() {
    isPollScheduled = false;
    long nowNanos = cluster.getLoop().getMonotonicNanos();
    long idleNanos = nowNanos - IDLE_TIMEOUT_NANOS;
    long retentionNanos = Math.max(commitTimeoutNanos, WARNING_DELAY_NANOS);
    commitWaits.values().removeIf(wait -> nowNanos - wait.checkedNanos > retentionNanos);
    ancestors.values().removeIf(ancestor -> ancestor.usedNanos < idleNanos);
    resetWaits.values().removeIf(reset -> reset.usedNanos < idleNanos);
    ancestors.values().forEach(ancestor -> ancestor.isQueried = false);
    if (!ancestors.isEmpty()) {
      schedulePoll();
      waiters.wakeAll();
    }
  }
}

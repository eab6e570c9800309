package io.onelog.replication.leader;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.Command;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.RetentionGuard;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.storage.EpochStart;
import io.onelog.storage.ShardLog;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the offsets beyond the log end that sessions or groups still refer to after an accepted
 * loss, and has the leader skip them. A new record there would count as read, or be delivered in
 * place of the lost one. The controller stores the range first, so that no count includes it.
 */
final class LostOffsetSearch {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostOffsetSearch.class);

  private final ReplicationContext context;
  private final LeaderState leaderState;
  private final RetentionGuard guard;
  private final ShardLog log;
  private final ShardId shardId;
  private boolean isPending;
  private int attemptCount;
  private long attemptedAtNanos;

  /** The controller may store this end even if its answer is a timeout, so it must be skipped. */
  private long reportedEndOffset;

  /** The log of {@code leaderState} must end with the start of its epoch. */
  LostOffsetSearch(ReplicationContext context, LeaderState leaderState, RetentionGuard guard) {
    this.context = context;
    this.leaderState = leaderState;
    this.guard = guard;
    this.log = leaderState.getLog().getStoredLog();
    this.shardId = log.getShardId();
    StreamInfo stream = context.getMetadata().getStoredStream(shardId.streamId());
    this.isPending =
        stream != null
            && !stream.isInternal()
            && !stream.isSealed()
            && hasOnlyEpochStartsSinceLoss(stream);
  }

  /** Returns whether the leader must not append yet. */
  boolean isPending() {
    return isPending;
  }

  void onTick() {
    if (!isPending || (attemptCount > 0 && !context.isResponseOverdue(attemptedAtNanos))) {
      return;
    }
    if (++attemptCount == 2) {
      LOGGER.info(
          "After an accepted loss, shardId={} waits for the controller and every session shard",
          shardId);
    }
    attemptedAtNanos = context.getTickNanos();
    guard.findReferencedEndOffset(shardId, this::queryGroups);
  }

  void close() {
    isPending = false;
  }

  /** Any other entry proves that an earlier leader has completed the search. */
  private boolean hasOnlyEpochStartsSinceLoss(StreamInfo stream) {
    List<EpochStart> history = log.getEpochHistory();
    EpochStart later = history.getLast();
    for (EpochStart earlier : history.subList(0, history.size() - 1).reversed()) {
      if (later.epoch() - earlier.epoch() >= ShardInfo.LOSS_EPOCH_STEP) {
        return true;
      }
      if (later.firstIndex() - earlier.firstIndex() > 1) {
        return false;
      }
      later = earlier;
    }
    // A shard that is created after a loss has a high epoch too, but each loss changes the ISR.
    return later.epoch() >= ShardInfo.LOSS_EPOCH_STEP
        && stream.shards().get(shardId.index()).isrVersion() > 0;
  }

  private void queryGroups(long sessionEndOffset) {
    context
        .getControllerBarrier()
        .awaitBarrier(
            result -> {
              if (result.isOk()) {
                completeSearch(sessionEndOffset);
              }
            });
  }

  private void completeSearch(long sessionEndOffset) {
    StreamInfo stream = context.getMetadata().getStoredStream(shardId.streamId());
    if (!isPending || stream == null) {
      return;
    }
    if (context.getLoop().getWorkBudget().isExhausted()) {
      context.getLoop().executeInNextCycle(() -> completeSearch(sessionEndOffset));
      return;
    }
    List<GroupInfo> groups = context.getMetadataClient().getGroups().listReaders(stream);
    context.getLoop().getWorkBudget().charge(groups.size());
    long endOffset =
        groups.stream()
            .mapToLong(group -> group.getFirstUnreadOffset(shardId))
            // A client may commit any number, which must not exhaust the shard's offsets.
            .filter(offset -> offset - log.getEndOffset() <= Integer.MAX_VALUE)
            .reduce(sessionEndOffset, Math::max);
    // The readers of this shard's children wait until they have passed the hand-off here.
    endOffset = Math.max(endOffset, stream.getRouting().findLastHandoffOffset(shardId.index()));
    long storedEndOffset = stream.findLostEndOffset(shardId.index());
    endOffset = Math.max(endOffset, Math.max(storedEndOffset, reportedEndOffset));
    if (endOffset > Math.max(log.getEndOffset(), storedEndOffset)
        && !stream.isSealed()
        && context.getVersionGate().isActive(ClusterVersion.V5)) {
      reportLostOffsets(endOffset);
    } else {
      skipLostOffsets(endOffset);
    }
  }

  /** After a failure, {@link #onTick} repeats the search. */
  private void reportLostOffsets(long endOffset) {
    reportedEndOffset = endOffset;
    context
        .getMetadataClient()
        .submit(
            new Command.ReportLostOffsets(shardId, leaderState.getEpoch(), endOffset),
            result -> {
              if (result.isOk() && isPending) {
                skipLostOffsets(reportedEndOffset);
              }
            });
  }

  private void skipLostOffsets(long endOffset) {
    if (endOffset > log.getEndOffset()) {
      LOGGER.warn(
          "Skipping the offsets of lost records: shardId={}, firstOffset={}, endOffset={}",
          shardId,
          log.getEndOffset(),
          endOffset);
    }
    isPending = false;
    leaderState.skipOffsets(endOffset);
  }
}

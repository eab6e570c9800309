package io.onelog.replication.leader;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.RetentionGuard;
import io.onelog.replication.RetentionHold;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.storage.SegmentSummary;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Advances a leader's log start by age and size, but not past a reader. */
public final class RetentionEnforcer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetentionEnforcer.class);

  /** Gives readers time for records whose timestamps had expired when they were written. */
  private static final long MIN_STORAGE_MS = 60_000;

  private final ReplicationContext context;
  private final Leadership leadership;
  private final ReplicaLog log;
  private final RetentionGuard guard;
  private final DelayedOffset storedOffset = new DelayedOffset();
  private @Nullable RetentionHold hold;
  private boolean holdLogged;
  private boolean advancing;

  public RetentionEnforcer(
      ReplicationContext context, Leadership leadership, RetentionGuard guard) {
    this.context = context;
    this.leadership = leadership;
    this.log = leadership.getLog();
    this.guard = guard;
  }

  /** Returns the reader that limited the last check, or null if none did. */
  public @Nullable RetentionHold getHold() {
    return hold;
  }

  /** Runs one check. Without the controller it does nothing, since it may not know every group. */
  public void enforceRetention(StreamConfig config) {
    if (!leadership.isReady()
        || advancing
        || !context.getMetadataClient().isControllerReachable()) {
      return;
    }
    long expiredOffset =
        config.cleanup().isCompacted()
            ? log.getStateMachine().compactLog(config)
            : Math.min(findExpiredOffset(config), log.getStateMachine().findLogStartLimit(config));
    if (expiredOffset <= log.getLogStartOffset()) {
      hold = null;
    } else if (config.deleteUnread()) {
      hold = null;
      RetentionHold overtaken = findGroupHold(expiredOffset);
      if (overtaken != null) {
        long firstUnreadOffset = Math.max(overtaken.heldOffset(), log.getLogStartOffset());
        context.countEvents(
            ReplicationEvent.UNREAD_RECORDS_DELETED, expiredOffset - firstUnreadOffset);
      }
      advanceLogStart(expiredOffset);
    } else {
      RetentionHold groupHold = findGroupHold(expiredOffset);
      long candidateOffset = groupHold == null ? expiredOffset : groupHold.heldOffset();
      hold =
          groupHold != null ? groupHold : createSessionHold(log.getLogStartOffset(), expiredOffset);
      guard.limitLogStart(
          log.getShardId(),
          candidateOffset,
          offset -> onGuardAnswered(offset, candidateOffset, expiredOffset));
    }
  }

  /** Reads the groups again, because one may have moved back while the guard was asked. */
  private void onGuardAnswered(long guardOffset, long candidateOffset, long expiredOffset) {
    if (!leadership.isReady() || advancing) {
      return;
    }
    RetentionHold limit = findGroupHold(expiredOffset);
    if (guardOffset < candidateOffset && (limit == null || guardOffset < limit.heldOffset())) {
      limit = createSessionHold(guardOffset, expiredOffset);
    }
    hold = limit;
    if (limit != null && !holdLogged) {
      LOGGER.warn("Retention is held back: {}", limit);
    }
    holdLogged = limit != null;
    advanceLogStart(Math.min(candidateOffset, limit == null ? guardOffset : limit.heldOffset()));
  }

  private RetentionHold createSessionHold(long heldOffset, long expiredOffset) {
    return new RetentionHold(log.getShardId(), RetentionHold.SESSIONS, heldOffset, expiredOffset);
  }

  private @Nullable RetentionHold findGroupHold(long expiredOffset) {
    GroupInfo group = context.getMetadataClient().getGroups().findSlowestGroup(log.getShardId());
    if (group == null) {
      return null;
    }
    long offset = requireNonNull(group.offsets().get(log.getShardId())).offset();
    return offset >= expiredOffset
        ? null
        : new RetentionHold(log.getShardId(), "group " + group.groupId(), offset, expiredOffset);
  }

  /** Returns the end of the oldest segments that are too old, or that the size limit can spare. */
  private long findExpiredOffset(StreamConfig config) {
    long oldestKeptMillis = context.getLoop().getClock().getAgreedMillis() - config.retentionMs();
    long storedEndOffset =
        storedOffset.updateOffset(
            log.getCommitOffset(),
            Math.clamp(config.retentionMs() / 2, 0, MIN_STORAGE_MS),
            context.getTickNanos());
    long remainingBytes = log.getStoredLog().getSizeBytes();
    long expiredOffset = 0;
    for (SegmentSummary segment : log.getStoredLog().getSegments()) {
      remainingBytes -= segment.sizeBytes();
      boolean isTooOld =
          config.retentionMs() != StreamConfig.UNLIMITED
              && segment.maxTimestamp() < oldestKeptMillis
              && segment.endOffset() <= storedEndOffset;
      boolean isOverSize =
          config.retentionBytes() != StreamConfig.UNLIMITED
              && remainingBytes >= config.retentionBytes();
      if (!isTooOld && !isOverSize) {
        break;
      }
      expiredOffset = segment.endOffset();
    }
    return Math.min(expiredOffset, log.getCommitOffset());
  }

  private void advanceLogStart(long offset) {
    if (offset > log.getLogStartOffset()) {
      advancing = true;
      leadership.advanceLogStart(offset, isCommitted -> advancing = false);
    }
  }
}

package io.onelog.replication.leader;

import io.onelog.metadata.CommandResult;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.UnreadPosition;
import io.onelog.metadata.UnreadRecords;
import io.onelog.replication.RetentionGuard;
import io.onelog.replication.RetentionHold;
import io.onelog.replication.RetentionPolicy;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.replication.log.SegmentExpiry;
import io.onelog.storage.SegmentSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Advances a leader's log start by age and size, but not past a reader. */
public final class RetentionEnforcer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetentionEnforcer.class);

  /** Bounds a node's report. The slowest holders of each shard are the ones that it names. */
  private static final int MAX_HOLD_COUNT = 32;

  private record Position(String holder, long offset) {}

  /** What one check derived from {@code config} and the guard. */
  private record Limits(
      StreamConfig config,
      List<Position> sessions,
      long forcedOffset,
      long maxOffset,
      long expiredOffset) {}

  private final ReplicationContext context;
  private final LeaderState leaderState;
  private final ReplicaLog log;
  private final RetentionPolicy policy;
  private final RetentionGuard guard;
  private final LogStartCommitter committer;
  private List<RetentionHold> holds = List.of();
  private boolean awaitsGuard;
  private boolean holdLogged;
  private long pendingLogStartOffset;

  public RetentionEnforcer(
      ReplicationContext context, LeaderState leaderState, RetentionGuard guard) {
    this.context = context;
    this.leaderState = leaderState;
    this.log = leaderState.getLog();
    this.policy = log.getStateMachine().getRetentionPolicy();
    this.guard = guard;
    this.committer = leaderState.getLogStartCommitter();
  }

  /** Returns the readers that limited the last check, the slowest first. */
  public List<RetentionHold> getHolds() {
    return holds;
  }

  /** See {@link io.onelog.replication.Replica#getPendingLogStartOffset}. */
  public long getPendingLogStartOffset() {
    return pendingLogStartOffset > 0
            && (leaderState.hasResponsiveMember()
                || (committer.hasCommandInFlight() && committer.dependsOnController()))
        ? pendingLogStartOffset
        : 0;
  }

  /** Runs one check. Without the controller it does nothing, since it may not know every group. */
  public void enforceRetention(StreamConfig config) {
    if (!canDelete() || pendingLogStartOffset > 0) {
      return;
    }
    long expiredOffset =
        config.cleanup().isCompacted() ? policy.compactLog(config) : findDeletableOffset(config);
    long requiredReadOffset = policy.prepareDeletion(expiredOffset);
    if (expiredOffset <= log.getLogStartOffset()) {
      holds = List.of();
      awaitsGuard = false;
      return;
    }
    // Readers hold nothing below this offset.
    long forcedOffset =
        config.deleteUnread()
            ? expiredOffset
            : Math.min(
                expiredOffset, findExpiredOffset(config.maxUnreadMs(), config.maxUnreadBytes()));
    if (awaitsGuard) {
      // The last query got no answer, so a session may need any record.
      List<Position> sessions = List.of(new Position(RetentionHold.SESSIONS, 0));
      prepareDeletion(new Limits(config, sessions, forcedOffset, forcedOffset, expiredOffset));
    }
    awaitsGuard = true;
    guard.limitLogStart(
        log.getShardId(),
        requiredReadOffset,
        offset -> {
          // Later entries may refer to the retained messages that they have replaced.
          long neededOffset =
              offset < requiredReadOffset ? policy.findFirstNeededOffset(offset) : expiredOffset;
          awaitsGuard = false;
          prepareDeletion(
              new Limits(
                  config,
                  listSessionPositions(offset),
                  forcedOffset,
                  Math.max(forcedOffset, neededOffset),
                  expiredOffset));
        });
  }

  /**
   * Another node may have acknowledged a new group, a rewind or a longer retention that this one
   * has not received. So the groups and the settings are read again after a barrier. A rewind that
   * follows the barrier may be missed, so the records are hidden from readers before it.
   */
  private void prepareDeletion(Limits limits) {
    runWithinBudget(
        () -> {
          long offset = canDelete() && pendingLogStartOffset == 0 ? updateHolds(limits) : 0;
          if (offset > log.getLogStartOffset()) {
            pendingLogStartOffset = offset;
            context.getControllerBarrier().awaitBarrier(result -> onBarrierResult(result, limits));
          }
        });
  }

  private void onBarrierResult(CommandResult result, Limits limits) {
    runWithinBudget(
        () -> {
          StreamInfo stream = context.getMetadata().getStream(log.getShardId().streamId());
          boolean isValid =
              result.isOk()
                  && canDelete()
                  && stream != null
                  && stream.config().equals(limits.config());
          advanceLogStart(
              isValid ? Math.min(pendingLogStartOffset, updateHolds(limits)) : 0,
              limits.sessions());
        });
  }

  /** One task may check all shards of a node, and each check visits the stream's groups. */
  private void runWithinBudget(Runnable step) {
    if (context.getLoop().getWorkBudget().isExhausted()) {
      context.getLoop().executeInNextCycle(() -> runWithinBudget(step));
    } else {
      step.run();
    }
  }

  private boolean canDelete() {
    return committer.dependsOnController()
        || (leaderState.isReady() && context.getMetadataClient().isControllerReachable());
  }

  /** Returns the log start offset that {@code limits} and the groups' current offsets allow. */
  private long updateHolds(Limits limits) {
    long minOffset = Math.max(limits.forcedOffset(), log.getLogStartOffset());
    long expiredOffset = limits.expiredOffset();
    List<Position> positions =
        Stream.concat(streamGroupPositions(), limits.sessions().stream())
            .filter(position -> Math.max(minOffset, position.offset()) < expiredOffset)
            .sorted(Comparator.comparingLong(Position::offset))
            .limit(MAX_HOLD_COUNT)
            .toList();
    holds =
        positions.stream()
            .map(
                position ->
                    createHold(
                        position.holder(), Math.max(minOffset, position.offset()), expiredOffset))
            .filter(hold -> hold.getHeldRecordCount() > 0)
            .toList();
    if (!holds.isEmpty() && !holdLogged) {
      LOGGER.warn("Retention is held back: {}", holds.getFirst());
    }
    holdLogged = !holds.isEmpty();
    return Math.min(
        limits.maxOffset(),
        positions.isEmpty() ? expiredOffset : Math.max(minOffset, positions.getFirst().offset()));
  }

  private List<Position> listSessionPositions(long guardOffset) {
    List<Position> positions = new ArrayList<>();
    for (RetentionGuard.Reader reader : guard.listReaders(log.getShardId())) {
      positions.add(
          new Position(RetentionHold.formatClientHolder(reader.clientId()), reader.offset()));
    }
    if (positions.stream().allMatch(position -> position.offset() > guardOffset)) {
      positions.add(new Position(RetentionHold.SESSIONS, guardOffset));
    }
    return positions;
  }

  private Stream<Position> streamGroupPositions() {
    StreamInfo stream = context.getMetadata().getStream(log.getShardId().streamId());
    List<GroupInfo> readers =
        stream == null ? List.of() : context.getMetadataClient().getGroups().listReaders(stream);
    context.getLoop().getWorkBudget().charge(readers.size());
    return readers.stream()
        .filter(group -> stream != null && group.holdsStream(stream))
        .map(
            group ->
                new Position(
                    UnreadRecords.formatGroupHolder(group.groupId()),
                    group.getFirstHeldOffset(log.getShardId())));
  }

  private RetentionHold createHold(String holder, long heldOffset, long expiredOffset) {
    long heldBytes =
        log.getStoredLog().getSegments().stream()
            .filter(
                segment -> segment.endOffset() > heldOffset && segment.endOffset() <= expiredOffset)
            .mapToLong(SegmentSummary::sizeBytes)
            .sum();
    return new RetentionHold(
        log.getShardId(),
        holder,
        leaderState.getSkippedOffsets().excludeFromStart(heldOffset, expiredOffset),
        expiredOffset,
        heldBytes);
  }

  /** Only the size limit may move the log start beyond compacted records that are still recent. */
  private long findDeletableOffset(StreamConfig config) {
    long expiredOffset = findExpiredOffset(config.retentionMs(), config.retentionBytes());
    long limitOffset = policy.findLogStartLimit(config);
    return expiredOffset <= limitOffset
        ? expiredOffset
        : Math.max(limitOffset, findExpiredOffset(StreamConfig.UNLIMITED, config.retentionBytes()));
  }

  /** Returns the end of the oldest segments that are too old, or that the size limit can spare. */
  private long findExpiredOffset(long maxAgeMs, long maxBytes) {
    long oldestKeptMillis =
        SegmentExpiry.computeOldestKeptMillis(context.getLoop().getClock(), maxAgeMs);
    long recentOffset = policy.findOffsetAppendedSince(oldestKeptMillis);
    long expiredOffset =
        SegmentExpiry.findExpiredOffset(
            leaderState.getUploads().listSegmentsOfBothTiers(),
            segment ->
                segment.maxElapsedMillis() < oldestKeptMillis
                    && segment.endOffset() <= recentOffset,
            maxBytes);
    return Math.min(expiredOffset, Math.min(log.getCommitOffset(), policy.getUnstableOffset()));
  }

  private void advanceLogStart(long offset, List<Position> sessions) {
    long startOffset = log.getLogStartOffset();
    pendingLogStartOffset = offset > startOffset ? offset : 0;
    if (offset > startOffset) {
      committer.commitLogStart(
          offset,
          sessions.stream()
              .map(session -> new UnreadPosition(session.holder(), session.offset(), 0))
              .toList(),
          _ -> pendingLogStartOffset = 0);
    }
  }
}

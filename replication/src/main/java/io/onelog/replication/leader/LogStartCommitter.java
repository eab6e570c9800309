package io.onelog.replication.leader;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.ReaderState;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.UnreadPosition;
import io.onelog.metadata.UnreadRecords;
import io.onelog.metadata.UnreadTotal;
import io.onelog.replication.RemovedRecords;
import io.onelog.replication.ResultCallback;
import io.onelog.replication.SkippedOffsets;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.replication.log.UnreportedDeletions;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the log starts of one leader epoch, and counts the records that they delete unread.
 *
 * <p>A log-start entry commits a deletion, with two exceptions that the controller commits. One is
 * a shard without a responsive member, whose follower may need the space to become one. The other
 * is a deletion of unread records, so that no crash separates it from its count. Without the
 * controller, the entry carries the readers' positions, and any later leader reports them.
 */
final class LogStartCommitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogStartCommitter.class);

  /** Bounds a command. The controller keeps no more totals. */
  private static final int MAX_POSITION_COUNT = 256;

  private record Deletion(
      long startOffset,
      long endOffset,
      List<UnreadPosition> groups,
      List<UnreadPosition> sessions,
      ReaderState earlierReaders,
      SkippedOffsets skippedOffsets) {
    List<UnreadPosition> listPositions() {
      return Stream.concat(groups.stream(), sessions.stream())
          .filter(position -> position.countDeletedRecords(startOffset, endOffset) > 0)
          .limit(MAX_POSITION_COUNT)
          .map(this::excludeSkippedOffsets)
          .toList();
    }

    UnreadPosition excludeSkippedOffsets(UnreadPosition position) {
      return new UnreadPosition(
          position.holder(),
          skippedOffsets.excludeFromStart(Math.max(startOffset, position.offset()), endOffset),
          position.compactedCount());
    }
  }

  private final ReplicationContext context;
  private final LeaderState leaderState;
  private final ReplicaLog log;

  /** The end of the last counted deletion, which a concurrent one may overlap. */
  private long countedEndOffset;

  /** The greatest log start that the controller has accepted from this leader. */
  private long raisedOffset;

  private int inFlightCommandCount;
  private boolean isClosed;

  LogStartCommitter(ReplicationContext context, LeaderState leaderState) {
    this.context = context;
    this.leaderState = leaderState;
    log = leaderState.getLog();
  }

  /**
   * Returns whether the shard commits nothing, and the controller can commit a log start instead.
   */
  boolean dependsOnController() {
    return !leaderState.hasResponsiveMember() && canUseController();
  }

  boolean hasCommandInFlight() {
    return inFlightCommandCount > 0;
  }

  /** Requires a ready leader, or {@link #dependsOnController}. */
  void commitLogStart(long offset, List<UnreadPosition> sessions, ResultCallback callback) {
    leaderState.flushStateMachine();
    Deletion deletion =
        new Deletion(
            log.getLogStartOffset(),
            Math.min(offset, log.getCommitOffset()),
            listGroupPositions(),
            sessions,
            context.getMetadata().getReaders(),
            leaderState.getSkippedOffsets());
    List<UnreadPosition> positions =
        context.getVersionGate().isActive(ClusterVersion.V3) ? deletion.listPositions() : List.of();
    if (dependsOnController() || (!positions.isEmpty() && canUseController())) {
      reportDeletions(
          isReported -> {
            if (isReported) {
              commitThroughController(deletion, positions, callback);
            } else {
              callback.onResult(false);
            }
          });
    } else if (!positions.isEmpty() && !isCompactionCommitted()) {
      context.getLoop().execute(() -> callback.onResult(false));
    } else {
      UnreportedDeletions unreported = listUnreportedDeletions();
      leaderState.commitLogStartEntry(
          deletion.endOffset(),
          positions.isEmpty()
              ? unreported
              : unreported.withDeletion(
                  new UnreportedDeletions.Deletion(deletion.endOffset(), positions)),
          isCommitted -> {
            if (isCommitted) {
              countDeletion(deletion, positions.isEmpty());
            }
            callback.onResult(isCommitted);
          });
    }
  }

  /**
   * Reports the log's deletions, and logs what only the controller has committed: a count, or a
   * start, until which no follower's state is current.
   */
  void onTick() {
    boolean hasDeletions = !log.getDriver().getUnreportedDeletions().isEmpty();
    if (hasDeletions && !hasCommandInFlight() && canUseController()) {
      reportDeletions(_ -> {});
    }
    if (leaderState.isReady()
        && (log.getDriver().getAppliedLogStartOffset() < log.getLogStartOffset()
            || (hasDeletions && listUnreportedDeletions().isEmpty()))) {
      leaderState.commitLogStartEntry(log.getLogStartOffset(), listUnreportedDeletions(), _ -> {});
    }
  }

  void close() {
    isClosed = true;
  }

  private boolean canUseController() {
    return context.getMetadataClient().isControllerReachable()
        && context.getMetadata().getStream(log.getShardId().streamId()) != null
        && log.getDriver().isCurrent()
        && isCompactionCommitted();
  }

  /** A later leader must have the copies of the records that a log start deletes. */
  private boolean isCompactionCommitted() {
    return log.getStateMachine().getRetentionPolicy().getCompactionIndex() <= log.getCommitIndex();
  }

  private UnreportedDeletions listUnreportedDeletions() {
    ShardInfo shard = context.getMetadata().getShard(log.getShardId());
    return log.getDriver()
        .getUnreportedDeletions()
        .withoutCounted(Math.max(raisedOffset, shard == null ? 0 : shard.minLogStartOffset()));
  }

  /** The controller counts nothing below its log start, so it needs the deletions in order. */
  private void reportDeletions(ResultCallback callback) {
    List<UnreportedDeletions.Deletion> deletions = listUnreportedDeletions().deletions();
    if (deletions.isEmpty()) {
      callback.onResult(true);
      return;
    }
    raiseLogStart(
        deletions.getFirst().endOffset(),
        deletions.getFirst().positions(),
        isRaised -> {
          if (isRaised && !isClosed) {
            reportDeletions(callback);
          } else {
            callback.onResult(false);
          }
        });
  }

  private void commitThroughController(
      Deletion deletion, List<UnreadPosition> positions, ResultCallback callback) {
    raiseLogStart(
        deletion.endOffset(),
        positions,
        isRaised -> {
          if (isRaised) {
            countDeletion(deletion, positions.isEmpty());
          }
          if (isRaised && leaderState.isReady() && leaderState.hasResponsiveMember()) {
            leaderState.commitLogStartEntry(
                deletion.endOffset(), listUnreportedDeletions(), callback);
          } else {
            callback.onResult(isRaised);
          }
        });
  }

  private void raiseLogStart(long offset, List<UnreadPosition> positions, ResultCallback callback) {
    inFlightCommandCount++;
    context
        .getMetadataClient()
        .submit(
            new Command.RaiseLogStart(log.getShardId(), leaderState.getEpoch(), offset, positions),
            result -> {
              inFlightCommandCount--;
              if (result.status() == CommandResult.Status.TIMEOUT && !isClosed) {
                // The command may still be applied, so its records must stay hidden.
                raiseLogStart(offset, positions, callback);
                return;
              }
              if (result.isOk()) {
                raisedOffset = Math.max(raisedOffset, offset);
              }
              callback.onResult(result.isOk());
            });
  }

  /** Includes the groups that are released. */
  private List<UnreadPosition> listGroupPositions() {
    StreamInfo stream = context.getMetadata().getStream(log.getShardId().streamId());
    List<GroupInfo> readers =
        stream == null ? List.of() : context.getMetadataClient().getGroups().listReaders(stream);
    RemovedRecords compacted =
        log.getStateMachine().getRetentionPolicy().getRecordsAwaitingRemoval();
    return readers.stream()
        .map(
            group -> {
              long offset = group.getFirstUnreadOffset(log.getShardId());
              return new UnreadPosition(
                  UnreadRecords.formatGroupHolder(group.groupId()),
                  offset,
                  compacted.countFrom(offset));
            })
        .toList();
  }

  private void countDeletion(Deletion deletion, boolean needsReport) {
    long startOffset = Math.max(deletion.startOffset(), countedEndOffset);
    long endOffset = deletion.endOffset();
    countedEndOffset = Math.max(countedEndOffset, endOffset);
    context.countEvents(
        ReplicationEvent.UNREAD_RECORDS_DELETED,
        Stream.concat(deletion.groups().stream(), deletion.sessions().stream())
            .map(deletion::excludeSkippedOffsets)
            .mapToLong(reader -> reader.countDeletedRecords(startOffset, endOffset))
            .max()
            .orElse(0));
    List<UnreadRecords> unread =
        deletion.listPositions().stream()
            .map(
                position ->
                    new UnreadRecords(
                        position.holder(),
                        log.getShardId().streamId(),
                        position.countDeletedRecords(startOffset, endOffset)))
            .filter(records -> records.recordCount() > 0)
            .toList();
    logNewReaders(unread, deletion.earlierReaders());
    if (needsReport) {
      unread.forEach(context.getUnreadDeletions()::addRecords);
    }
  }

  /** A reader that already had a total was logged when that began. */
  private static void logNewReaders(List<UnreadRecords> unread, ReaderState earlierReaders) {
    Set<UnreadRecords.Reader> knownReaders =
        earlierReaders.listUnreadRecords(UnreadTotal.Cause.RECORDS_DELETED).stream()
            .map(UnreadRecords::getReader)
            .collect(Collectors.toSet());
    List<UnreadRecords> added =
        unread.stream().filter(records -> !knownReaders.contains(records.getReader())).toList();
    if (!added.isEmpty()) {
      LOGGER.warn("Deleted records that had not been read: {}", added);
    }
  }
}

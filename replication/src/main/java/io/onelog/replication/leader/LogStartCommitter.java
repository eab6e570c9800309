package io.onelog.replication.leader;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.ReaderState;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.UnreadPosition;
import io.onelog.metadata.UnreadRecords;
import io.onelog.metadata.UnreadTotal;
import io.onelog.replication.RemovedRecords;
import io.onelog.replication.ResultCallback;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.log.ReplicaLog;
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
 * is a deletion of unread records, so that no crash separates it from its count.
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
      ReaderState earlierReaders) {
    List<UnreadPosition> listPositions() {
      return Stream.concat(groups.stream(), sessions.stream())
          .filter(position -> position.countDeletedRecords(startOffset, endOffset) > 0)
          .limit(MAX_POSITION_COUNT)
          .map(
              position ->
                  new UnreadPosition(
                      position.holder(),
                      Math.max(startOffset, position.offset()),
                      position.compactedCount()))
          .toList();
    }
  }

  private final ReplicationContext context;
  private final LeaderState leaderState;
  private final ReplicaLog log;

  /** The end of the last counted deletion, which a concurrent one may overlap. */
  private long countedEndOffset;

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
            context.getMetadata().getReaders());
    List<UnreadPosition> positions =
        context.getVersionGate().isActive(ClusterVersion.V3) ? deletion.listPositions() : List.of();
    if (dependsOnController() || (!positions.isEmpty() && canUseController())) {
      submitCommand(
          deletion,
          new Command.RaiseLogStart(
              log.getShardId(), leaderState.getEpoch(), deletion.endOffset(), positions),
          callback);
    } else if (!positions.isEmpty() && !isCompactionCommitted()) {
      context.getLoop().execute(() -> callback.onResult(false));
    } else {
      leaderState.commitLogStartEntry(
          deletion.endOffset(),
          isCommitted -> {
            if (isCommitted) {
              countDeletion(deletion, true);
            }
            callback.onResult(isCommitted);
          });
    }
  }

  /**
   * Logs a start that only the controller has committed. Until then no replica's state is current.
   */
  void logMissingLogStart() {
    if (leaderState.isReady()
        && log.getDriver().getAppliedLogStartOffset() < log.getLogStartOffset()) {
      leaderState.commitLogStartEntry(log.getLogStartOffset(), _ -> {});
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

  private void submitCommand(
      Deletion deletion, Command.RaiseLogStart command, ResultCallback callback) {
    inFlightCommandCount++;
    context
        .getMetadataClient()
        .submit(
            command,
            result -> {
              inFlightCommandCount--;
              if (result.status() == CommandResult.Status.TIMEOUT && !isClosed) {
                // The command may still be applied, so its records must stay hidden.
                submitCommand(deletion, command, callback);
                return;
              }
              if (result.isOk()) {
                countDeletion(deletion, command.unreadPositions().isEmpty());
              }
              if (result.isOk() && leaderState.isReady() && leaderState.hasResponsiveMember()) {
                leaderState.commitLogStartEntry(deletion.endOffset(), callback);
              } else {
                callback.onResult(result.isOk());
              }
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
        deletion.groups().stream()
            .mapToLong(group -> group.countDeletedRecords(startOffset, endOffset))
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

package io.onelog.metadata.state;

import static java.util.Objects.requireNonNullElse;

import io.onelog.core.ShardId;
import io.onelog.core.codec.AddedIn;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.ReaderState;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.UnreadRecords;
import io.onelog.metadata.UnreadTotal;
import io.onelog.metadata.UnreadTotal.Cause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeMap;

/** Maintains {@link ReaderState#unreadTotals}, with the inputs that no image shows. */
final class UnreadReports {
  private static final Duration MAX_AGE = Duration.ofDays(1);
  private static final int MAX_TOTALS_PER_CAUSE = 256;
  private static final int MAX_REPORT_ID_COUNT = 4_096;

  /** Positions accumulate only in shards without a leader. Those beyond this are not counted. */
  private static final int MAX_POSITION_COUNT = 100_000;

  private final Map<ShardId, List<RemovedPosition>> positionsByShard = new TreeMap<>();
  private final SequencedSet<Long> reportIds = new LinkedHashSet<>();
  private int positionCount;

  /** The first unread offset of a group that was removed at the controller's {@code version}. */
  record RemovedPosition(String groupId, long offset, long version) {}

  /** The stored form. Data before format version 6 decodes as empty. */
  record Image(
      @AddedIn(formatVersion = 6) Map<ShardId, List<RemovedPosition>> positionsByShard,
      @AddedIn(formatVersion = 6) List<Long> reportIds) {}

  Image captureImage() {
    Map<ShardId, List<RemovedPosition>> positions = new TreeMap<>(positionsByShard);
    positions.replaceAll((_, list) -> List.copyOf(list));
    return new Image(positions, List.copyOf(reportIds));
  }

  void restoreImage(Image image) {
    image
        .positionsByShard()
        .forEach(
            (shardId, positions) -> positions.forEach(position -> addPosition(shardId, position)));
    reportIds.addAll(image.reportIds());
  }

  /** Keeps the last offsets of {@code groups} until each shard's leader has reported its own. */
  void recordRemovals(ControllerState state, List<GroupInfo> groups) {
    // An entry of an earlier release is replayed long after the removal, when the lag has grown.
    if (groups.isEmpty() || state.rulesVersion < 7) {
      return;
    }
    for (GroupInfo group : groups) {
      for (StreamInfo stream : group.listStreams(state.getMetadata())) {
        stream.forEachShard(
            (shardId, _) ->
                addPosition(
                    shardId,
                    new RemovedPosition(
                        group.groupId(), group.getFirstUnreadOffset(shardId), state.version)));
      }
    }
    publishShardIds(state);
  }

  void removeStream(ControllerState state, StreamInfo stream) {
    stream.forEachShard((shardId, _) -> takePositions(shardId));
    publishShardIds(state);
  }

  CommandResult countRemovedGroups(ControllerState state, Command.CountRemovedGroups command) {
    List<UnreadRecords> unread = new ArrayList<>();
    for (Command.ShardRange range : command.ranges()) {
      for (RemovedPosition position : takePositions(range.shardId())) {
        long recordCount = range.countRecordsFrom(position.offset());
        if (position.version() > command.metadataVersion()) {
          addPosition(range.shardId(), position);
        } else if (recordCount > 0) {
          unread.add(
              new UnreadRecords(
                  UnreadRecords.formatGroupHolder(position.groupId()),
                  range.shardId().streamId(),
                  recordCount));
        }
      }
    }
    publishShardIds(state);
    addToTotals(state, Cause.GROUP_REMOVED, unread);
    return CommandResult.createSuccess(unread.stream().mapToLong(UnreadRecords::recordCount).sum());
  }

  CommandResult addDeletions(ControllerState state, Command.ReportUnreadDeletions command) {
    if (reportIds.add(command.reportId())) {
      addToTotals(state, Cause.RECORDS_DELETED, command.deletions());
    }
    if (reportIds.size() > MAX_REPORT_ID_COUNT) {
      reportIds.removeFirst();
    }
    return CommandResult.OK;
  }

  /** The records below {@code countedOffset} have been counted, so a repetition adds nothing. */
  static void countDeletion(
      ControllerState state, long countedOffset, Command.RaiseLogStart command) {
    List<UnreadRecords> unread =
        command.unreadPositions().stream()
            .map(
                position ->
                    new UnreadRecords(
                        position.holder(),
                        command.shardId().streamId(),
                        position.countDeletedRecords(countedOffset, command.offset())))
            .filter(records -> records.recordCount() > 0)
            .toList();
    if (command.offset() > countedOffset && !unread.isEmpty()) {
      addToTotals(state, Cause.RECORDS_DELETED, unread);
    }
  }

  static void expireTotals(ControllerState state) {
    List<UnreadTotal> totals = new ArrayList<>(state.getReaders().unreadTotals());
    if (totals.removeIf(total -> state.runningTimeMs - total.updatedAtMs() > MAX_AGE.toMillis())) {
      state.setReaders(state.getReaders().withUnreadTotals(totals));
    }
  }

  private static void addToTotals(
      ControllerState state, Cause cause, List<UnreadRecords> additions) {
    List<UnreadTotal> totals = new ArrayList<>();
    SequencedMap<UnreadRecords.Reader, UnreadTotal> totalsOfCause = new LinkedHashMap<>();
    for (UnreadTotal total : state.getReaders().unreadTotals()) {
      if (total.cause() == cause) {
        totalsOfCause.put(total.records().getReader(), total);
      } else {
        totals.add(total);
      }
    }
    for (UnreadRecords added : additions) {
      UnreadTotal previous = totalsOfCause.get(added.getReader());
      UnreadRecords sum = previous == null ? added : added.plus(previous.records());
      totalsOfCause.putLast(added.getReader(), new UnreadTotal(cause, sum, state.runningTimeMs));
    }
    totalsOfCause.values().stream()
        .skip(Math.max(0, totalsOfCause.size() - MAX_TOTALS_PER_CAUSE))
        .forEach(totals::add);
    state.setReaders(state.getReaders().withUnreadTotals(totals));
  }

  private void addPosition(ShardId shardId, RemovedPosition position) {
    if (positionCount < MAX_POSITION_COUNT) {
      positionCount++;
      positionsByShard.computeIfAbsent(shardId, _ -> new ArrayList<>()).add(position);
    }
  }

  private List<RemovedPosition> takePositions(ShardId shardId) {
    List<RemovedPosition> positions =
        requireNonNullElse(positionsByShard.remove(shardId), List.of());
    positionCount -= positions.size();
    return positions;
  }

  /** Also raises the image's version to that of the latest removal. */
  private void publishShardIds(ControllerState state) {
    state.setReaders(state.getReaders().withUncountedShardIds(positionsByShard.keySet()));
  }
}

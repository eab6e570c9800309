package io.onelog.session.server.shard.outcome;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.StreamDeletion;
import io.onelog.metadata.StreamDeletion.OffsetRange;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.delivery.StreamCursors;
import io.onelog.session.server.shard.outbox.Outbox;
import io.onelog.session.server.state.EventChange;
import io.onelog.session.server.state.EventQueue;
import io.onelog.session.server.state.EventState;
import io.onelog.session.server.state.SessionOperation;
import java.util.Arrays;
import java.util.List;

/**
 * Counts in a gap the records of a deleted stream that this shard has not routed. It logs its last
 * positions, and compares each with its shard's end once the controller has that. See
 * journal/3800-deleted-stream-lacks-outcomes.md.
 */
final class UnroutedRecordCounter {
  /** Replaces the position in a shard whose records are counted. */
  private static final long COUNTED = -1;

  private final SessionShardContext context;
  private final EventState events;
  private final Outbox outbox;
  private final StreamCursors cursors;

  UnroutedRecordCounter(
      SessionShardContext context, EventState events, Outbox outbox, StreamCursors cursors) {
    this.context = context;
    this.events = events;
    this.outbox = outbox;
    this.cursors = cursors;
  }

  /** Must be called before {@code operation} is applied. */
  void observeOperation(SessionOperation operation) {
    if (operation instanceof SessionOperation.DropCursors) {
      logLastPositions();
    }
  }

  /** The shard must be writable. */
  void onTick() {
    logLastPositions();
    events.listUnroutedOffsets().forEach(this::countRecords);
  }

  private void logLastPositions() {
    if (!context.versionGate().isActive(ClusterVersion.V6)) {
      return;
    }
    for (StreamDeletion deletion : getDeletions()) {
      List<OffsetRange> ranges = deletion.offsetRanges();
      if (ranges == null || deletion.number() <= events.getLastDeletionNumber()) {
        continue;
      }
      // A shard that has not been read is counted from its base.
      long[] positions = cursors.getPositions(deletion.streamId());
      outbox.bufferChange(
          new EventChange.SetUnroutedOffsets(
              deletion.number(),
              Arrays.copyOf(
                  positions == null ? new long[0] : positions, Math.max(1, ranges.size()))));
    }
  }

  private void countRecords(EventChange.SetUnroutedOffsets unrouted) {
    List<OffsetRange> ranges = findRanges(unrouted.deletionNumber());
    long[] offsets = unrouted.offsets().clone();
    long recordCount = 0;
    for (int index = 0; index < offsets.length; index++) {
      OffsetRange range =
          index < ranges.size() ? ranges.get(index) : new OffsetRange(0, OffsetRange.LOST);
      if (offsets[index] != COUNTED && range.endOffset() != OffsetRange.PENDING) {
        recordCount +=
            range.endOffset() == OffsetRange.LOST
                ? 1
                : Math.max(0, range.endOffset() - Math.max(offsets[index], range.baseOffset()));
        offsets[index] = COUNTED;
      }
    }
    if (recordCount > 0) {
      outbox.countLostEvents(EventQueue.Id.DELIVERIES, recordCount);
    }
    if (!Arrays.equals(offsets, unrouted.offsets())) {
      boolean isComplete = Arrays.stream(offsets).allMatch(offset -> offset == COUNTED);
      outbox.bufferChange(
          new EventChange.SetUnroutedOffsets(
              unrouted.deletionNumber(), isComplete ? new long[0] : offsets));
    }
  }

  /** Returns an empty list if the controller has discarded the ranges. */
  private List<OffsetRange> findRanges(int deletionNumber) {
    for (StreamDeletion deletion : getDeletions()) {
      if (deletion.number() == deletionNumber && deletion.offsetRanges() != null) {
        return deletion.offsetRanges();
      }
    }
    return List.of();
  }

  private List<StreamDeletion> getDeletions() {
    return context.metadataView().getMetadata().getRecentDeletions();
  }
}

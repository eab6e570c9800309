package io.onelog.session.server.shard.outcome;

import static java.util.Objects.requireNonNullElse;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.StreamDeletion;
import io.onelog.metadata.StreamDeletion.OffsetRange;
import io.onelog.session.server.routing.Router;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.delivery.StreamCursors;
import io.onelog.session.server.shard.outbox.Outbox;
import io.onelog.session.server.state.EventChange;
import io.onelog.session.server.state.EventQueue;
import io.onelog.session.server.state.EventState;
import io.onelog.session.server.state.SessionOperation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts in a gap the records of a deleted stream that this shard has not routed. It logs its last
 * positions, and compares each with its shard's end once the controller has that. See
 * journal/3800-deleted-stream-lacks-outcomes.md.
 */
final class UnroutedRecordCounter {
  /** Replaces the position in a shard whose records are counted. */
  private static final long COUNTED = Long.MAX_VALUE;

  private final SessionShardContext context;
  private final EventState events;
  private final Outbox outbox;
  private final StreamCursors cursors;

  /** By deletion number, the positions that the {@link Router} advances after they are logged. */
  private final Map<Integer, long[]> lastPositions = new HashMap<>();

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
      if (positions != null) {
        lastPositions.put(deletion.number(), positions);
      }
      outbox.bufferChange(
          new EventChange.SetUnroutedOffsets(
              deletion.number(),
              Arrays.copyOf(
                  positions == null ? new long[0] : positions, Math.max(1, ranges.size()))));
    }
  }

  private void countRecords(EventChange.SetUnroutedOffsets unrouted) {
    StreamDeletion deletion = findDeletion(unrouted.deletionNumber());
    if (deletion != null && context.router().isAwaitingLastReplies(deletion.streamId())) {
      return;
    }
    // The controller may have discarded the ranges.
    List<OffsetRange> ranges =
        deletion == null ? List.of() : requireNonNullElse(deletion.offsetRanges(), List.of());
    long[] positions = lastPositions.remove(unrouted.deletionNumber());
    long[] offsets =
        positions == null
            ? unrouted.offsets().clone()
            : Arrays.copyOf(positions, unrouted.offsets().length);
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

  private @Nullable StreamDeletion findDeletion(int deletionNumber) {
    return getDeletions().stream()
        .filter(deletion -> deletion.number() == deletionNumber)
        .findFirst()
        .orElse(null);
  }

  private List<StreamDeletion> getDeletions() {
    return context.metadataView().getMetadata().getRecentDeletions();
  }
}

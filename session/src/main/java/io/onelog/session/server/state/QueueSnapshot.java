package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.TypeId;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** The filter queues of a shard as they were at one moment, encoded a part at a time. */
final class QueueSnapshot {
  private static final RecordCodec<Part> CODEC = RecordCodec.of(Part.class);
  private static final int MAX_PART_RECORDS = 512;

  sealed interface Part {}

  /** Precedes the records of a queue. */
  @TypeId(1)
  record Start(FilterQueue.Image image) implements Part {}

  /** Belongs to the preceding {@link Start}, whose {@code filter} it repeats before version 5. */
  @TypeId(2)
  record Records(String filter, ShardId source, List<QueuedRecord> records) implements Part {}

  private final Queue<Part> parts = new ArrayDeque<>();

  /** Copies only the arrays of {@code queues}, since their records are immutable. */
  QueueSnapshot(FilterQueues queues) {
    for (FilterQueue queue : queues.getQueuesByFilter().values()) {
      parts.add(new Start(queue.takeImage()));
      for (ShardId source : queue.getSources()) {
        List<QueuedRecord> records = queue.getRecords(source);
        for (int start = 0; start < records.size(); start += MAX_PART_RECORDS) {
          int end = Math.min(start + MAX_PART_RECORDS, records.size());
          parts.add(new Records("", source, new ArrayList<>(records.subList(start, end))));
        }
      }
    }
  }

  /** Adds the next part in {@code reader} to {@code queues}, whose sessions must be restored. */
  static void restorePart(WireReader reader, FilterQueues queues) {
    switch (CODEC.read(reader)) {
      case Start start -> queues.addQueue(start.image());
      case Records part -> {
        // Queues are encoded in the order of their filters.
        String filter = queues.getQueuesByFilter().lastKey();
        part.records().forEach(queued -> queues.addRecord(filter, part.source(), queued));
      }
    }
  }

  /** Encodes about {@code sliceBytes}, and returns whether all parts are encoded. */
  boolean encodeSlice(WireWriter writer, int sliceBytes) {
    long endSize = (long) writer.getSize() + sliceBytes;
    while (!parts.isEmpty() && writer.getSize() < endSize) {
      CODEC.write(writer, parts.remove());
    }
    return parts.isEmpty();
  }
}

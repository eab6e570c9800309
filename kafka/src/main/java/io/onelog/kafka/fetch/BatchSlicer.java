package io.onelog.kafka.fetch;

import io.onelog.stream.record.RecordBatch;
import java.nio.ByteBuffer;

/** Cuts the batches of one entry to what a fetch asked for. */
final class BatchSlicer {
  private BatchSlicer() {}

  /**
   * Returns the batches from the one that holds {@code offset}: at least one, and otherwise at most
   * {@code maxBytes}.
   */
  static ByteBuffer sliceBatches(ByteBuffer batches, long offset, int maxBytes) {
    RecordBatch batch = new RecordBatch();
    int start = batches.position();
    int end = start;
    while (end < batches.limit()) {
      int next = end + batch.wrap(batches, end).getSizeBytes();
      if (batch.getEndOffset() <= offset) {
        start = next;
      } else if (end > start && next - start > maxBytes) {
        break;
      }
      end = next;
    }
    return batches.slice(start, end - start);
  }

  /** Returns the offset after the last of {@code batches}, which must not be empty. */
  static long findEndOffset(ByteBuffer batches) {
    RecordBatch batch = new RecordBatch();
    int position = batches.position();
    while (position < batches.limit()) {
      position += batch.wrap(batches, position).getSizeBytes();
    }
    return batch.getEndOffset();
  }
}

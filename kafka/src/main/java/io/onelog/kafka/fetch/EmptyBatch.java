package io.onelog.kafka.fetch;

import io.onelog.kafka.protocol.StreamedRecords;
import io.onelog.storage.Entry;
import io.onelog.stream.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A batch without records, which covers offsets below the base, or those of a restore or an
 * accepted loss. Kafka rarely sends one, so clients handle them badly. A response never has one
 * beside other batches: KafkaJS does not advance over it, and kafka-go panics at two in a row.
 *
 * @param substitute what a Fetch before {@link #FIRST_FETCH_VERSION} gets instead, if anything
 */
record EmptyBatch(ByteBuffer bytes, @Nullable EmptyBatch substitute) implements StreamedRecords {
  /**
   * Alone it moves an idle consumer to the end of the log. But it crashes kafka-python 2.0 and
   * rewinds kafka-go, so a Fetch as old as theirs gets the substitute, or keeps its position until
   * the next record.
   */
  static final int FIRST_FETCH_VERSION = 11;

  static boolean isStoredIn(Entry entry) {
    return entry.getRecordsLength() <= RecordBatch.HEADER_BYTES;
  }

  static EmptyBatch copyOf(Entry entry) {
    return new EmptyBatch(
        ByteBuffer.allocate(entry.getRecordsLength()).put(entry.sliceRecords()).flip(), null);
  }

  /**
   * Returns the batch that moves a consumer from {@code fetchOffset} to {@code endOffset}.
   *
   * @param hasSubstitute whether old versions get a compacted batch. Its only record precedes
   *     {@code fetchOffset}, so clients drop it, and continue after the batch.
   */
  static EmptyBatch createUpTo(
      long fetchOffset, long endOffset, int leaderEpoch, boolean hasSubstitute) {
    EmptyBatch substitute = null;
    if (hasSubstitute) {
      int offsetCount = (int) Math.min(endOffset - fetchOffset + 1, Integer.MAX_VALUE);
      substitute =
          new EmptyBatch(
              RecordBatch.encodeCompactedBatch(fetchOffset - 1, offsetCount, leaderEpoch), null);
    }
    return new EmptyBatch(RecordBatch.encodeEmptyBatch(endOffset - 1, 1, leaderEpoch), substitute);
  }

  @Nullable EmptyBatch selectForVersion(int fetchVersion) {
    return fetchVersion >= FIRST_FETCH_VERSION ? this : substitute;
  }

  @Override
  public int sizeInBytes() {
    return bytes.remaining();
  }

  @Override
  public void writeTo(Consumer<ByteBuffer> output) {
    output.accept(bytes.duplicate());
  }
}

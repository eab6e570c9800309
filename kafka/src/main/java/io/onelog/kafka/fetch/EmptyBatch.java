package io.onelog.kafka.fetch;

import io.onelog.kafka.protocol.StreamedRecords;
import io.onelog.storage.Entry;
import io.onelog.stream.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * A batch without records, which covers offsets below the base, or those of a restore or an
 * accepted loss. Kafka rarely sends one, so clients handle them badly. A response never has one
 * beside other batches: KafkaJS does not advance over it, and kafka-go panics at two in a row.
 */
record EmptyBatch(ByteBuffer bytes) implements StreamedRecords {
  /**
   * Alone it moves an idle consumer to the end of the log. But it crashes kafka-python 2.0 and
   * rewinds kafka-go, so a Fetch as old as theirs keeps its position until the next record.
   */
  static final int FIRST_FETCH_VERSION = 11;

  static boolean isStoredIn(Entry entry) {
    return entry.getRecordsLength() <= RecordBatch.HEADER_BYTES;
  }

  static EmptyBatch copyOf(Entry entry) {
    return new EmptyBatch(
        ByteBuffer.allocate(entry.getRecordsLength()).put(entry.sliceRecords()).flip());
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

package io.onelog.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.stream.record.Compression;
import io.onelog.stream.record.Decompressor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Builds and reads batches with the Kafka Java client, the reference for the format. */
public final class KafkaBatches {
  public static final Decompressor DECOMPRESSOR =
      (compression, compressed) ->
          toKafka(compression).wrapForInput(compressed, (byte) 2, BufferSupplier.NO_CACHING);

  private KafkaBatches() {}

  public static ByteBuffer createBatch(Compression compression, SimpleRecord... records) {
    return MemoryRecords.withRecords(toKafka(compression), records).buffer();
  }

  public static ByteBuffer createIdempotentBatch(
      long producerId, int epoch, int baseSequence, String... values) {
    return createIdempotentBatch(producerId, epoch, baseSequence, 1, values);
  }

  public static ByteBuffer createIdempotentBatch(
      long producerId, int epoch, int baseSequence, long timestamp, String... values) {
    SimpleRecord[] records =
        Arrays.stream(values)
            .map(value -> new SimpleRecord(timestamp, value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    return MemoryRecords.withIdempotentRecords(
            toKafka(Compression.NONE), producerId, (short) epoch, baseSequence, records)
        .buffer();
  }

  /** Returns the records of {@code batches}, after verifying each checksum. */
  public static List<Record> readRecords(ByteBuffer batches) {
    List<Record> records = new ArrayList<>();
    for (var batch : MemoryRecords.readableRecords(batches.slice()).batches()) {
      batch.ensureValid();
      batch.forEach(records::add);
    }
    return records;
  }

  private static org.apache.kafka.common.compress.Compression toKafka(Compression compression) {
    return org.apache.kafka.common.compress.Compression.of(
            CompressionType.forId(compression.getId()))
        .build();
  }
}

package io.onelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.onelog.kafka.compression.KafkaCompressor;
import io.onelog.kafka.compression.KafkaDecompressor;
import io.onelog.metadata.BatchConfig;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.record.BatchConverter;
import io.onelog.stream.record.BatchValidator;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.record.RecordReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.params.provider.MethodSource;

/** A batch must either be refused, or read the same with Kafka's decoder as with the project's. */
class RecordBatchFuzzTest {
  private static final int CHECKSUM_AT = 17;
  private static final int CHECKED_FROM = 21;
  private static final long APPEND_TIME = 77;

  private final KafkaDecompressor decompressor = new KafkaDecompressor();
  private final BatchConverter converter = new BatchConverter(decompressor, new KafkaCompressor());
  private final BatchValidator validator = new BatchValidator(decompressor, 1 << 20, 1 << 20);

  static Stream<byte[]> createSeeds() {
    SimpleRecord record =
        new SimpleRecord(
            5,
            new byte[] {'k'},
            new byte[30],
            new Header[] {new RecordHeader("mqtt.qos", new byte[] {'1'})});
    return Arrays.stream(CompressionType.values())
        .map(
            type ->
                Utils.toArray(
                    MemoryRecords.withRecords(Compression.of(type).build(), record, record)
                        .buffer()));
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "1m")
  void shouldAcceptOnlyBatchesThatKafkaDecodesAlike(byte[] input) {
    if (input == null || input.length < RecordBatch.HEADER_BYTES) {
      return;
    }
    ByteBuffer batch = repairFraming(input);
    try {
      validator.validate(batch, Long.MAX_VALUE, _ -> {});
    } catch (InvalidBatchException _) {
      return;
    }
    RecordReader reader = new RecordReader(decompressor).wrap(batch);
    for (Record expected : MemoryRecords.readableRecords(batch.duplicate()).records()) {
      assertThat(reader.next()).isTrue();
      assertThat(reader.getTimestamp()).isEqualTo(expected.timestamp());
      assertThat(
              reader.getValue().isNull() ? null : ByteBuffer.wrap(reader.getValue().toByteArray()))
          .isEqualTo(expected.value());
      RecordDecoder.decodeMessage(TopicTemplate.createDefault("orders"), reader);
    }
    assertThat(reader.next()).isFalse();
    assertConvertible(
        batch,
        BatchConfig.CompressionType.values()[
            input.length % BatchConfig.CompressionType.values().length]);
  }

  private void assertConvertible(ByteBuffer batch, BatchConfig.CompressionType compression) {
    ByteBuffer converted =
        converter.convertBatches(
            batch,
            BatchConfig.DEFAULT.withCompression(compression).withLogAppendTime(true),
            APPEND_TIME);
    MemoryRecords stored = MemoryRecords.readableRecords(converted);
    assertThat(stored.batches()).hasSize(1).allMatch(header -> header.isValid());
    assertThat(stored.records())
        .hasSize(new RecordBatch().wrap(batch, 0).getRecordCount())
        .allMatch(record -> record.timestamp() == APPEND_TIME);
  }

  /** Sets the base offset, length and checksum, so that mutations reach the records. */
  private static ByteBuffer repairFraming(byte[] input) {
    CRC32C checksum = new CRC32C();
    checksum.update(input, CHECKED_FROM, input.length - CHECKED_FROM);
    return ByteBuffer.wrap(input.clone())
        .putLong(0, 0)
        .putInt(Long.BYTES, input.length - Long.BYTES - Integer.BYTES)
        .putInt(CHECKSUM_AT, (int) checksum.getValue());
  }
}

package io.onelog.stream.record;

import static io.onelog.stream.KafkaBatches.DECOMPRESSOR;
import static io.onelog.stream.KafkaBatches.createBatch;
import static io.onelog.stream.KafkaBatches.createIdempotentBatch;
import static io.onelog.stream.KafkaBatches.readRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class BatchValidatorTest {
  private static final long TIMESTAMP_LIMIT = 1000;

  private final BatchValidator validator = new BatchValidator(DECOMPRESSOR, 64 << 10, 100_000);

  @ParameterizedTest
  @EnumSource(Compression.class)
  void shouldReturnGreatestTimestampOfValidBatch(Compression compression) {
    assertThat(validator.validate(createSampleBatch(compression), TIMESTAMP_LIMIT, _ -> {}))
        .isEqualTo(30);
  }

  @ParameterizedTest
  @EnumSource(Compression.class)
  void shouldBoundSentAndDecompressedSize(Compression compression) {
    assertThat(findError(createBatch(compression, new SimpleRecord(1, new byte[200_000]))))
        .isEqualTo(ProduceError.MESSAGE_TOO_LARGE);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "old magic, 16, 1, UNSUPPORTED_FOR_MESSAGE_FORMAT",
    "unknown codec, 22, 5, UNSUPPORTED_COMPRESSION_TYPE",
    "not gzip data, 22, 1, CORRUPT_MESSAGE",
    "log append time, 22, 8, INVALID_RECORD",
    "transactional, 22, 16, INVALID_RECORD",
    "control, 22, 32, INVALID_RECORD",
    "wrong last offset delta, 26, 5, INVALID_RECORD",
    "no records, 60, 0, INVALID_RECORD",
    "producer id without epoch, 43, 0, INVALID_RECORD",
    "wrong offset delta, 64, 2, INVALID_RECORD",
  })
  void shouldRefuseBatchWithValidChecksum(String name, int index, byte value, ProduceError error) {
    ByteBuffer batch = createSampleBatch(Compression.NONE);
    RecordBatch view = new RecordBatch().wrap(batch, 0);
    batch.put(index, value);
    view.seal(30);

    assertThat(findError(batch)).as(name).isEqualTo(error);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1024,",
    "1, 1025, INVALID_RECORD",
    "1, 4000000, INVALID_RECORD",
    "100000, 5,",
    "100001, 0, MESSAGE_TOO_LARGE",
    "501, 1000, MESSAGE_TOO_LARGE"
  })
  void shouldLimitRecordAndHeaderCounts(
      int recordCount, int headerCount, @Nullable ProduceError expected) {
    Header[] headers = new Header[headerCount];
    Arrays.fill(headers, new RecordHeader("", new byte[0]));
    SimpleRecord[] records = new SimpleRecord[recordCount];
    Arrays.fill(records, new SimpleRecord(1, new byte[0], new byte[0], headers));
    ByteBuffer batch = createBatch(Compression.GZIP, records);
    BatchValidator largeValidator = new BatchValidator(DECOMPRESSOR, 2 << 20, 16 << 20);

    InvalidBatchException refusal =
        catchThrowableOfType(
            InvalidBatchException.class,
            () -> largeValidator.validate(batch, TIMESTAMP_LIMIT, _ -> {}));

    assertThat(refusal == null ? null : refusal.getError()).isEqualTo(expected);
  }

  @Test
  void shouldRefuseWrongChecksumAndEveryTruncation() {
    ByteBuffer batch = createSampleBatch(Compression.NONE);
    for (int length = 0; length < batch.remaining(); length++) {
      assertThat(findError(batch.slice(0, length))).isEqualTo(ProduceError.CORRUPT_MESSAGE);
    }
    assertThat(findError(batch.put(70, (byte) 99))).isEqualTo(ProduceError.CORRUPT_MESSAGE);
  }

  @Test
  void shouldRefuseSecondBatch() {
    ByteBuffer batch = createIdempotentBatch(1, 0, 0, "a");
    ByteBuffer both = ByteBuffer.allocate(2 * batch.remaining()).put(batch.slice()).put(batch);

    assertThat(findError(both.flip())).isEqualTo(ProduceError.INVALID_RECORD);
  }

  @Test
  void shouldRefuseFutureTimestamp() {
    SimpleRecord record = new SimpleRecord(TIMESTAMP_LIMIT + 1, new byte[1]);

    assertThat(findError(createBatch(Compression.NONE, record)))
        .isEqualTo(ProduceError.INVALID_TIMESTAMP);
  }

  /** Kafka's Snappy stream breaks the contract of {@link Decompressor} on corrupt input. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SNAPPY")
  void shouldAcceptOnlyMutationsThatKafkaCanRead(Compression compression) {
    SplittableRandom random = new SplittableRandom(1);
    int refusedCount = 0;
    for (int i = 0; i < 1000; i++) {
      ByteBuffer batch = createSampleBatch(compression);
      RecordBatch view = new RecordBatch().wrap(batch, 0);
      batch.put(random.nextInt(21, batch.limit()), (byte) random.nextInt());
      view.seal(30);
      if (findError(batch) == ProduceError.NONE) {
        assertThat(readRecords(batch)).hasSize(2);
      } else {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(100, 990);
  }

  private ProduceError findError(ByteBuffer batch) {
    try {
      validator.validate(batch, TIMESTAMP_LIMIT, _ -> {});
      return ProduceError.NONE;
    } catch (InvalidBatchException e) {
      return e.getError();
    }
  }

  private static ByteBuffer createSampleBatch(Compression compression) {
    Header[] headers = {new RecordHeader("name", new byte[2])};
    return createBatch(
        compression,
        new SimpleRecord(30, new byte[3], new byte[5], headers),
        new SimpleRecord(20, null, new byte[1], headers));
  }
}

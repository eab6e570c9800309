package io.onelog.stream.record;

import static io.onelog.stream.KafkaBatches.DECOMPRESSOR;
import static io.onelog.stream.KafkaBatches.createBatch;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class RecordReaderMemoryTest {
  private static final int VALUE_BYTES = 4 << 20;

  private final ByteBuffer batch =
      createBatch(Compression.ZSTD, new SimpleRecord(new byte[VALUE_BYTES]));
  private int decompressionCount;
  private final RecordReader reader =
      new RecordReader(
          (compression, input) -> {
            decompressionCount++;
            return DECOMPRESSOR.openStream(compression, input);
          });

  @Test
  void shouldReuseLargeDecompressedBatchUntilMemoryIsNeeded() {
    WeakReference<byte[]> buffer =
        new WeakReference<>(
            reader.getUncompressedRecords(new RecordBatch().wrap(batch, 0)).array());
    readBatch();
    readBatch();
    assertThat(decompressionCount).isEqualTo(1);

    // The JVM clears every soft reference before it fails an allocation.
    int length = Math.toIntExact(Runtime.getRuntime().maxMemory() / Long.BYTES);
    assertThatThrownBy(() -> Arrays.fill(new long[length], 1)).isInstanceOf(OutOfMemoryError.class);

    assertThat(buffer.refersTo(null)).isTrue();
    readBatch();
    assertThat(decompressionCount).isEqualTo(2);
  }

  @Test
  void shouldNotDoubleBufferForBatchThatFits() {
    ByteBuffer fitting =
        createBatch(Compression.ZSTD, new SimpleRecord(new byte[VALUE_BYTES - 100]));

    ByteBuffer records = reader.getUncompressedRecords(new RecordBatch().wrap(fitting, 0));

    assertThat(records.array().length).isEqualTo(VALUE_BYTES);
  }

  /** A scan for subscribers can yield only between records. */
  @Test
  void shouldDecompressOnlyPartOfLargeBatchForItsFirstRecord() {
    SimpleRecord[] records = new SimpleRecord[8192];
    Arrays.fill(records, new SimpleRecord(new byte[1024]));

    assertThat(reader.wrap(createBatch(Compression.ZSTD, records)).next()).isTrue();

    long decompressedBytes = reader.getTotalDecompressedBytes();
    expectFailure(
        "batch-decompression-undivided",
        () -> assertThat(decompressedBytes).isLessThanOrEqualTo(2 << 20));
  }

  private void readBatch() {
    assertThat(reader.wrap(batch).next()).isTrue();
    assertThat(reader.getValue().getLength()).isEqualTo(VALUE_BYTES);
    assertThat(reader.getBody().getLength()).isGreaterThan(VALUE_BYTES);
    assertThat(reader.next()).isFalse();
  }
}

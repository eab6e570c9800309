package io.onelog.stream.record;

import static io.onelog.stream.KafkaBatches.DECOMPRESSOR;
import static io.onelog.stream.KafkaBatches.createBatch;
import static io.onelog.stream.KafkaBatches.readRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordFormatTest {
  @Provide
  Arbitrary<SimpleRecord[]> provideRecords() {
    Arbitrary<byte[]> bytes =
        Arbitraries.bytes().array(byte[].class).ofMaxSize(200).injectNull(0.2);
    Arbitrary<Header> header =
        Combinators.combine(Arbitraries.strings().alpha().ofMaxLength(5), bytes)
            .as(RecordHeader::new);
    return Combinators.combine(
            Arbitraries.longs().between(0, 1L << 42),
            bytes,
            bytes,
            header.array(Header[].class).ofMaxSize(3))
        .as((timestamp, key, value, headers) -> new SimpleRecord(timestamp, key, value, headers))
        .array(SimpleRecord[].class)
        .ofMinSize(1)
        .ofMaxSize(80);
  }

  @Property(seed = "1", tries = 150)
  void shouldReadWhatKafkaWrites(
      @ForAll("provideRecords") SimpleRecord[] records, @ForAll Compression compression) {
    ByteBuffer batch = createBatch(compression, records);
    RecordReader reader = new RecordReader(DECOMPRESSOR).wrap(batch);

    for (int index = 0; index < records.length; index++) {
      assertThat(reader.next()).isTrue();
      assertThat(reader.getOffset()).isEqualTo(index);
      assertThat(copyRecord(reader)).isEqualTo(records[index]);
    }
    assertThat(reader.next()).isFalse();
    assertThat(batch.position()).isZero();
  }

  @Property(seed = "2", tries = 150)
  void shouldWriteTheSameBytesAsKafka(@ForAll("provideRecords") SimpleRecord[] records) {
    BatchWriter writer = new BatchWriter();
    writer.reset(1000, 7);
    for (SimpleRecord record : records) {
      writer.appendRecord(record.timestamp(), encodeBody(record));
    }

    ByteBuffer expected = createBatch(Compression.NONE, records).putLong(0, 1000).putInt(12, 7);
    assertThat(writer.finish()).isEqualTo(expected);
  }

  @Test
  void shouldNumberRecordsAndBatchesConsecutively() {
    ByteBuffer batches = writeMixedBatches();

    assertThat(readRecords(batches)).extracting(Record::offset).containsExactly(10L, 11L, 12L, 13L);
    assertThat(MemoryRecords.readableRecords(batches).batches())
        .hasSize(3)
        .allMatch(batch -> batch.partitionLeaderEpoch() == 4);
  }

  @Test
  void shouldStartInsideBatch() {
    RecordReader reader = new RecordReader(DECOMPRESSOR).wrap(writeMixedBatches(), 12);

    assertThat(reader.next()).isTrue();
    assertThat(reader.getOffset()).isEqualTo(12);
  }

  @Test
  void shouldSkipToEachLaterOffset() {
    SimpleRecord record = new SimpleRecord(5, new byte[3]);
    BatchWriter writer = new BatchWriter();
    writer.appendBatch(createBatch(Compression.NONE, record, record, record, record), 5);
    writer.appendBatch(createBatch(Compression.GZIP, record, record, record), 5);
    ByteBuffer batches = writer.finish();

    for (int firstOffset = 0; firstOffset < 7; firstOffset++) {
      for (int nextOffset = firstOffset + 1; nextOffset <= 7; nextOffset++) {
        RecordReader reader = new RecordReader(DECOMPRESSOR).wrap(batches, firstOffset);
        assertThat(reader.next()).isTrue();
        reader.skipToOffset(nextOffset);
        for (int offset = nextOffset; offset < 7; offset++) {
          assertThat(reader.next()).isTrue();
          assertThat(reader.getOffset()).isEqualTo(offset);
        }
        assertThat(reader.next()).isFalse();
      }
    }
  }

  @Test
  void shouldNotDecompressBatchesBeforeFirstOffset() {
    Decompressor failing =
        (_, _) -> {
          throw new AssertionError("the batch must be skipped");
        };
    RecordReader reader = new RecordReader(failing).wrap(writeMixedBatches(), 13);

    assertThat(reader.next()).isTrue();
    assertThat(reader.getOffset()).isEqualTo(13);
  }

  @Test
  void shouldCorrectMaxTimestampAndKeepChecksumValid() {
    ByteBuffer batch = createBatch(Compression.LZ4, new SimpleRecord(50, new byte[1]));
    new RecordBatch().wrap(batch, 0).seal(RecordBatch.NO_TIMESTAMP);
    BatchWriter writer = new BatchWriter();

    writer.appendBatch(batch, 50);

    assertThat(readRecords(writer.finish())).hasSize(1);
    assertThat(new RecordBatch().wrap(writer.finish(), 0).getMaxTimestamp()).isEqualTo(50);
  }

  private static ByteBuffer writeMixedBatches() {
    SimpleRecord record = new SimpleRecord(5, new byte[3]);
    BatchWriter writer = new BatchWriter();
    writer.reset(10, 4);
    writer.appendRecord(5, encodeBody(record));
    writer.appendBatch(createBatch(Compression.GZIP, record, record), 5);
    writer.appendRecord(5, encodeBody(record));
    return writer.finish();
  }

  private static Slice encodeBody(SimpleRecord record) {
    WireWriter body = new WireWriter();
    toSlice(record.key()).writeFieldTo(body);
    toSlice(record.value()).writeFieldTo(body);
    body.writeVarint(record.headers().length);
    for (Header header : record.headers()) {
      toSlice(UTF_8.encode(header.key())).writeFieldTo(body);
      toSlice(header.value() == null ? null : ByteBuffer.wrap(header.value())).writeFieldTo(body);
    }
    return new Slice().wrap(body.toByteArray());
  }

  private static Slice toSlice(@Nullable ByteBuffer bytes) {
    return bytes == null ? new Slice() : new Slice().wrap(bytes, 0, bytes.remaining());
  }

  private static SimpleRecord copyRecord(RecordReader reader) {
    List<Header> headers = new ArrayList<>();
    while (reader.nextHeader()) {
      headers.add(
          new RecordHeader(reader.getHeaderName().toString(), toBytes(reader.getHeaderValue())));
    }
    return new SimpleRecord(
        reader.getTimestamp(),
        toBytes(reader.getKey()),
        toBytes(reader.getValue()),
        headers.toArray(Header[]::new));
  }

  private static byte @Nullable [] toBytes(Slice slice) {
    return slice.isNull() ? null : slice.toByteArray();
  }
}

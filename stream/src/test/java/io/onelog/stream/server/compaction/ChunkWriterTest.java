package io.onelog.stream.server.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.time.AppendTime;
import io.onelog.stream.KafkaBatches;
import io.onelog.stream.record.BatchConverter;
import io.onelog.stream.record.Compression;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.record.RecordReader;
import io.onelog.testkit.Simulator;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ChunkWriterTest {
  private final List<ByteBuffer> chunks = new ArrayList<>();
  private final CompactionLog log =
      (CompactionLog)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {CompactionLog.class},
              (_, _, arguments) -> {
                ByteBuffer chunk = ((ByteBuffer) arguments[0]).duplicate();
                chunks.add(ByteBuffer.allocate(chunk.remaining()).put(chunk).flip());
                return new CompactedChunkIndex.CompactedChunk(
                    chunks.size(), chunks.getLast().remaining(), 1, 0);
              });

  @ParameterizedTest
  @EnumSource(Compression.class)
  void shouldCopyIncompressibleRecordAboveTwoMebibytes(Compression stored) {
    byte[] value = new byte[3 << 20];
    new Random(1).nextBytes(value);
    RecordReader reader = new RecordReader(KafkaBatches.DECOMPRESSOR);
    SimpleRecord record = new SimpleRecord(new byte[1], value);
    reader.wrap(KafkaBatches.createBatch(stored, record));
    assertThat(reader.next()).isTrue();
    ChunkWriter writer =
        new ChunkWriter(
            new Simulator(1).getHost("node").startProcess().getEnvironment(),
            CompactionConfig.DEFAULT,
            log,
            new PassIdentity(0, 0, 1),
            new BatchConverter(
                KafkaBatches.DECOMPRESSOR,
                (compression, _) -> {
                  assertThat(compression).isEqualTo(stored);
                  return KafkaBatches.createBatch(compression, record)
                      .position(RecordBatch.HEADER_BYTES);
                }));

    assertThat(writer.tryAddRecord(reader, AppendTime.fromTimestamp(1))).isTrue();

    assertThat(writer.finishChunks()).hasSize(1);
    assertThat(
            KafkaBatches.readRecords(ChunkContents.splitChunk(chunks.getFirst()).batches())
                .getFirst()
                .value())
        .isEqualTo(ByteBuffer.wrap(value));
  }
}

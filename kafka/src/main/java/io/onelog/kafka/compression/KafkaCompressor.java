package io.onelog.kafka.compression;

import io.onelog.stream.record.Compression;
import io.onelog.stream.record.Compressor;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** Compresses record batches in every codec of the protocol, at its default level. */
public final class KafkaCompressor implements Compressor {
  @Override
  public ByteBuffer compressRecords(Compression compression, ByteBuffer records) {
    byte[] bytes = new byte[records.remaining()];
    records.get(records.position(), bytes);
    ByteBufferOutputStream output = new ByteBufferOutputStream(bytes.length);
    var codec =
        org.apache.kafka.common.compress.Compression.of(CompressionType.forId(compression.getId()))
            .build();
    try (OutputStream stream = codec.wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2)) {
      stream.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot compress in memory with " + compression, e);
    }
    return output.buffer().flip();
  }
}

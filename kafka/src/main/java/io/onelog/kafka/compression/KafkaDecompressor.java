package io.onelog.kafka.compression;

import io.onelog.stream.record.Compression;
import io.onelog.stream.record.Decompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.kafka.common.compress.Lz4BlockInputStream;
import org.apache.kafka.common.compress.ZstdCompression;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Decompresses record batches in every codec of the protocol. Confined to one thread. */
public final class KafkaDecompressor implements Decompressor {
  static final int GZIP_BUFFER_BYTES = 8 << 10;

  /** Reuses block buffers, whose size LZ4 takes from the frame header: at most 4 MiB. */
  private final BufferSupplier buffers = BufferSupplier.create();

  private final ZstdCompression zstd = new ZstdCompression.Builder().build();

  @Override
  public InputStream openStream(Compression compression, ByteBuffer compressed) throws IOException {
    byte[] bytes = new byte[compressed.remaining()];
    compressed.get(compressed.position(), bytes);
    return switch (compression) {
      case NONE -> new ByteArrayInputStream(bytes);
      case GZIP -> new GZIPInputStream(new ByteArrayInputStream(bytes), GZIP_BUFFER_BYTES);
      case SNAPPY -> new SnappyBlockStream(bytes);
      case LZ4 -> new Lz4BlockInputStream(ByteBuffer.wrap(bytes), buffers, false);
      case ZSTD -> zstd.wrapForInput(ByteBuffer.wrap(bytes), RecordBatch.MAGIC_VALUE_V2, buffers);
    };
  }
}

package io.onelog.kafka;

import com.github.luben.zstd.Zstd;
import io.onelog.stream.record.Compression;
import io.onelog.stream.record.Decompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.GZIPInputStream;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.utils.Utils;

/**
 * Decompresses produced batches. Unlike {@link KafkaDecompressor}, which must read every stored
 * batch, it refuses a second gzip member and bytes after the last frame: the Java client reads or
 * ignores those, but librdkafka skips their records or stops.
 */
public final class StrictDecompressor implements Decompressor {
  private static final int GZIP_TRAILER_BYTES = 8;
  private static final int LZ4_FLAGS_INDEX = 4;
  private static final int LZ4_MIN_HEADER_BYTES = 7;

  private final KafkaDecompressor decompressor = new KafkaDecompressor();

  @Override
  public InputStream openStream(Compression compression, ByteBuffer compressed) throws IOException {
    switch (compression) {
      case GZIP -> {
        return new SingleMemberGzipStream(Utils.toArray(compressed));
      }
      case LZ4 -> requireNoTrailingBytes(compressed.remaining() - measureLz4Frame(compressed));
      case ZSTD -> checkZstdFrames(Utils.toArray(compressed));
      case NONE, SNAPPY -> {}
    }
    return decompressor.openStream(compression, compressed);
  }

  private static int measureLz4Frame(ByteBuffer compressed) {
    ByteBuffer frame = compressed.slice().order(ByteOrder.LITTLE_ENDIAN);
    Lz4BlockOutputStream.FLG flags = Lz4BlockOutputStream.FLG.fromByte(frame.get(LZ4_FLAGS_INDEX));
    int blockChecksumBytes = flags.isBlockChecksumSet() ? Integer.BYTES : 0;
    frame.position(LZ4_MIN_HEADER_BYTES + (flags.isContentSizeSet() ? Long.BYTES : 0));
    int blockBytes;
    // The highest bit of a block's size marks it as uncompressed, and size 0 ends the frame.
    while ((blockBytes = frame.getInt() & Integer.MAX_VALUE) != 0) {
      frame.position(frame.position() + blockBytes + blockChecksumBytes);
    }
    return frame.position() + (flags.isContentChecksumSet() ? Integer.BYTES : 0);
  }

  /** The library throws at bytes that are not a complete frame. */
  private static void checkZstdFrames(byte[] frames) {
    int position = 0;
    while (position < frames.length) {
      position +=
          Math.toIntExact(Zstd.findFrameCompressedSize(frames, position, frames.length - position));
    }
  }

  private static void requireNoTrailingBytes(long trailingBytes) throws IOException {
    if (trailingBytes != 0) {
      throw new IOException("expected one compressed frame, but trailingBytes=" + trailingBytes);
    }
  }

  /** Fails at its end unless the input was exactly one member. */
  private static final class SingleMemberGzipStream extends GZIPInputStream {
    private final int deflatedBytes;

    SingleMemberGzipStream(byte[] bytes) throws IOException {
      super(new ByteArrayInputStream(bytes), KafkaDecompressor.GZIP_BUFFER_BYTES);
      // The superclass has read the header.
      deflatedBytes = in.available() - GZIP_TRAILER_BYTES;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int count = super.read(buffer, offset, length);
      if (count < 0) {
        requireNoTrailingBytes(deflatedBytes - inf.getBytesRead());
      }
      return count;
    }
  }
}

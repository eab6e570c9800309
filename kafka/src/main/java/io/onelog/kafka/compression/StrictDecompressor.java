package io.onelog.kafka.compression;

import com.github.luben.zstd.Zstd;
import io.onelog.stream.record.Compression;
import io.onelog.stream.record.Decompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.GZIPInputStream;
import net.jpountz.xxhash.StreamingXXHash32;
import net.jpountz.xxhash.XXHashFactory;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses produced batches. Unlike {@link KafkaDecompressor}, which must read every stored
 * batch, it requires exactly one frame, and checks the fields that Java's libraries ignore.
 * Otherwise librdkafka or kafka-python would skip the records or stop.
 */
public final class StrictDecompressor implements Decompressor {
  private static final int GZIP_FLAGS_INDEX = 3;
  private static final int GZIP_RESERVED_FLAGS = 0xE0;
  private static final int GZIP_TRAILER_BYTES = 8;

  private final KafkaDecompressor decompressor = new KafkaDecompressor();

  @Override
  public InputStream openStream(Compression compression, ByteBuffer compressed) throws IOException {
    return switch (compression) {
      case NONE -> decompressor.openStream(compression, compressed);
      case GZIP -> new SingleMemberGzipStream(Utils.toArray(compressed));
      case SNAPPY -> new SnappyBlockStream(Utils.toArray(compressed)).requireKnownVersions();
      case LZ4 -> new SingleFrameLz4Stream(compressed, decompressor);
      case ZSTD -> {
        byte[] frame = Utils.toArray(compressed);
        requireNoTrailingBytes(frame.length - Zstd.findFrameCompressedSize(frame));
        yield decompressor.openStream(compression, compressed);
      }
    };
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
      if ((bytes[GZIP_FLAGS_INDEX] & GZIP_RESERVED_FLAGS) != 0) {
        close();
        throw new IOException(
            "gzip flags=%#x has reserved bits".formatted(bytes[GZIP_FLAGS_INDEX]));
      }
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

  /** Fails at its end unless the content has the size and the checksum that the frame states. */
  private static final class SingleFrameLz4Stream extends InputStream {
    private static final int FLAGS_INDEX = 4;
    private static final int CONTENT_SIZE_INDEX = 6;
    private static final long UNKNOWN_SIZE = 0;
    private static final XXHashFactory HASHES = XXHashFactory.safeInstance();

    private final InputStream content;
    private final long expectedBytes;
    private final int expectedChecksum;
    private final @Nullable StreamingXXHash32 checksum;
    private long readBytes;

    SingleFrameLz4Stream(ByteBuffer compressed, Decompressor decompressor) throws IOException {
      ByteBuffer frame = compressed.slice().order(ByteOrder.LITTLE_ENDIAN);
      Lz4BlockOutputStream.FLG flags = Lz4BlockOutputStream.FLG.fromByte(frame.get(FLAGS_INDEX));
      frame.position(CONTENT_SIZE_INDEX);
      expectedBytes = flags.isContentSizeSet() ? frame.getLong() : UNKNOWN_SIZE;
      // The library verifies the header's checksum.
      frame.position(frame.position() + Byte.BYTES);
      skipBlocks(frame, flags.isBlockChecksumSet() ? Integer.BYTES : 0);
      checksum = flags.isContentChecksumSet() ? HASHES.newStreamingHash32(0) : null;
      expectedChecksum = checksum == null ? 0 : frame.getInt();
      requireNoTrailingBytes(frame.remaining());
      content = decompressor.openStream(Compression.LZ4, compressed);
    }

    @Override
    public int read() throws IOException {
      byte[] buffer = new byte[1];
      return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int count = content.read(buffer, offset, length);
      if (count >= 0) {
        readBytes += count;
        if (checksum != null) {
          checksum.update(buffer, offset, count);
        }
      } else if (expectedBytes != UNKNOWN_SIZE && readBytes != expectedBytes) {
        throw new IOException("LZ4 contentBytes=" + readBytes + ", expected " + expectedBytes);
      } else if (checksum != null && checksum.getValue() != expectedChecksum) {
        throw new IOException(
            "LZ4 checksum=" + checksum.getValue() + ", expected " + expectedChecksum);
      }
      return count;
    }

    @Override
    public void close() throws IOException {
      content.close();
    }

    private static void skipBlocks(ByteBuffer frame, int blockChecksumBytes) throws IOException {
      int blockHeader;
      while ((blockHeader = frame.getInt()) != 0) {
        // The highest bit marks the block as uncompressed.
        int blockBytes = blockHeader & Integer.MAX_VALUE;
        if (blockBytes == 0) {
          throw new IOException("empty LZ4 block before position=" + frame.position());
        }
        frame.position(frame.position() + blockBytes + blockChecksumBytes);
      }
    }
  }
}

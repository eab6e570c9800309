package io.onelog.kafka.compression;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.xerial.snappy.Snappy;

/**
 * Decompresses either one bare Snappy block (librdkafka) or the framing of snappy-java. That
 * library's own stream allocates whatever length a block claims; this one validates a block first.
 *
 * <pre>
 * 0x82 "SNAPPY" 0x00 | int32 version | int32 compatible version | (int32 length | block)*
 * </pre>
 */
final class SnappyBlockStream extends InputStream {
  private static final long FRAMING_MAGIC = 0x82_53_4E_41_50_50_59_00L;
  private static final long FRAMING_VERSIONS = 0x00000001_00000001L;
  private static final int FRAMING_HEADER_BYTES = 16;

  private final ByteBuffer input;
  private final boolean isFramed;
  private ByteBuffer output = ByteBuffer.allocate(0);

  SnappyBlockStream(byte[] compressed) {
    input = ByteBuffer.wrap(compressed);
    isFramed = compressed.length >= FRAMING_HEADER_BYTES && input.getLong(0) == FRAMING_MAGIC;
    input.position(isFramed ? FRAMING_HEADER_BYTES : 0);
  }

  /** Refuses a framing whose versions are not both 1, which kafka-python takes for a bare block. */
  SnappyBlockStream requireKnownVersions() throws IOException {
    if (isFramed && input.getLong(Long.BYTES) != FRAMING_VERSIONS) {
      throw new IOException(
          "unknown Snappy framing versions=%016x".formatted(input.getLong(Long.BYTES)));
    }
    return this;
  }

  @Override
  public int read() throws IOException {
    return fillOutput() ? Byte.toUnsignedInt(output.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !fillOutput()) {
      return -1;
    }
    int count = Math.min(length, output.remaining());
    output.get(target, offset, count);
    return count;
  }

  /** Returns false at the end of the input. */
  private boolean fillOutput() throws IOException {
    while (!output.hasRemaining() && input.hasRemaining()) {
      int length =
          isFramed && input.remaining() > Integer.BYTES ? input.getInt() : input.remaining();
      int start = input.position();
      if (length <= 0
          || length > input.remaining()
          || !Snappy.isValidCompressedBuffer(input.array(), start, length)) {
        throw new IOException("invalid Snappy block at position=" + start + ", length=" + length);
      }
      int outputLength = Snappy.uncompressedLength(input.array(), start, length);
      if (outputLength > output.capacity()) {
        output = ByteBuffer.allocate(outputLength);
      }
      output.clear().limit(Snappy.uncompress(input.array(), start, length, output.array(), 0));
      input.position(start + length);
    }
    return output.hasRemaining();
  }
}

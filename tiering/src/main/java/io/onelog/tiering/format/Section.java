package io.onelog.tiering.format;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** A part of an object that can be read and verified alone. {@code checksum} is its CRC32C. */
public record Section(long position, int length, int checksum) {
  static Section describe(long position, byte[] bytes) {
    return new Section(position, bytes.length, computeChecksum(ByteBuffer.wrap(bytes)));
  }

  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  public long getEndPosition() {
    return position + length;
  }

  /** Returns whether {@code bytes}, read from {@code readPosition}, hold this section intact. */
  public boolean isIntact(byte[] bytes, long readPosition) {
    return getEndPosition() - readPosition <= bytes.length
        && computeChecksum(ByteBuffer.wrap(bytes, (int) (position - readPosition), length))
            == checksum;
  }
}

package io.onelog.mqtt.codec;

import java.nio.ByteBuffer;

/** Validates MQTT strings in place: well-formed UTF-8 (RFC 3629) without U+0000. */
final class Utf8 {
  private Utf8() {}

  /**
   * Returns whether the bytes from {@code offset} to {@code offset + length} are a valid string.
   */
  static boolean isValid(ByteBuffer buffer, int offset, int length) {
    int end = offset + length;
    int index = offset;
    while (index < end) {
      int sequenceLength = buffer.get(index) > 0 ? 1 : measureMultiByteSequence(buffer, index, end);
      if (sequenceLength == 0) {
        return false;
      }
      index += sequenceLength;
    }
    return true;
  }

  /** Returns the length of the sequence at {@code index}, or 0 if it is not well formed. */
  private static int measureMultiByteSequence(ByteBuffer buffer, int index, int end) {
    int leadByte = buffer.get(index) & 0xFF;
    int length = Integer.numberOfLeadingZeros(~(leadByte << 24));
    if (length < 2 || length > 4 || length > end - index) {
      return 0;
    }
    int codePoint = leadByte & (0x7F >> length);
    for (int i = 1; i < length; i++) {
      int continuationByte = buffer.get(index + i);
      if ((continuationByte & 0xC0) != 0x80) {
        return 0;
      }
      codePoint = codePoint << 6 | (continuationByte & 0x3F);
    }
    int shortestLength = codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
    boolean isSurrogate =
        codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
    boolean isScalarValue = !isSurrogate && codePoint <= Character.MAX_CODE_POINT;
    return length == shortestLength && isScalarValue ? length : 0;
  }
}

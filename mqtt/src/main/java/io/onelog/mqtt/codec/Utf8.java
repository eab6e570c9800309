package io.onelog.mqtt.codec;

import java.nio.ByteBuffer;
import java.util.function.IntPredicate;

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

  /**
   * Returns whether the valid string at {@code offset} has a code point that matches {@code
   * filter}.
   */
  static boolean containsCodePoint(ByteBuffer buffer, int offset, int length, IntPredicate filter) {
    int index = offset;
    while (index < offset + length) {
      int sequenceLength = countLeadingOnes(buffer.get(index));
      if (filter.test(
          sequenceLength == 0
              ? buffer.get(index)
              : decodeSequence(buffer, index, sequenceLength))) {
        return true;
      }
      index += Math.max(1, sequenceLength);
    }
    return false;
  }

  private static int countLeadingOnes(byte leadByte) {
    return Integer.numberOfLeadingZeros(~(leadByte << 24));
  }

  /**
   * Returns -1 if one of the {@code length - 1} bytes after {@code index} is no continuation byte.
   */
  private static int decodeSequence(ByteBuffer buffer, int index, int length) {
    int codePoint = buffer.get(index) & (0x7F >> length);
    for (int position = index + 1; position < index + length; position++) {
      int continuationByte = buffer.get(position);
      if ((continuationByte & 0xC0) != 0x80) {
        return -1;
      }
      codePoint = codePoint << 6 | (continuationByte & 0x3F);
    }
    return codePoint;
  }

  /** Returns the length of the sequence at {@code index}, or 0 if it is not well formed. */
  private static int measureMultiByteSequence(ByteBuffer buffer, int index, int end) {
    int length = countLeadingOnes(buffer.get(index));
    if (length < 2 || length > 4 || length > end - index) {
      return 0;
    }
    int codePoint = decodeSequence(buffer, index, length);
    int shortestLength = codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
    boolean isSurrogate =
        codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
    boolean isScalarValue = !isSurrogate && codePoint <= Character.MAX_CODE_POINT;
    return length == shortestLength && isScalarValue ? length : 0;
  }
}

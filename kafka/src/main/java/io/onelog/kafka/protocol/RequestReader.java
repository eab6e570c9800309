package io.onelog.kafka.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Feeds one frame to the codec and limits the number of fields in it.
 *
 * <p>The codec checks every claimed length against the bytes that remain, but a three-byte array
 * element still becomes an object of about 100 bytes. Every element holds an integer, a string, a
 * byte array or a UUID, so counting those reads bounds the memory of a request. Strings count more,
 * because the codec keeps named elements in hash tables that take quadratic time for equal names.
 */
final class RequestReader extends ByteBufferAccessor {
  private static final int FIELDS_PER_STRING = 10;

  private static final int BYTES_PER_FIELD = 50;
  private static final int FIELDS_PER_WORK_UNIT = 8;

  private final int maxFieldCount;
  private int fieldCount;

  RequestReader(ByteBuffer frame, int maxFieldCount) {
    super(frame);
    this.maxFieldCount = maxFieldCount;
  }

  /** Estimates the memory of the objects decoded so far, without the contents of their arrays. */
  int estimateObjectBytes() {
    return fieldCount * BYTES_PER_FIELD;
  }

  /** Estimates the work of decoding the fields so far and of handling their request. */
  int estimateWorkUnits() {
    return fieldCount / FIELDS_PER_WORK_UNIT;
  }

  @Override
  public int readInt() {
    countFields(1);
    return super.readInt();
  }

  @Override
  public byte[] readArray(int size) {
    countFields(1);
    return super.readArray(size);
  }

  @Override
  public Uuid readUuid() {
    countFields(1);
    return super.readUuid();
  }

  /** Refuses invalid UTF-8, which would not survive being echoed in a response. */
  @Override
  public String readString(int length) {
    countFields(FIELDS_PER_STRING);
    try {
      return UTF_8.newDecoder().decode(readByteBuffer(length)).toString();
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("a string is not valid UTF-8", e);
    }
  }

  private void countFields(int count) {
    fieldCount += count;
    if (fieldCount > maxFieldCount) {
      throw new IllegalArgumentException("the request exceeds maxRequestFields=" + maxFieldCount);
    }
  }
}

package io.onelog.kafka.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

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

  private static final char REPLACEMENT_CHARACTER = 0xFFFD;
  private static final int BYTES_PER_FIELD = 50;
  private static final int FIELDS_PER_WORK_UNIT = 8;

  private final ByteBuffer frame;
  private final int maxFieldCount;
  private int fieldCount;
  private int uncheckedKeyAllowance;
  private @Nullable Runnable keyCheck;

  RequestReader(ByteBuffer frame, int maxFieldCount) {
    super(frame);
    this.frame = frame;
    this.maxFieldCount = maxFieldCount;
  }

  /** Decodes the rest of the frame. The {@link RepeatedKeyCheck} runs once it could fail. */
  ApiMessage readBody(ApiKeys api, short version) {
    ByteBuffer bytes = frame.duplicate();
    uncheckedKeyAllowance = RepeatedKeyCheck.getMaxUncheckedKeyCount(api);
    keyCheck = () -> RepeatedKeyCheck.checkRequest(api, version, bytes, maxFieldCount);
    ApiMessage body = api.messageType.newRequest();
    body.read(this, version);
    return body;
  }

  /** The codec allocates an array of any claimed length up to this result. */
  @Override
  public int remaining() {
    return Math.min(super.remaining(), maxFieldCount - fieldCount);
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
    countKey();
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
    countKey();
    return super.readUuid();
  }

  /** Refuses invalid UTF-8, which would not survive being echoed in a response. */
  @Override
  public String readString(int length) {
    countFields(FIELDS_PER_STRING);
    countKey();
    byte[] bytes = super.readArray(length);
    String text = new String(bytes, UTF_8);
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0 && !Arrays.equals(text.getBytes(UTF_8), bytes)) {
      throw new IllegalArgumentException("a string is not valid UTF-8");
    }
    return text;
  }

  private void countKey() {
    if (keyCheck != null && uncheckedKeyAllowance-- == 0) {
      keyCheck.run();
    }
  }

  private void countFields(int count) {
    fieldCount += count;
    if (fieldCount > maxFieldCount) {
      throw new IllegalArgumentException("the request exceeds maxRequestFields=" + maxFieldCount);
    }
  }
}

package io.onelog.kafka.protocol;

import java.nio.ByteBuffer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Feeds one frame to the codec and limits the number of fields in it.
 *
 * <p>The codec checks every claimed length against the bytes that remain, but a three-byte array
 * element still becomes an object of about 100 bytes. Every element holds an integer, a string, a
 * byte array or a UUID, so counting those reads bounds the memory and work of a request.
 */
final class RequestReader extends ByteBufferAccessor {
  private int remainingFieldCount;

  RequestReader(ByteBuffer frame, int maxFieldCount) {
    super(frame);
    this.remainingFieldCount = maxFieldCount;
  }

  @Override
  public int readInt() {
    countField();
    return super.readInt();
  }

  @Override
  public byte[] readArray(int size) {
    countField();
    return super.readArray(size);
  }

  @Override
  public Uuid readUuid() {
    countField();
    return super.readUuid();
  }

  private void countField() {
    if (--remainingFieldCount < 0) {
      throw new IllegalArgumentException("the request has more than maxRequestFields fields");
    }
  }
}

package io.onelog.stream.protocol;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.record.Slice;

/**
 * A reusable view of one operation on a shard, and its encoder. Unused fields are 0.
 *
 * <pre>
 * int8 type, unsigned varints: sessionId, connectionEpoch, packetId
 * publishes only: int64 timestamp, int32 bodyLength, Kafka record body (key, value, headers)
 * </pre>
 *
 * <p>The body is already in its stored form, so the leader copies it without parsing it.
 */
public final class Operation {
  private final Slice body = new Slice();
  private OperationType type = OperationType.PUBLISH;
  private long sessionId;
  private long connectionEpoch;
  private int packetId;
  private long timestamp;

  /** Writes the fields that all types have. A publish continues with {@link #startBody}. */
  public static void writeHeader(
      WireWriter output, OperationType type, long sessionId, long connectionEpoch, int packetId) {
    output
        .writeByte(type.getCode())
        .writeUnsignedVarint(sessionId)
        .writeUnsignedVarint(connectionEpoch)
        .writeUnsignedVarint(packetId);
  }

  /** Returns the index at which the caller appends the body before {@link #finishBody}. */
  public static int startBody(WireWriter output, long timestamp) {
    return output.writeLong(timestamp).writeInt(0).getSize();
  }

  /** Records and returns the length of the body that starts at {@code bodyStart}. */
  public static int finishBody(WireWriter output, int bodyStart) {
    int bodyLength = output.getSize() - bodyStart;
    output.reserve(0).putInt(bodyStart - Integer.BYTES, bodyLength);
    return bodyLength;
  }

  /** Views the next operation of {@code input} and advances past it. */
  public void read(WireReader input) {
    type = OperationType.fromCode(input.readByte());
    sessionId = input.readUnsignedVarint();
    connectionEpoch = input.readUnsignedVarint();
    packetId = (int) input.readUnsignedVarint();
    if (type.isPublish()) {
      timestamp = input.readLong();
      int bodyLength = input.readInt();
      body.wrap(input.getBuffer(), input.skip(bodyLength), bodyLength);
    }
  }

  public OperationType getType() {
    return type;
  }

  public long getSessionId() {
    return sessionId;
  }

  public long getConnectionEpoch() {
    return connectionEpoch;
  }

  /** Returns the QoS 2 packet id, or 0 for a publish that holds none. */
  public int getPacketId() {
    return packetId;
  }

  public long getTimestamp() {
    return timestamp;
  }

  public Slice getBody() {
    return body;
  }
}

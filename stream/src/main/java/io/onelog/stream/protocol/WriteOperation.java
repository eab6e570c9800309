package io.onelog.stream.protocol;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.record.Slice;

/**
 * A reusable view of one operation on a shard, and its encoder. Unused fields are 0.
 *
 * <pre>
 * int8 type, unsigned varints: sessionId, connectionEpoch, packetId
 * publishes only: int64 clientKey, unsigned varint (ownershipEpoch - connectionEpoch),
 *                 int64 timestamp, int32 bodyLength, Kafka record body (key, value, headers)
 * </pre>
 *
 * <p>The body is already in its stored form, so the leader copies it without parsing it.
 */
public final class WriteOperation {
  private final Slice body = new Slice();
  private WriteOperationType type = WriteOperationType.PUBLISH;
  private long sessionId;
  private long connectionEpoch;
  private int packetId;
  private long clientKey;
  private long ownershipEpoch;
  private long timestamp;

  /** Writes the fields that all types have. A publish continues with {@link #writeSender}. */
  public static void writeHeader(
      WireWriter output,
      WriteOperationType type,
      long sessionId,
      long connectionEpoch,
      int packetId) {
    output
        .writeByte(type.getCode())
        .writeUnsignedVarint(sessionId)
        .writeUnsignedVarint(connectionEpoch)
        .writeUnsignedVarint(packetId);
  }

  /** Writes the sender of {@code publication}. The publish continues with {@link #startBody}. */
  public static void writeSender(WireWriter output, Publication publication, long connectionEpoch) {
    output
        .writeLong(publication.getClientKey())
        .writeUnsignedVarint(Math.max(0, publication.getOwnershipEpoch() - connectionEpoch));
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
    type = WriteOperationType.fromCode(input.readByte());
    sessionId = input.readUnsignedVarint();
    connectionEpoch = input.readUnsignedVarint();
    packetId = (int) input.readUnsignedVarint();
    if (type.isPublish()) {
      clientKey = input.readLong();
      ownershipEpoch = connectionEpoch + input.readUnsignedVarint();
      timestamp = input.readLong();
      int bodyLength = input.readInt();
      body.wrap(input.getBuffer(), input.skip(bodyLength), bodyLength);
    }
  }

  public WriteOperationType getType() {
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

  public long getClientKey() {
    return clientKey;
  }

  /** Returns the value of {@link Publication#setSender}, but at least the connection epoch. */
  public long getOwnershipEpoch() {
    return ownershipEpoch;
  }

  public long getTimestamp() {
    return timestamp;
  }

  public Slice getBody() {
    return body;
  }
}

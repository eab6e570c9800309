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
 * publishes and probes with a packetId: int64 fingerprint, int8 DUP flag
 * publishes only: int64 clientKey, int64 keySuffix, unsigned varint (ownershipEpoch - connectionEpoch),
 *                 int64 monotonicMillis, int32 bodyLength, Kafka record body (key, value, headers)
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
  private long fingerprint;
  private boolean isResent;
  private long clientKey;
  private long keySuffix;
  private long ownershipEpoch;
  private long monotonicMillis;

  /** Writes the fields that all types have. */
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

  /** Follows the header of a publish or a probe. A publish continues with {@link #writeSender}. */
  public static void writeIdentity(WireWriter output, Publication publication, int packetId) {
    if (packetId != 0) {
      output.writeLong(publication.computeFingerprint()).writeByte(publication.isResent() ? 1 : 0);
    }
  }

  /** Writes the sender of {@code publication}. The publish continues with {@link #startBody}. */
  public static void writeSender(WireWriter output, Publication publication, long connectionEpoch) {
    output
        .writeLong(publication.getClientKey())
        .writeLong(publication.getKeySuffix())
        .writeUnsignedVarint(Math.max(0, publication.getOwnershipEpoch() - connectionEpoch));
  }

  /** Returns the index at which the caller appends the body before {@link #finishBody}. */
  public static int startBody(WireWriter output, long monotonicMillis) {
    return output.writeLong(monotonicMillis).writeInt(0).getSize();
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
    if (packetId != 0 && (type.isPublish() || type == WriteOperationType.PROBE)) {
      fingerprint = input.readLong();
      isResent = input.readByte() != 0;
    }
    if (type.hasRecord()) {
      clientKey = input.readLong();
      keySuffix = input.readLong();
      ownershipEpoch = connectionEpoch + input.readUnsignedVarint();
      monotonicMillis = input.readLong();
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

  /** Requires a publish or a probe with a packet id. */
  public long getFingerprint() {
    return fingerprint;
  }

  /** Returns the DUP flag. Requires a publish or a probe with a packet id. */
  public boolean isResent() {
    return isResent;
  }

  public long getClientKey() {
    return clientKey;
  }

  public long getKeySuffix() {
    return keySuffix;
  }

  /** Returns the value of {@link Publication#setSender}, but at least the connection epoch. */
  public long getOwnershipEpoch() {
    return ownershipEpoch;
  }

  public long getMonotonicMillis() {
    return monotonicMillis;
  }

  public Slice getBody() {
    return body;
  }

  /** Returns the key of the record, which the operation must have. */
  public Slice readRecordKey() {
    return body.readFirstField();
  }
}

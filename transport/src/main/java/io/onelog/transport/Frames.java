package io.onelog.transport;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.HostPort;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.TypeId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The node-to-node frame format.
 *
 * <pre>
 * int32  length of what follows
 * uint16 type: a message's TypeId, or one of the control types below
 * int16  the instance of the sending endpoint
 * int16  the instance of the receiving endpoint
 * uint8  the cluster version of the record; absent in a control frame
 * bytes  the record, encoded by RecordCodec
 * </pre>
 *
 * <p>The dialing side starts with {@link Hello}, which may be answered by {@link Refusal}. Each
 * side sends {@link Select} before its first message on a connection.
 */
final class Frames {
  /** "OLG" and 5. Builds without cluster versions have a lower last byte. */
  static final int MAGIC = 0x4F4C4705;

  static final int MAX_HELLO_BYTES = 1024;

  private static final int TYPE_OFFSET = 4;
  private static final int SOURCE_OFFSET = 6;
  private static final int TARGET_OFFSET = 8;
  private static final int BODY_OFFSET = 10;
  private static final int MIN_LENGTH = BODY_OFFSET - Integer.BYTES;

  /** A frame that the connection itself handles. Every build decodes it. */
  sealed interface ControlFrame extends Message {}

  /** Identifies the dialer, and names the node that it expects at {@code targetAddress}. */
  @TypeId(1)
  record Hello(
      int magic,
      int sourceNodeId,
      int targetNodeId,
      Lane lane,
      @Nullable HostPort sourceAddress,
      NodeProfile profile,
      @Nullable HostPort targetAddress)
      implements ControlFrame {}

  /** Precedes the closing of a connection whose {@link Hello} is incompatible with the sender. */
  @TypeId(1350)
  record Refusal(NodeProfile profile) implements ControlFrame {}

  /**
   * Says that the sender's messages now use this connection. {@code generation} rises with each
   * change within one {@code bootId}, so the receiver can drop what an older connection still
   * holds.
   */
  @TypeId(2)
  record Select(long bootId, long generation) implements ControlFrame {
    /** Identifies the sender's frames on this connection, among all that it ever sends its peer. */
    long computeStreamId() {
      return bootId + generation;
    }
  }

  @TypeId(3)
  record Ping() implements ControlFrame {}

  private record MessageType(int typeId, boolean hasVersion, RecordCodec<Object> codec) {}

  private static final ClassValue<MessageType> TYPES =
      new ClassValue<>() {
        @Override
        @SuppressWarnings("unchecked") // The codec is only given instances of its own class.
        protected MessageType computeValue(Class<?> type) {
          return new MessageType(
              RecordCodec.getTypeId(type),
              !ControlFrame.class.isAssignableFrom(type),
              RecordCodec.of((Class<Object>) type));
        }
      };

  private Frames() {}

  /** Writes {@code message} in the cluster version of {@code writer}. */
  static void writeFrame(
      WireWriter writer, int sourceInstance, int targetInstance, Message message) {
    MessageType type = TYPES.get(message.getClass());
    int start = writer.getSize();
    writer.writeInt(0).writeShort(type.typeId());
    writer.writeShort(sourceInstance).writeShort(targetInstance);
    if (type.hasVersion()) {
      writer.writeByte(writer.getClusterVersion().getNumber());
    }
    type.codec().write(writer, message);
    int length = writer.getSize() - start - Integer.BYTES;
    checkInvariant(
        length <= Messenger.MAX_MESSAGE_BYTES,
        "length=%d of typeId=%d exceeds the message limit",
        length,
        type.typeId());
    writer.reserve(0).putInt(start, length);
  }

  /** Consumes one frame and returns a view of it, or returns null if it is incomplete. */
  static @Nullable ByteBuffer readFrame(ByteBuffer data, int maxLength) {
    if (data.remaining() < Integer.BYTES) {
      return null;
    }
    int start = data.position();
    int length = data.getInt(start);
    if (length < MIN_LENGTH || length > maxLength) {
      throw new DecodeException(
          "frame length=" + length + " is outside " + MIN_LENGTH + ".." + maxLength);
    }
    if (data.remaining() - Integer.BYTES < length) {
      return null;
    }
    return data.position(start + Integer.BYTES + length).slice(start, Integer.BYTES + length);
  }

  /** Returns whether {@code bytes} holds exactly one frame, from index 0. */
  static boolean isWholeFrame(ByteBuffer bytes) {
    return bytes.limit() >= BODY_OFFSET && bytes.getInt(0) == bytes.limit() - Integer.BYTES;
  }

  static ByteBuffer copyFrame(ByteBuffer frame) {
    return ByteBuffer.allocate(frame.remaining())
        .put(0, frame, frame.position(), frame.remaining());
  }

  static int getTypeId(ByteBuffer frame) {
    return Short.toUnsignedInt(frame.getShort(TYPE_OFFSET));
  }

  static int getSourceInstance(ByteBuffer frame) {
    return frame.getShort(SOURCE_OFFSET);
  }

  static int getTargetInstance(ByteBuffer frame) {
    return frame.getShort(TARGET_OFFSET);
  }

  static WireReader openBody(ByteBuffer frame) {
    return new WireReader(frame.position(BODY_OFFSET));
  }

  /** Returns the record of a frame that is no control frame. */
  static WireReader openMessage(ByteBuffer frame, VersionGate gate) {
    WireReader body = openBody(frame);
    return body.setClusterVersion(gate.acceptVersion(Byte.toUnsignedInt(body.readByte())));
  }
}

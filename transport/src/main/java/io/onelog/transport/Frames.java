package io.onelog.transport;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.HostPort;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.TypeId;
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
 * bytes  the record, encoded by RecordCodec
 * </pre>
 *
 * <p>The dialing side starts with {@link Hello}. Each side sends {@link Select} before its first
 * message on a connection.
 */
final class Frames {
  /** "OLG" and the format version. */
  static final int MAGIC = 0x4F4C4702;

  static final int MAX_HELLO_BYTES = 1024;

  /** Identifies the dialer, and names the node that it expects to reach. */
  @TypeId(1)
  record Hello(
      int magic, Endpoint source, int targetNodeId, Lane lane, @Nullable HostPort sourceAddress)
      implements Message {}

  /**
   * Says that the sender's messages now use this connection. {@code generation} rises with each
   * change within one {@code bootId}, so the receiver can drop what an older connection still
   * holds.
   */
  @TypeId(2)
  record Select(long bootId, long generation) implements Message {}

  @TypeId(3)
  record Ping() implements Message {}

  private record MessageType(int typeId, RecordCodec<Object> codec) {}

  private static final ClassValue<MessageType> TYPES =
      new ClassValue<>() {
        @Override
        @SuppressWarnings("unchecked") // The codec is only given instances of its own class.
        protected MessageType computeValue(Class<?> type) {
          return new MessageType(RecordCodec.getTypeId(type), RecordCodec.of((Class<Object>) type));
        }
      };

  private Frames() {}

  static void writeFrame(WireWriter writer, Message message) {
    MessageType type = TYPES.get(message.getClass());
    int start = writer.getSize();
    type.codec().write(writer.writeInt(0).writeShort(type.typeId()), message);
    int length = writer.getSize() - start - Integer.BYTES;
    checkInvariant(
        length <= Messenger.MAX_MESSAGE_BYTES,
        "length=%d of typeId=%d exceeds the message limit",
        length,
        type.typeId());
    writer.reserve(0).putInt(start, length);
  }

  /** Consumes one frame and returns its type and body, or returns null if it is incomplete. */
  static @Nullable WireReader readFrame(ByteBuffer data, int maxLength) {
    if (data.remaining() < Integer.BYTES) {
      return null;
    }
    int length = data.getInt(data.position());
    if (length < Short.BYTES || length > maxLength) {
      throw new DecodeException("frame length=" + length + " is outside 2.." + maxLength);
    }
    if (data.remaining() - Integer.BYTES < length) {
      return null;
    }
    WireReader reader = new WireReader(data);
    reader.skip(Integer.BYTES);
    return new WireReader(reader.readSlice(length));
  }
}

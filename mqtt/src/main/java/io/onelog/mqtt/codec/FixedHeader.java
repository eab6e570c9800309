package io.onelog.mqtt.codec;

import java.nio.ByteBuffer;

/**
 * Finds packet boundaries in a byte stream.
 *
 * <pre>
 * +--------------+---------------+--------------------------------+------------------------+
 * | type: 4 bits | flags: 4 bits | remaining length: 1 to 4 bytes | remaining length bytes |
 * +--------------+---------------+--------------------------------+------------------------+
 * </pre>
 *
 * <p>The remaining length has 7 value bits per byte, least significant first; the high bit says
 * that another byte follows.
 */
public final class FixedHeader {
  /** The result of {@link #measurePacket} while the packet has not arrived in full. */
  public static final int INCOMPLETE = -1;

  /** The largest value of a variable byte integer. */
  public static final int MAX_VARINT = (1 << 28) - 1;

  public static final int MAX_VARINT_BYTES = 4;

  private FixedHeader() {}

  /**
   * Returns the total size of the packet at the position of {@code buffer}, or {@link #INCOMPLETE}.
   * An invalid type or a size above {@code maxPacketBytes} is rejected from the header alone, so
   * the body of such a packet is never buffered.
   *
   * @param checksFlags false for MQTT 3.1, which sets DUP on a resent PUBREL, SUBSCRIBE or
   *     UNSUBSCRIBE
   */
  public static int measurePacket(ByteBuffer buffer, int maxPacketBytes, boolean checksFlags) {
    int packetBytes = readPacketBytes(buffer, maxPacketBytes, checksFlags);
    return packetBytes <= buffer.remaining() ? packetBytes : INCOMPLETE;
  }

  /** As {@link #measurePacket}, but only the header must have arrived. */
  public static int readPacketBytes(ByteBuffer buffer, int maxPacketBytes, boolean checksFlags) {
    int start = buffer.position();
    int availableBytes = buffer.remaining();
    if (availableBytes == 0) {
      return INCOMPLETE;
    }
    PacketType type = getType(buffer);
    if (checksFlags) {
      type.checkFlags(buffer.get(start) & 0xFF);
    }
    int remainingLength = 0;
    for (int i = 1; i <= MAX_VARINT_BYTES; i++) {
      if (i == availableBytes) {
        return INCOMPLETE;
      }
      int lengthByte = buffer.get(start + i);
      remainingLength |= (lengthByte & 0x7F) << (7 * (i - 1));
      if (lengthByte >= 0) {
        int packetBytes = 1 + i + remainingLength;
        if (packetBytes > maxPacketBytes) {
          throw new ProtocolViolationException(
              ReasonCode.PACKET_TOO_LARGE,
              type + " of " + packetBytes + " bytes exceeds maxPacketBytes=" + maxPacketBytes);
        }
        return packetBytes;
      }
    }
    throw ProtocolViolationException.createMalformed("remaining length exceeds 4 bytes");
  }

  /** Returns the type of the packet at the position of {@code buffer}, which must not be empty. */
  public static PacketType getType(ByteBuffer buffer) {
    return PacketType.fromHeaderByte(buffer.get(buffer.position()) & 0xFF);
  }

  /** Returns the unvalidated QoS of the PUBLISH at the position of {@code buffer}. */
  public static int getPublishQos(ByteBuffer buffer) {
    return (buffer.get(buffer.position()) >>> PublishDecoder.QOS_SHIFT) & 0x03;
  }

  /** Returns the number of bytes in the shortest encoding of a variable byte integer. */
  static int measureVarint(int value) {
    return value < 1 << 7 ? 1 : value < 1 << 14 ? 2 : value < 1 << 21 ? 3 : 4;
  }
}

package io.onelog.systemtests.fault.load;

import io.onelog.systemtests.fault.history.MessageId;
import io.onelog.systemtests.fault.history.MessageId.Series;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** An MQTT 3.1.1 or 5 packet, parsed only as far as the history needs. */
record MqttPacket(byte[] bytes, int bodyIndex) {
  /** Packet types, by their number. */
  enum Type {
    RESERVED,
    CONNECT,
    CONNACK,
    PUBLISH,
    PUBACK,
    PUBREC,
    PUBREL,
    PUBCOMP,
    SUBSCRIBE,
    SUBACK,
    UNSUBSCRIBE,
    UNSUBACK,
    PINGREQ,
    PINGRESP,
    DISCONNECT,
    AUTH
  }

  static MqttPacket readFrom(DataInputStream input) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(input.readUnsignedByte());
    int length = readVariableInteger(input, bytes);
    int bodyIndex = bytes.size();
    byte[] body = new byte[length];
    input.readFully(body);
    bytes.write(body);
    return new MqttPacket(bytes.toByteArray(), bodyIndex);
  }

  /** Encodes a 3.1.1 CONNECT for a clean session. Its ASCII strings must fit into 127 bytes. */
  static byte[] encodeConnect(String clientId, String password) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeShort(Type.CONNECT.ordinal() << 12);
    output.writeUTF("MQTT");
    // The protocol level; the flags for a user name, a password and a clean session; no keep-alive.
    output.write(new byte[] {4, (byte) 0xC2, 0, 0});
    for (String field : List.of(clientId, clientId, password)) {
      output.writeUTF(field);
    }
    byte[] packet = bytes.toByteArray();
    packet[1] = (byte) (packet.length - 2);
    return packet;
  }

  private static int readVariableInteger(InputStream input, OutputStream copy) throws IOException {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      int digit = input.read();
      if (digit < 0) {
        throw new EOFException();
      }
      copy.write(digit);
      value |= (digit & 0x7F) << shift;
      if (digit < 0x80) {
        return value;
      }
    }
  }

  Type getType() {
    return Type.values()[(bytes[0] & 0xFF) >> 4];
  }

  int getQos() {
    return (bytes[0] >> 1) & 3;
  }

  /** Returns 0, the value of an omitted reason code, beyond the end of the packet. */
  int getBodyByte(int index) {
    return bodyIndex + index < bytes.length ? bytes[bodyIndex + index] & 0xFF : 0;
  }

  /** Returns 0 for a packet without an id. */
  int getPacketId() {
    return switch (getType()) {
      case PUBLISH -> getQos() == 0 ? 0 : getBodyShort(2 + getBodyShort(0));
      case PUBACK, PUBREC, PUBREL, PUBCOMP, SUBSCRIBE, SUBACK -> getBodyShort(0);
      default -> 0;
    };
  }

  /** Returns the topic of a PUBLISH, which is empty if a topic alias stands for it. */
  String getTopic() {
    return new String(bytes, bodyIndex + 2, getBodyShort(0), StandardCharsets.UTF_8);
  }

  /** Decodes the payload of a PUBLISH that has a packet id. */
  MessageId decodeMessage(Series series, boolean hasProperties) throws IOException {
    InputStream rest = new ByteArrayInputStream(bytes);
    rest.skipNBytes(bodyIndex + 2 + getBodyShort(0) + 2);
    if (hasProperties) {
      rest.skipNBytes(readVariableInteger(rest, OutputStream.nullOutputStream()));
    }
    return MessageId.decode(series, rest.readAllBytes());
  }

  private int getBodyShort(int index) {
    return getBodyByte(index) << 8 | getBodyByte(index + 1);
  }
}

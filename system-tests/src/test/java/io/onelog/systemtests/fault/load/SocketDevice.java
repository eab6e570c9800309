package io.onelog.systemtests.fault.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.codec.WireWriter;
import io.onelog.systemtests.fault.load.MqttPacket.Type;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;

/** A blocking MQTT 5 client whose caller decides when each packet is sent and what is awaited. */
public final class SocketDevice implements AutoCloseable {
  private static final int SESSION_EXPIRY_PROPERTY = 0x11;

  private final Socket socket;
  private int closeReasonCode;

  public SocketDevice(Socket socket) {
    this.socket = socket;
  }

  /**
   * A clean session ends with its connection, and any other after an hour. {@code password} and
   * {@code will}, a topic and a payload, may be absent.
   */
  public static byte[] encodeConnect(
      String clientId, boolean isClean, String password, String... will) {
    int flags = (isClean ? 0x02 : 0) | (will.length > 0 ? 0x04 : 0) | (password == null ? 0 : 0xC0);
    WireWriter body = writeStrings(new WireWriter(), "MQTT").writeByte(5).writeByte(flags);
    body.writeShort(0).writeByte(5).writeByte(SESSION_EXPIRY_PROPERTY).writeInt(isClean ? 0 : 3600);
    writeStrings(body, clientId);
    if (will.length > 0) {
      writeStrings(body.writeByte(0), will);
    }
    if (password != null) {
      writeStrings(body, clientId, password);
    }
    return encodePacket(Type.CONNECT, 0, body);
  }

  public static byte[] encodePublish(String topic, int qos, boolean isRetained, String payload) {
    WireWriter body = writeStrings(new WireWriter(), topic);
    if (qos > 0) {
      body.writeShort(1);
    }
    return encodePacket(
        Type.PUBLISH,
        qos << 1 | (isRetained ? 1 : 0),
        body.writeByte(0).writeRaw(payload.getBytes(UTF_8)));
  }

  public static byte[] encodeDisconnect() {
    return encodePacket(Type.DISCONNECT, 0, new WireWriter());
  }

  /** Sends {@code packets} in one write. */
  public SocketDevice sendPackets(byte[]... packets) throws IOException {
    WireWriter bytes = new WireWriter();
    for (byte[] packet : packets) {
      bytes.writeRaw(packet);
    }
    socket.getOutputStream().write(bytes.toByteArray());
    return this;
  }

  /** Sends {@code connectPacket} and waits for a successful CONNACK. */
  public SocketDevice startSession(byte[] connectPacket) throws IOException {
    sendPackets(connectPacket).readPacket(Type.CONNACK);
    return this;
  }

  /** Publishes at QoS 1 and waits for PUBACK. */
  public SocketDevice publishMessage(String topic, boolean isRetained, String payload)
      throws IOException {
    sendPackets(encodePublish(topic, 1, isRetained, payload)).readPacket(Type.PUBACK);
    return this;
  }

  /** Subscribes at QoS 0 and waits for SUBACK. */
  public SocketDevice addSubscription(String filter) throws IOException {
    WireWriter body = writeStrings(new WireWriter().writeShort(2).writeByte(0), filter);
    sendPackets(encodePacket(Type.SUBSCRIBE, 2, body.writeByte(0))).readPacket(Type.SUBACK);
    return this;
  }

  /** Waits for a QoS 0 PUBLISH without properties. */
  public String readPayload() throws IOException {
    MqttPacket packet = readPacket(Type.PUBLISH);
    int start = packet.bodyIndex() + Short.BYTES + packet.getTopic().length() + 1;
    return new String(packet.bytes(), start, packet.bytes().length - start, UTF_8);
  }

  /** Returns the reason code with which the server refused or ended the connection, or 0. */
  int getCloseReasonCode() {
    return closeReasonCode;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private MqttPacket readPacket(Type expectedType) throws IOException {
    MqttPacket packet = MqttPacket.readFrom(new DataInputStream(socket.getInputStream()));
    if (packet.getType() == Type.CONNACK || packet.getType() == Type.DISCONNECT) {
      closeReasonCode = packet.getBodyByte(packet.getType() == Type.CONNACK ? 1 : 0);
    }
    if (packet.getType() != expectedType || closeReasonCode != 0) {
      throw new IOException(
          "expected %s, got %s with reasonCode=0x%X"
              .formatted(expectedType, packet.getType(), closeReasonCode));
    }
    return packet;
  }

  private static WireWriter writeStrings(WireWriter body, String... strings) {
    for (String string : strings) {
      byte[] bytes = string.getBytes(UTF_8);
      body.writeShort(bytes.length).writeRaw(bytes);
    }
    return body;
  }

  private static byte[] encodePacket(Type type, int flags, WireWriter body) {
    return new WireWriter()
        .writeByte(type.ordinal() << 4 | flags)
        .writeBytes(body.getView())
        .toByteArray();
  }
}

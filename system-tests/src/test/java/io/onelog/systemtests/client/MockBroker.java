package io.onelog.systemtests.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.codec.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.FutureTask;

/** The server's side of one MQTT connection at a time, for tests of a stock client alone. */
final class MockBroker implements AutoCloseable {
  static final int PUBLISH_QOS_2 = 0x34;
  static final int DUP_FLAG = 0x08;
  static final int PUBREC = 0x50;
  static final int PUBCOMP = 0x70;

  /** The Maximum Packet Size in CONNACK, which limits only what the client sends. */
  static final int MAX_PACKET_BYTES = 100_000;

  private static final int CONNECT = 0x10;
  private static final int CONNACK = 0x20;
  private static final int PUBREL = 0x62;
  private static final int SUBSCRIBE = 0x82;
  private static final int MAXIMUM_PACKET_SIZE_PROPERTY = 0x27;
  private static final int PROTOCOL_LEVEL_INDEX = 6;

  private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private Socket socket;
  private boolean isVersion5;

  MockBroker() throws IOException {
    server.setSoTimeout((int) Device.TIMEOUT_MILLIS);
  }

  HostPort getAddress() {
    return new HostPort(server.getInetAddress().getHostAddress(), server.getLocalPort());
  }

  void connectDevice(Device device, boolean hasSession) throws Exception {
    var connectTask = new FutureTask<>(() -> device.connect(getAddress()));
    Thread.startVirtualThread(connectTask);
    acceptConnect(hasSession);
    assertThat(connectTask.get()).isEqualTo(hasSession);
  }

  void acceptConnect(boolean hasSession) throws IOException {
    socket = server.accept();
    socket.setSoTimeout((int) Device.TIMEOUT_MILLIS);
    isVersion5 = readPacket(CONNECT)[PROTOCOL_LEVEL_INDEX] == 5;
    WireWriter properties =
        new WireWriter().writeByte(MAXIMUM_PACKET_SIZE_PROPERTY).writeInt(MAX_PACKET_BYTES);
    sendPacket(
        CONNACK,
        writeProperties(new WireWriter().writeByte(hasSession ? 1 : 0).writeByte(0), properties));
  }

  /** Sends {@code packetId} as the payload too. */
  void sendPublish(int header, String topic, int packetId, WireWriter properties)
      throws IOException {
    byte[] topicBytes = topic.getBytes(UTF_8);
    WireWriter body =
        new WireWriter().writeShort(topicBytes.length).writeRaw(topicBytes).writeShort(packetId);
    sendPacket(
        header,
        writeProperties(body, properties).writeRaw(Integer.toString(packetId).getBytes(UTF_8)));
  }

  /** Sends a PUBLISH, and waits for its PUBREC. */
  void startExchange(int header, int packetId) throws IOException {
    sendPublish(header, "t", packetId, new WireWriter());
    assertThat(readPacket(PUBREC)).startsWith(0, packetId);
  }

  /** Sends a PUBREL, and waits for its PUBCOMP. */
  void finishExchange(int packetId) throws IOException {
    sendPacket(PUBREL, new WireWriter().writeShort(packetId));
    assertThat(readPacket(PUBCOMP)).startsWith(0, packetId);
  }

  void closeConnection() throws IOException {
    if (socket != null) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    closeConnection();
    server.close();
  }

  /** Returns the body of a packet whose remaining length is below 128. SUBSCRIBE is skipped. */
  private byte[] readPacket(int expectedHeader) throws IOException {
    InputStream input = socket.getInputStream();
    int header = input.read();
    assertThat(header).isIn(expectedHeader, SUBSCRIBE);
    byte[] body = input.readNBytes(input.read());
    return header == SUBSCRIBE ? readPacket(expectedHeader) : body;
  }

  private WireWriter writeProperties(WireWriter body, WireWriter properties) {
    return isVersion5 ? body.writeBytes(properties.getView()) : body;
  }

  private void sendPacket(int header, WireWriter body) throws IOException {
    socket
        .getOutputStream()
        .write(new WireWriter().writeByte(header).writeBytes(body.getView()).toByteArray());
  }
}

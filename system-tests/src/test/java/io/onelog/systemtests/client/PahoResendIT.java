package io.onelog.systemtests.client;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Uses a mock broker, because the bug is in the client. */
class PahoResendIT {
  private static final int CONNECT = 0x10;
  private static final int PUBREC = 0x50;
  private static final int PUBLISH_QOS_2 = 0x34;
  private static final int DUP_FLAG = 0x08;

  @Test
  void shouldDeliverResentQos2MessageOnce() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      server.setSoTimeout((int) Device.TIMEOUT_MILLIS);
      Device device = MqttLibrary.PAHO_5.createDevice();
      try (Socket socket = acceptDevice(server, device, false)) {
        sendPublish(socket, PUBLISH_QOS_2, 1);
        assertThat(device.takePayloads(1)).containsExactly("1");
      }
      device.awaitConnectionLoss();

      try (Socket socket = acceptDevice(server, device, true)) {
        sendPublish(socket, PUBLISH_QOS_2 | DUP_FLAG, 1);
        sendPublish(socket, PUBLISH_QOS_2, 2);

        List<String> payloads = device.takePayloads(1);
        expectFailure(
            "paho-delivers-qos2-resend-twice", () -> assertThat(payloads).containsExactly("2"));
      }
      device.awaitConnectionLoss();
    }
  }

  private static Socket acceptDevice(ServerSocket server, Device device, boolean hasSession)
      throws Exception {
    var address = new HostPort(server.getInetAddress().getHostAddress(), server.getLocalPort());
    var connectTask = new FutureTask<>(() -> device.connect(address));
    Thread.startVirtualThread(connectTask);
    Socket socket = server.accept();
    socket.setSoTimeout((int) Device.TIMEOUT_MILLIS);
    expectPacket(socket, CONNECT);
    socket.getOutputStream().write(new byte[] {0x20, 3, (byte) (hasSession ? 1 : 0), 0, 0});
    assertThat(connectTask.get()).isEqualTo(hasSession);
    return socket;
  }

  /** Sends the single digit {@code packetId} as the payload, and waits for PUBREC. */
  private static void sendPublish(Socket socket, int header, int packetId) throws IOException {
    byte[] packet = {(byte) header, 7, 0, 1, 't', 0, (byte) packetId, 0, (byte) ('0' + packetId)};
    socket.getOutputStream().write(packet);
    expectPacket(socket, PUBREC);
  }

  /** Reads a packet whose remaining length is below 128. */
  private static void expectPacket(Socket socket, int expectedHeader) throws IOException {
    InputStream input = socket.getInputStream();
    assertThat(input.read()).isEqualTo(expectedHeader);
    input.skipNBytes(input.read());
  }
}

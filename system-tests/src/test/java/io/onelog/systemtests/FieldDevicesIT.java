package io.onelog.systemtests;

import static io.onelog.systemtests.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import org.eclipse.paho.client.mqttv3.MqttClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Devices with an old protocol version, no keep-alive or a slow link. */
class FieldDevicesIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  /** The column {@code tr} of /proc/net/tcp while the keep-alive timer runs. */
  private static final String KEEP_ALIVE_TIMER = "02:";

  @Test
  void shouldServeMqtt31ClientsWithPersistentSession() throws Exception {
    String options = " -V mqttv31 -q 2 -p " + getPort();
    String subscribe = "mosquitto_sub -c -i old -t devices/old/commands" + options;
    Program.run(subscribe + " -E");
    Program.run("mosquitto_pub -i sender -t devices/old/commands -m start" + options);
    assertThat(Program.run(subscribe + " -C 1")).containsExactly("start");

    try (MqttClient client =
        new MqttClient("tcp://127.0.0.1:" + getPort(), "old-paho", new MemoryPersistence())) {
      MqttConnectOptions connectOptions = new MqttConnectOptions();
      connectOptions.setMqttVersion(MqttConnectOptions.MQTT_VERSION_3_1);
      client.connect(connectOptions);
      client.publish("devices/old-paho/readings", new byte[] {'7'}, 2, false);
      client.disconnect();
    }
    assertThat(new KafkaClients(CLUSTER).readValues("readings", "old-paho")).containsExactly("7");
  }

  @Test
  void shouldProbeOnlyConnectionWithoutKeepAlive() throws Exception {
    try (Socket unlimited = openConnection('u', 0);
        Socket limited = openConnection('l', 600)) {
      await().atMost(TIMEOUT).until(() -> readServerTimer(unlimited).startsWith(KEEP_ALIVE_TIMER));
      assertThat(readServerTimer(limited)).doesNotStartWith(KEEP_ALIVE_TIMER);
    }
  }

  @Test
  void shouldKeepSlowReaderUntilItStopsReading() throws Exception {
    try (Device dispatcher = MqttLibrary.PAHO_3.createDevice("dispatcher")) {
      dispatcher.connect(CLUSTER.getNode(0));
      try (Socket reader = openConnection('r', 4)) {
        // SUBSCRIBE to the topic "f".
        assertThat(exchangePackets(reader, "8206000100016600", 5)).isEqualTo("9003000100");
        dispatcher.publish("f", 1, "x".repeat(1 << 20));

        // 12 s are twice the keep-alive timeout.
        for (int count = 0; count < 60; count++) {
          assertThat(reader.getInputStream().readNBytes(4096)).hasSize(4096);
          Thread.sleep(Duration.ofMillis(200));
        }
        assertThat(fetchKeepAliveTimeoutCount()).isZero();

        await().atMost(TIMEOUT).until(() -> fetchKeepAliveTimeoutCount() == 1);
      }
    }
  }

  private static int getPort() {
    return CLUSTER.getNode(0).getMqttAddress().port();
  }

  private static double fetchKeepAliveTimeoutCount() throws Exception {
    return CLUSTER
        .getNode(0)
        .fetchMetric("onelog_mqtt_connections_closed_total", "keep_alive_timeout");
  }

  /** Connects with MQTT 3.1.1 and a small receive buffer. */
  private static Socket openConnection(char clientId, int keepAliveSeconds) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.connect(new InetSocketAddress(CLUSTER.getNode(0).getMqttAddress().host(), getPort()));
    String connect = "100d00044d5154540402%04x0001%02x".formatted(keepAliveSeconds, (int) clientId);
    assertThat(exchangePackets(socket, connect, 4)).isEqualTo("20020000");
    return socket;
  }

  private static String exchangePackets(Socket socket, String requestHex, int replyBytes)
      throws IOException {
    socket.getOutputStream().write(HexFormat.of().parseHex(requestHex));
    return HexFormat.of().formatHex(socket.getInputStream().readNBytes(replyBytes));
  }

  /** Returns the kernel's timer of the server's end of {@code client}. */
  private static String readServerTimer(Socket client) throws IOException {
    String sockets =
        Files.readString(Path.of("/proc/net/tcp")) + Files.readString(Path.of("/proc/net/tcp6"));
    return sockets
        .lines()
        .map(line -> line.strip().split(" +", -1))
        .filter(
            columns ->
                columns[1].endsWith(":%04X".formatted(client.getPort()))
                    && columns[2].endsWith(":%04X".formatted(client.getLocalPort())))
        .map(columns -> columns[5])
        .findFirst()
        .orElseThrow();
  }
}

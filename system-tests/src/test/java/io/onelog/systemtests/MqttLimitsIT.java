package io.onelog.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.atIndex;
import static org.awaitility.Awaitility.await;

import io.onelog.core.codec.WireWriter;
import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.client.RawClient;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Nodes with small heaps, and clients at and beyond the limits. Each test ends with a working
 * device.
 */
class MqttLimitsIT {
  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(
          1,
          Map.of(
              "JAVA_OPTS",
              "-Xmx160m -XX:MaxDirectMemorySize=1g",
              "ONELOG_TUNING_MQTT_CAPACITY_MAX_BUFFERED_BYTES",
              "32MiB"));

  private static final int CLIENT_COUNT = 250;
  private static final int MEBIBYTE = 1 << 20;

  private final ClusterNode gateway = CLUSTER.getNode(LocalCluster.STORAGE_NODE_COUNT);
  private final List<RawClient> clients = new ArrayList<>();
  private Device bystander;

  @BeforeEach
  void connectBystander() throws Exception {
    bystander = MqttLibrary.HIVEMQ_5.createDevice();
    bystander.connect(gateway);
    bystander.subscribe(bystander.getReadingsTopic(), 2);
  }

  @AfterEach
  void verifyBystander() throws Exception {
    try (Device device = bystander) {
      device.publish(device.getReadingsTopic(), 2, "unaffected");
      assertThat(device.takePayloads(1)).containsExactly("unaffected");
    } finally {
      for (RawClient client : clients) {
        client.close();
      }
    }
  }

  @Test
  void shouldNotKeepTheLastLargePublishOfEachShard() throws Exception {
    Program.run(
        "%s stream create wide --shards 360 --template wide/{key} --server %s"
            .formatted(System.getProperty("onelog.launcher"), CLUSTER.getNode(0).getHttpAddress()));
    String payload = "x".repeat(900_000);

    for (int index = 0; index < CLIENT_COUNT; index++) {
      bystander.publish("wide/" + index, 1, payload);
    }

    assertThat(CLUSTER.getNode(0).fetchMetric("onelog_cluster_nodes_dead")).isZero();
  }

  @Test
  void shouldBoundIncompletePacketsOfAllClients() throws Exception {
    double countBefore = countOverloadCloses();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      connectClient()
          .writeUnlessClosed(Arrays.copyOf(encodePacket(0x30, new byte[MEBIBYTE]), MEBIBYTE));
    }

    await().atMost(LocalCluster.TIMEOUT).until(() -> countOverloadCloses() > countBefore);
  }

  @Test
  void shouldBoundOutputToClientsThatNeverRead() throws Exception {
    double countBefore = countOverloadCloses();
    for (int index = 0; index < CLIENT_COUNT / 2; index++) {
      RawClient client = connectClient();
      client.writeHex("82 07 0001 00 0001 66 00");
      client.readShortPacket();
    }

    for (int count = 0; count < 12; count++) {
      bystander.publish("f", 1, "x".repeat(MEBIBYTE));
    }

    await().atMost(LocalCluster.TIMEOUT).until(() -> countOverloadCloses() > countBefore);
  }

  @Test
  void shouldRefusePacketAboveMaximumSizeFromItsHeader() throws Exception {
    RawClient client = connectClient();

    client.writeHex("30 ffffff7f");

    assertThat(client.readUntilClosed()).contains(0x95, atIndex(2));
  }

  @Test
  void shouldThrottleClientThatExceedsThePacketRate() throws Exception {
    RawClient client = connectClient();

    client.writeHex("c000".repeat(10_000));

    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> gateway.fetchMetric("onelog_mqtt_connections_throttled_total") > 0);
  }

  @Test
  void shouldRefuseTopicWithTooManyLevels() throws Exception {
    RawClient client = connectClient();

    client.writeHex("30 43 0040" + "2f".repeat(64) + "00");

    assertThat(client.readUntilClosed()).contains(0x90, atIndex(2));
  }

  @Test
  void shouldRefuseSubscriptionsBeyondLimit() throws Exception {
    RawClient client = connectClient();
    for (int index = 0; index <= 1024; index++) {
      client.writeHex(
          "82 0a 0001 00 0004 %s 01"
              .formatted(HexFormat.of().formatHex("%04d".formatted(index).getBytes(UTF_8))));

      assertThat(client.readShortPacket()).endsWith(index < 1024 ? 1 : 0x97);
    }
  }

  @Test
  void shouldRefusePacketWithTooManyFilters() throws Exception {
    RawClient client = connectClient();

    client.writeUnlessClosed(
        encodePacket(0x82, HexFormat.of().parseHex("000100" + "00016100".repeat(MEBIBYTE / 4))));

    assertThat(client.readUntilClosed()).contains(0x97, atIndex(2));
  }

  @Test
  void shouldDisconnectClientThatExceedsReceiveMaximum() throws Exception {
    RawClient client = connectClient();

    client.writeHex(
        IntStream.rangeClosed(1, 1025)
            .mapToObj("34 06 0001 61 %04x 00"::formatted)
            .collect(Collectors.joining()));

    assertThat(client.readUntilClosed()).asString(UTF_8).contains("receiveMaximum=1024");
  }

  private RawClient connectClient() throws IOException {
    RawClient client = new RawClient(gateway.getMqttAddress());
    clients.add(client);
    client.writeHex("10 0d 0004 4d515454 05 02 003c 00 0000");
    client.readShortPacket();
    return client;
  }

  private double countOverloadCloses() throws IOException, InterruptedException {
    return gateway.fetchMetric("onelog_mqtt_connections_closed_total", "buffer_overload");
  }

  private static byte[] encodePacket(int headerByte, byte[] body) {
    return new WireWriter().writeByte(headerByte).writeBytes(body).toByteArray();
  }
}

package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.atIndex;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.client.RawClient;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.HexFormat;
import org.eclipse.paho.client.mqttv3.internal.wire.MqttWireMessage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Invalid input closes its own connection and is counted. Another device stays connected. */
class InvalidInputIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);
  private static final String CONNECT_5 = "10 0d 0004 4d515454 05 02 003c 00 0000";

  private final ClusterNode node = CLUSTER.getNode(0);
  private Device bystander;

  @BeforeEach
  void connectBystander() throws Exception {
    bystander = MqttLibrary.PAHO_3.createDevice();
    bystander.connect(node);
  }

  @AfterEach
  void verifyBystander() throws Exception {
    try (Device device = bystander) {
      device.publish(device.getReadingsTopic(), 2, "unaffected");
      assertThat(new KafkaClients(CLUSTER).readValues("readings", device.getId()))
          .containsExactly("unaffected");
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "HTTP request,              474554202f20485454502f312e310d0a0d0a, ''",
    "CONNECT of 256 MiB,        10 ffffff7f,                          ''",
    "PUBLISH before CONNECT,    30 03 0001 61,                        ''",
    "unsupported version,       10 0c 0004 4d515454 06 02 0000 0000,  20020001"
  })
  void shouldRefuseInvalidFirstMqttPacket(String description, String input, String expectedReply)
      throws Exception {
    double countBefore = node.fetchMetric("onelog_mqtt_packets_invalid_total");
    try (RawClient client = new RawClient(node.getMqttAddress())) {
      client.writeHex(input);

      assertThat(client.readUntilClosed()).isEqualTo(HexFormat.of().parseHex(expectedReply));
    }
    assertThat(node.fetchMetric("onelog_mqtt_packets_invalid_total")).isEqualTo(countBefore + 1);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "PUBLISH of 256 MiB, 30 ffffff7f,        0x95",
    "invalid UTF-8,      30 05 0002 c080 00, 0x81",
    "newline in topic,   30 04 0001 0a 00,   0x90",
    "wildcard in topic,  30 04 0001 23 00,   0x90"
  })
  void shouldDisconnectWithReasonCode(String description, String input, int expectedReason)
      throws Exception {
    try (RawClient client = new RawClient(node.getMqttAddress())) {
      client.writeHex(CONNECT_5);
      assertThat(client.readShortPacket()).startsWith(0x20).contains(0, atIndex(3));

      client.writeHex(input);

      byte[] disconnect = client.readUntilClosed();
      assertThat(disconnect).startsWith(0xE0, disconnect.length - 2, expectedReason);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "HTTP request,          474554202f20485454502f312e310d0a0d0a",
    "frame of 2 GiB,        7fffffff",
    "negative frame length, ffffffff",
    "truncated header,      00000002 0003",
    "unknown API key,       0000000a 7fff 0000 00000001 ffff",
    "2 billion topics,      0000000e 0003 0001 00000001 ffff 7fffffff"
  })
  void shouldCloseKafkaConnection(String description, String input) throws Exception {
    double countBefore = node.fetchMetric("onelog_kafka_connections_closed_total");
    try (RawClient client = new RawClient(node.getKafkaAddress())) {
      client.writeHex(input);

      assertThat(client.readUntilClosed()).isEmpty();
    }
    assertThat(node.fetchMetric("onelog_kafka_connections_closed_total"))
        .isEqualTo(countBefore + 1);
  }

  @Test
  void shouldDeliverTopicWithEmojiUnchangedAlthoughPahoRejectsIt() throws Exception {
    try (RawClient client = new RawClient(node.getMqttAddress())) {
      client.writeHex("10 0c 0004 4d515454 04 02 003c 0000");
      assertThat(client.readShortPacket()).containsExactly(0x20, 2, 0, 0);
      // Subscribes to "e/+", and then publishes to "e/" followed by U+1F600.
      client.writeHex("82 08 0001 0003 652f2b 00");
      assertThat(client.readShortPacket()).containsExactly(0x90, 3, 0, 1, 0);
      client.writeHex("30 09 0006 652ff09f9880 31");

      byte[] delivery = client.readShortPacket();

      assertThat(delivery).asHexString().isEqualTo("30090006652FF09F988031");
      assertThatThrownBy(() -> MqttWireMessage.createWireMessage(delivery))
          .hasMessageContaining("Invalid UTF-8 char");
    }
  }
}

package io.onelog.systemtests.stored;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.RawClient;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directories of every release, as three killed nodes left them. The first test
 * writes the same contents with this version to {@code target/stored-data.tar.gz}, which a release
 * copies to {@code src/test/stored-data}. Stored archives are never rewritten.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StoredDataIT {
  @RegisterExtension static final LocalCluster CLUSTER = DataArchives.createCluster();

  private static final List<String> DEVICE_IDS = List.of("old", "new");
  private static final String PASSWORD = "7hT2kq9XvB4mWz8LcR5n";

  private static final int CONNECT = 0x10;
  private static final int CONNACK = 0x20;
  private static final int PUBLISH_QOS_2 = 0x34;
  private static final int DUP_FLAG = 0x08;
  private static final int PUBREC = 0x50;
  private static final int PUBREL = 0x62;
  private static final int PUBCOMP = 0x70;
  private static final int SUBSCRIBE = 0x82;
  private static final int SUBACK = 0x90;

  private final KafkaClients kafka = new KafkaClients(CLUSTER);
  private final DataArchives archives = new DataArchives(CLUSTER);
  private final ClientPrograms programs = new ClientPrograms(CLUSTER);

  @Test
  @Order(1)
  void shouldOpenDataOfThisVersion() throws Exception {
    archives.disableRetention();
    writeDeviceState(DEVICE_IDS.getFirst());
    archives.writeFiller();
    writeDeviceState(DEVICE_IDS.getLast());

    verifyArchive(archives.saveArchive(Path.of("target/stored-data.tar.gz")));
  }

  @ParameterizedTest
  @Order(2)
  @MethodSource("listReleasedArchives")
  void shouldOpenDataOfRelease(Path archive) throws Exception {
    verifyArchive(archive);
  }

  @Test
  @Order(3)
  void shouldRewriteSegmentFilesWithoutTags() throws Exception {
    Path archive = listReleasedArchives().getFirst();
    List<Path> untaggedFiles = archives.listSegmentFiles(archive);
    assertThat(untaggedFiles).isNotEmpty();

    archives.restoreArchive(archive);
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(untaggedFiles).noneMatch(Files::exists));
    archives.restartNodes();

    archives.verifyStorage();
  }

  static List<Path> listReleasedArchives() throws IOException {
    return DataArchives.listArchives(Path.of("src/test/stored-data"));
  }

  /**
   * Leaves a committed offset, a retained message, a pending command, credentials, a rule, and a
   * QoS 2 exchange that is open in each direction.
   */
  private void writeDeviceState(String id) throws Exception {
    try (RawClient device = connect(id, false);
        var consumer = kafka.createConsumer("billing-" + id)) {
      exchangePackets(
          device,
          encodePacket(SUBSCRIBE, "0001" + encodeString(getCommandsTopic(id)) + "02"),
          encodePacket(SUBACK, "000102"));
      exchangePackets(device, encodeReading(id, 0, "0002", "billed"), encodePacket(PUBREC, "0002"));
      exchangePackets(device, encodePacket(PUBREL, "0002"), encodePacket(PUBCOMP, "0002"));
      consumer.subscribe(List.of("readings"));
      assertThat(KafkaClients.pollValues(consumer, id, 1)).containsExactly("billed");
      consumer.commitSync();
      exchangePackets(device, encodeReading(id, 0, "0003", "open"), encodePacket(PUBREC, "0003"));
      produceCommand(id, "received");
      expectPacket(device, encodePublish(0, getCommandsTopic(id), "0001", "received"));
      exchangePackets(device, encodePacket(PUBREC, "0001"), encodePacket(PUBREL, "0001"));
    }
    produceCommand(id, "pending");
    programs.runMosquitto("pub", "-r -q 1 -m 1.2.3 -t firmware/" + id);
    programs.runOnelog("device import -", "client_id,password", id + "," + PASSWORD);
    programs.runOnelog("user create billing-%s --new-password-file -".formatted(id), PASSWORD);
    programs.runOnelog("rule add user:billing-%s read group:%1$s-*".formatted(id));
  }

  private void verifyArchive(Path archive) throws Exception {
    archives.restoreArchive(archive);

    for (String id : DEVICE_IDS) {
      verifyDeviceState(id);
    }
    archives.verifyStorage();
  }

  private void verifyDeviceState(String id) throws Exception {
    try (RawClient device = connect(id, true);
        var consumer = kafka.createConsumer("billing-" + id)) {
      expectPacket(device, encodePacket(PUBREL, "0001"));
      byte[] pending = device.readShortPacket();
      pending[0] &= (byte) ~DUP_FLAG;
      assertThat(HexFormat.of().formatHex(pending))
          .isEqualTo(encodePublish(0, getCommandsTopic(id), "0002", "pending"));
      exchangePackets(
          device, encodeReading(id, DUP_FLAG, "0003", "open"), encodePacket(PUBREC, "0003"));
      exchangePackets(device, encodePacket(PUBREL, "0003"), encodePacket(PUBCOMP, "0003"));

      assertThat(kafka.readValues("readings", id)).containsExactly("billed", "open");
      consumer.subscribe(List.of("readings"));
      assertThat(KafkaClients.pollValues(consumer, id, 1)).containsExactly("open");
    }
    assertThat(programs.runMosquitto("sub", "-C 1 -t firmware/" + id)).containsExactly("1.2.3");
    assertThat(programs.runOnelog("device show " + id))
        .anyMatch(line -> line.matches("Stored credential +password"));
    assertThat(programs.runOnelog("user list")).anyMatch(line -> line.startsWith("billing-" + id));
    assertThat(programs.runOnelog("rule list"))
        .anyMatch(line -> line.contains("group:" + id + "-*"));
  }

  private void produceCommand(String id, String command) throws Exception {
    try (var producer = kafka.createProducer("none")) {
      producer.send(new ProducerRecord<>("commands", id, command)).get();
    }
  }

  /** Connects over MQTT 3.1.1 with Clean Session = 0. No stock client leaves an exchange open. */
  private static RawClient connect(String id, boolean isSessionExpected) throws IOException {
    RawClient device = new RawClient(CLUSTER.getNode(0).getMqttAddress());
    exchangePackets(
        device,
        encodePacket(CONNECT, encodeString("MQTT") + "04000000" + encodeString(id)),
        encodePacket(CONNACK, isSessionExpected ? "0100" : "0000"));
    return device;
  }

  private static void exchangePackets(RawClient device, String request, String expectedReply)
      throws IOException {
    device.writeHex(request);
    expectPacket(device, expectedReply);
  }

  private static void expectPacket(RawClient device, String expectedHex) throws IOException {
    assertThat(HexFormat.of().formatHex(device.readShortPacket())).isEqualTo(expectedHex);
  }

  private static String getCommandsTopic(String id) {
    return "devices/" + id + "/commands";
  }

  private static String encodeReading(String id, int flags, String packetId, String payload) {
    return encodePublish(flags, "devices/" + id + "/readings", packetId, payload);
  }

  private static String encodePublish(int flags, String topic, String packetId, String payload) {
    return encodePacket(
        PUBLISH_QOS_2 | flags, encodeString(topic) + packetId + encodeText(payload));
  }

  private static String encodePacket(int firstByte, String bodyHex) {
    return "%02x%02x%s".formatted(firstByte, bodyHex.length() / 2, bodyHex);
  }

  private static String encodeString(String text) {
    return "%04x%s".formatted(text.length(), encodeText(text));
  }

  private static String encodeText(String text) {
    return HexFormat.of().formatHex(text.getBytes(UTF_8));
  }
}

package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.client.RawClient;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What stock clients see of {@code onelog.deliveries} and {@code onelog.presence}. */
class EventStreamsIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(1);

  private static final String DELIVERIES = "onelog.deliveries";
  private static final String PRESENCE = "onelog.presence";
  private static final HttpClient HTTP_CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final KafkaClients kafka = new KafkaClients(CLUSTER);

  @Test
  void shouldTellExampleDispatcherEachOutcome() throws Exception {
    try (Device device = MqttLibrary.HIVEMQ_5.createDevice("charger-1")) {
      device.connect(CLUSTER.getNode(0));
      device.subscribe(device.getCommandsTopic(), 1);
      assertThat(runDispatcher("charger-1", 30))
          .isEqualTo(new Program.Result(0, "delivered\n", ""));
      assertThat(device.takePayloads(1)).containsExactly("limit=11");
    }

    assertThat(runDispatcher("charger-1", 1)).isEqualTo(new Program.Result(1, "expired\n", ""));
    assertThat(runDispatcher("charger-404", 30))
        .isEqualTo(new Program.Result(1, "no_subscriber\n", ""));
  }

  @Test
  void shouldServeSameEventsOverBothProtocolsAndNotToWildcard() throws Exception {
    try (Device monitor = MqttLibrary.PAHO_3.createDevice("monitor");
        Device wildcard = MqttLibrary.PAHO_5.createDevice("wildcard");
        Device device = MqttLibrary.HIVEMQ_3.createDevice("charger-2")) {
      monitor.connect(CLUSTER.getNode(1));
      monitor.subscribe("$onelog/presence/charger-2", 2);
      monitor.subscribe("$onelog/deliveries/charger-2", 2);
      wildcard.connect(CLUSTER.getNode(2));
      wildcard.subscribe("#", 1);

      device.connect(CLUSTER.getNode(0));
      List<String> connected = monitor.takePayloads(1);
      device.subscribe(device.getCommandsTopic(), 2);
      monitor.publish(device.getCommandsTopic(), 2, "start");
      List<String> delivered = monitor.takePayloads(1);
      monitor.publish("last", 1, "end");

      assertThat(kafka.readValues(PRESENCE, "charger-2")).isEqualTo(connected);
      assertThat(kafka.readValues(DELIVERIES, "charger-2")).isEqualTo(delivered);
      assertThat(formatFields(delivered, "outcome", "stream", "client_id"))
          .containsExactly("delivered commands charger-2");
      assertThat(wildcard.takePayloads(2)).containsExactly("start", "end");
      assertThat(kafka.readValues(DELIVERIES, "monitor")).isEmpty();
      // An offline session with this filter would be a subscriber of the other tests' commands.
      Program.run(
          "mosquitto_pub -p %d -i wildcard -t last -n"
              .formatted(CLUSTER.getNode(0).getMqttAddress().port()));
      wildcard.awaitConnectionLoss();
    }
  }

  @Test
  void shouldReportRejectionWithItsReasonCode() throws Exception {
    try (RawClient device = new RawClient(CLUSTER.getNode(0).getMqttAddress());
        KafkaProducer<String, String> producer = kafka.createProducer("none")) {
      // The MQTT 5 client "r" subscribes to devices/r/commands.
      device.writeHex("10 0e 0004 4d515454 05 02 003c 00 0001 72");
      device.readShortPacket();
      device.writeHex("82 18 0001 00 0012 646576696365732f722f636f6d6d616e6473 01");
      device.readShortPacket();
      producer.send(new ProducerRecord<>("commands", "r", "1")).get();
      device.readShortPacket();
      device.writeHex("40 03 0001 99");

      awaitEvents(
          DELIVERIES, "r", List.of("dropped rejected 153"), "outcome", "reason", "reason_code");
    }
  }

  @Test
  void shouldReportGatewayDeathAndNoStorageFailover() throws Exception {
    try (Device device = MqttLibrary.PAHO_5.createDevice("charger-3")) {
      device.connect(CLUSTER.getNode(3));
      device.subscribe(device.getCommandsTopic(), 1);
      for (ClusterNode node : CLUSTER.getStorageNodes()) {
        node.kill();
        device.publish(device.getCommandsTopic(), 1, "node " + node);
        device.takeMessages(1);
        node.restart();
        CLUSTER.awaitRecovery();
      }
      awaitEvents(DELIVERIES, "charger-3", Collections.nCopies(3, "delivered"), "outcome");
      CLUSTER.getNode(3).kill();
      device.awaitConnectionLoss();
      device.connect(CLUSTER.getNode(0));

      awaitEvents(
          PRESENCE,
          "charger-3",
          List.of("connected 3", "disconnected gateway_lost", "connected 0"),
          "event",
          "reason",
          "gateway");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "kafka"})
  void shouldReportCommandsThatFollowSwitchAtOnce(String protocol) throws Exception {
    try (Device dispatcher = MqttLibrary.PAHO_5.createDevice("updater");
        Admin admin = kafka.createAdmin()) {
      dispatcher.connect(CLUSTER.getNode(0));
      for (String name : List.of(protocol + "1", protocol + "2", protocol + "3")) {
        changeStream("POST", name, "{'shard_count': 1, 'template': '" + name + "/{key}'}");
        dispatcher.publish(name + "/earlier", 1, "update");
        if (protocol.equals("http")) {
          changeStream("PUT", name + "/settings", "{'events': 'on'}");
        } else {
          AlterConfigOp change =
              new AlterConfigOp(new ConfigEntry("events", "on"), AlterConfigOp.OpType.SET);
          admin
              .incrementalAlterConfigs(
                  Map.of(new ConfigResource(ConfigResource.Type.TOPIC, name), List.of(change)))
              .all()
              .get();
        }
        dispatcher.publish(name + "/" + protocol, 1, "update");
      }
    }
    awaitEvents(DELIVERIES, protocol, Collections.nCopies(3, "no_subscriber"), "outcome");
  }

  @Test
  void shouldRefuseWritesAndDeletion() throws Exception {
    try (KafkaProducer<String, String> producer = kafka.createProducer("none");
        Admin admin = kafka.createAdmin()) {
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>(PRESENCE, "forged", "1")).get())
          .hasCauseInstanceOf(InvalidTopicException.class);
      assertThatThrownBy(() -> admin.deleteTopics(List.of(PRESENCE)).all().get())
          .hasMessageContaining("built in");
      assertThat(admin.listTopics().names().get()).doesNotContain(PRESENCE, DELIVERIES);
    }
    try (Program publisher =
        new Program(
            "mosquitto_pub -V 5 -q 1 -p %d -t $onelog/presence/forged -m 1"
                .formatted(CLUSTER.getNode(0).getMqttAddress().port()))) {
      assertThat(publisher.awaitExit().errors()).contains("Not authorized");
    }
    assertThat(kafka.readValues(PRESENCE, "forged")).isEmpty();
  }

  /** Single quotes in {@code body} stand for double quotes. */
  private static void changeStream(String method, String path, String body) throws Exception {
    URI uri = URI.create("http://" + CLUSTER.getNode(0).getHttpAddress() + "/v1/streams/" + path);
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .build();
    HttpResponse<String> response = HTTP_CLIENT.send(request, HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  private static Program.Result runDispatcher(String deviceId, int deadlineSeconds)
      throws Exception {
    Path script = Path.of(System.getProperty("basedir")).resolveSibling("examples/dispatch.py");
    try (Program program =
        new Program(
            "%s %s %s %s limit=11 %d"
                .formatted(
                    System.getProperty("python", "/usr/bin/python3"),
                    script,
                    CLUSTER.getBootstrapServers(),
                    deviceId,
                    deadlineSeconds))) {
      return program.awaitExit();
    }
  }

  private void awaitEvents(String topic, String key, List<String> expected, String... names) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(formatFields(kafka.readValues(topic, key), names)).isEqualTo(expected));
  }

  private static List<String> formatFields(List<String> values, String... names)
      throws IOException {
    List<String> lines = new ArrayList<>();
    for (String value : values) {
      JsonNode event = new ObjectMapper().readTree(value);
      lines.add(
          Stream.of(names)
              .filter(event::hasNonNull)
              .map(name -> event.get(name).asText())
              .collect(Collectors.joining(" ")));
    }
    return lines;
  }
}

package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Sessions, records and committed offsets survive the loss of the nodes that held them. */
class RestartIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(1);

  private final KafkaClients kafka = new KafkaClients(CLUSTER);
  private final List<Device> devices = new ArrayList<>();
  private final List<String> readings = new ArrayList<>();

  @BeforeEach
  void createSessions() throws Exception {
    for (MqttLibrary library : MqttLibrary.values()) {
      Device device = library.createDevice();
      devices.add(device);
      device.connect(CLUSTER.getNode(0));
      device.subscribe(device.getCommandsTopic(), 2);
    }
    publishReadings("initial");
  }

  @AfterEach
  void closeDevices() {
    devices.forEach(Device::close);
  }

  @Test
  void shouldResumeOnNextNodeAfterKillOfEachNode() throws Exception {
    List<ClusterNode> nodes = CLUSTER.getNodes();
    for (ClusterNode node : nodes) {
      node.kill();
      awaitConnectionLosses();
      String command = "after kill of " + node;
      produceCommands(command);

      resumeSessions(nodes.get((node.getId() + 1) % nodes.size()), command);

      node.restart();
      CLUSTER.awaitRecovery();
    }
    verifyReadings();
  }

  @Test
  void shouldLoseNothingWhenAllNodesAreKilled() throws Exception {
    String key = devices.getFirst().getId();
    assertThat(consumeAndCommit(key)).containsExactly("initial");
    for (Device device : devices) {
      device.disconnect();
    }
    produceCommands("before kill");

    CLUSTER.getNodes().parallelStream().forEach(ClusterNode::kill);
    for (ClusterNode node : CLUSTER.getNodes()) {
      node.restart();
    }
    CLUSTER.awaitRecovery();

    resumeSessions(CLUSTER.getNode(1), "before kill");
    verifyReadings();
    assertThat(consumeAndCommit(key)).containsExactly(readings.getLast());
  }

  @Test
  void shouldReopenDataDirectory() throws Exception {
    CLUSTER.reopen();
    awaitConnectionLosses();
    produceCommands("after reopen");

    resumeSessions(CLUSTER.getNode(2), "after reopen");

    verifyReadings();
  }

  private void awaitConnectionLosses() throws InterruptedException {
    for (Device device : devices) {
      device.awaitConnectionLoss();
    }
  }

  private void resumeSessions(ClusterNode node, String expectedCommand) throws Exception {
    for (Device device : devices) {
      assertThat(device.connect(node)).as("Session Present of %s", device.getId()).isTrue();
      assertThat(device.takePayloads(1)).containsExactly(expectedCommand);
    }
    publishReadings("reply to " + expectedCommand);
  }

  private void publishReadings(String reading) throws Exception {
    readings.add(reading);
    for (Device device : devices) {
      device.publish(device.getReadingsTopic(), 2, reading);
    }
  }

  private void produceCommands(String command) throws Exception {
    try (var producer = kafka.createProducer("none")) {
      for (Device device : devices) {
        producer.send(new ProducerRecord<>("commands", device.getId(), command)).get();
      }
    }
  }

  private void verifyReadings() {
    for (Device device : devices) {
      assertThat(kafka.readValues("readings", device.getId())).isEqualTo(readings);
    }
  }

  private List<String> consumeAndCommit(String key) {
    try (var consumer = kafka.createConsumer("billing")) {
      consumer.subscribe(List.of("readings"));
      List<String> values = KafkaClients.pollValues(consumer, key, 1);
      consumer.commitSync();
      return values;
    }
  }
}

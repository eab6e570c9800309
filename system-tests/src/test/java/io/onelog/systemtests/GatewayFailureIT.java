package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.client.RawClient;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.time.Duration;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Faults of a gateway process. */
class GatewayFailureIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(1);

  /** Exceeds the gateway's pause threshold. */
  private static final Duration FREEZE_DURATION = Duration.ofSeconds(3);

  private static final String CLEAN_CONNECT_OF_D42 = "10 0f 0004 4d515454 04 02 003c 0003 643432";

  /** The will is "off" on the topic "will". */
  private static final String CONNECT_WITH_WILL =
      "10 18 0004 4d515454 04 0e 003c 0001 77 0004 77696c6c 0003 6f6666";

  private final ClusterNode gateway = CLUSTER.getNode(LocalCluster.STORAGE_NODE_COUNT);

  @Test
  void shouldNotLetConnectInFrozenGatewayDisplaceNewerConnection() throws Exception {
    try (RawClient accepted = new RawClient(gateway.getMqttAddress());
        Device device = MqttLibrary.PAHO_3.createDevice("d42")) {
      gateway.freeze();
      try (RawClient inBacklog = new RawClient(gateway.getMqttAddress())) {
        accepted.writeHex(CLEAN_CONNECT_OF_D42);
        inBacklog.writeHex(CLEAN_CONNECT_OF_D42);
        device.connect(CLUSTER.getNode(0));
        device.subscribe(device.getCommandsTopic(), 2);
        Thread.sleep(FREEZE_DURATION);

        gateway.resume();

        assertThat(accepted.readUntilClosed()).isEmpty();
        assertThat(inBacklog.readUntilClosed()).isEmpty();
      }
      device.publish(device.getCommandsTopic(), 2, "still subscribed");
      assertThat(device.takePayloads(1)).containsExactly("still subscribed");
    }
  }

  @Test
  void shouldPublishWillsOfKilledGateway() throws Exception {
    try (RawClient client = new RawClient(gateway.getMqttAddress());
        Device watcher = MqttLibrary.HIVEMQ_5.createDevice()) {
      watcher.connect(CLUSTER.getNode(0));
      watcher.subscribe("will", 1);
      client.writeHex(CONNECT_WITH_WILL);
      assertThat(client.readShortPacket()).containsExactly(0x20, 2, 0, 0);

      gateway.kill();

      assertThat(watcher.takePayloads(1)).containsExactly("off");
    }
  }

  @Test
  void shouldNotDeliverQos2CommandThatExpiredInKilledGateway() throws Exception {
    try (Device device = MqttLibrary.HIVEMQ_5.createDevice();
        var producer = new KafkaClients(CLUSTER).createProducer("none")) {
      device.connect(gateway);
      device.subscribe(device.getCommandsTopic(), 2);
      producer.send(new ProducerRecord<>("commands", device.getId(), "first")).get();
      assertThat(device.takePayloads(1)).containsExactly("first");
      // The next connection has no client-side state, so it would take a resend for a new message.
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> CLUSTER.getNode(0).fetchPendingCount(device.getId()) == 0);
      var expiring = new ProducerRecord<>("commands", device.getId(), "stale");
      expiring.headers().add("mqtt.message-expiry", new byte[] {'2'});

      gateway.freeze();
      producer.send(expiring).get();
      producer.send(new ProducerRecord<>("commands", device.getId(), "fresh")).get();
      Thread.sleep(FREEZE_DURATION);
      gateway.kill();
      device.awaitConnectionLoss();
      device.connect(CLUSTER.getNode(0));

      assertThat(device.takePayloads(1)).containsExactly("fresh");
    }
  }
}

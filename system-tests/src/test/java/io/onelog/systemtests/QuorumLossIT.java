package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.cluster.LocalCluster;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two of three nodes are down. */
class QuorumLossIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(3);

  private final KafkaClients kafka = new KafkaClients(CLUSTER);

  @Test
  void shouldAcknowledgeNothingUntilSecondNodeReturns() throws Exception {
    try (Device device = MqttLibrary.HIVEMQ_5.createDevice();
        var producer = kafka.createProducer("none")) {
      device.connect(CLUSTER.getNode(0));
      device.subscribe(device.getCommandsTopic(), 2);
      device.publish(device.getReadingsTopic(), 2, "before");
      producer.send(new ProducerRecord<>("commands", device.getId(), "before")).get();
      CLUSTER.getNode(1).kill();
      CLUSTER.getNode(2).kill();

      Future<?> command = producer.send(new ProducerRecord<>("commands", device.getId(), "during"));
      FutureTask<?> reading =
          new FutureTask<>(
              () -> {
                device.publish(device.getReadingsTopic(), 2, "during");
                return null;
              });
      Thread.startVirtualThread(reading);
      await().during(OUTAGE_DURATION).until(() -> !command.isDone() && !reading.isDone());
      CLUSTER.getNode(1).restart();

      command.get();
      reading.get();
      assertThat(device.takePayloads(2)).containsExactly("before", "during");
      assertThat(kafka.readValues("readings", device.getId())).containsExactly("before", "during");
    }
  }
}

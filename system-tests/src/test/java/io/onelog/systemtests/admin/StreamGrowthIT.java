package io.onelog.systemtests.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.fault.history.MessageId;
import io.onelog.systemtests.fault.history.MessageId.Series;
import io.onelog.systemtests.fault.load.GrowthTraffic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** More shards for streams that have MQTT topics, through stock clients and the CLI. */
class StreamGrowthIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private static final int RETAINED_COUNT = 12;

  private final KafkaClients kafka = new KafkaClients(CLUSTER);

  @Test
  void shouldMultiplyShardsOfReadingsUnderLoad() throws Exception {
    for (int index = 0; index < RETAINED_COUNT; index++) {
      Program.run(
          "mosquitto_pub -p %d -q 1 -r -t devices/idle%d/readings/state -m state%d"
              .formatted(CLUSTER.getNode(0).getMqttAddress().port(), index, index));
    }
    try (GrowthTraffic traffic = new GrowthTraffic(CLUSTER, "readings");
        Device viewer = MqttLibrary.HIVEMQ_5.createDevice("viewer")) {
      assertRefusal("readings", 7, InvalidPartitionsException.class, "multiple of 6");

      traffic.addPartitions(12);
      traffic.awaitProgress();
      runCommand("stream alter readings --shards 24");
      traffic.awaitProgress();

      assertThat(countPartitions("readings")).isEqualTo(24);
      viewer.connect(CLUSTER.getNode(1));
      viewer.subscribe("devices/+/readings/state", 1);
      assertThat(viewer.takePayloads(RETAINED_COUNT))
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, RETAINED_COUNT).mapToObj(index -> "state" + index).toList());
      assertHistoryInOrder(traffic);
      assertThat(viewer.drainPayloads()).isEmpty();
    }
  }

  @Test
  void shouldMakeLibrdkafkaGroupReadChildrenWithoutMetadataRefresh() throws Exception {
    try (Admin admin = kafka.createAdmin();
        Device device = MqttLibrary.PAHO_3.createDevice()) {
      admin.createTopics(List.of(new NewTopic("meters", 1, (short) 3))).all().get();
      device.connect(CLUSTER.getNode(0));
      List<String> expected = new ArrayList<>(List.of("first"));
      device.publish("$streams/meters/first", 1, "first");
      try (Program kcat =
          new Program(
              "kcat -u -b %s -X auto.offset.reset=earliest -X auto.commit.interval.ms=100 -G meter-readers meters"
                  .formatted(CLUSTER.getBootstrapServers()))) {
        await()
            .atMost(LocalCluster.TIMEOUT)
            .until(
                () ->
                    !admin
                        .listConsumerGroupOffsets("meter-readers")
                        .partitionsToOffsetAndMetadata()
                        .get()
                        .isEmpty());

        admin.createPartitions(Map.of("meters", NewPartitions.increaseTo(4))).all().get();
        for (int index = 0; index < 20; index++) {
          expected.add("key" + index);
          device.publish("$streams/meters/key" + index, 1, expected.getLast());
        }

        await()
            .atMost(LocalCluster.TIMEOUT)
            .untilAsserted(() -> assertThat(kcat.readOutput()).containsAll(expected));
      }
    }
  }

  @Test
  void shouldAddAnyCountUntilDevicePublishes() throws Exception {
    try (Admin admin = kafka.createAdmin();
        KafkaProducer<String, String> producer = kafka.createProducer("none");
        Device device = MqttLibrary.PAHO_3.createDevice()) {
      admin.createTopics(List.of(new NewTopic("orders", 2, (short) 3))).all().get();
      producer.send(new ProducerRecord<>("orders", "key", "before")).get();
      admin
          .alterConsumerGroupOffsets(
              "billing", Map.of(new TopicPartition("orders", 0), new OffsetAndMetadata(0)))
          .all()
          .get();

      addPartitionsToNewTopic(admin, "orders", 5);

      assertThat(countPartitions("orders")).isEqualTo(5);
      assertThat(admin.listConsumerGroupOffsets("billing").partitionsToOffsetAndMetadata().get())
          .containsEntry(new TopicPartition("orders", 4), new OffsetAndMetadata(0));
      device.connect(CLUSTER.getNode(0));
      device.publish("$streams/orders/shop", 2, "after");
      assertThat(kafka.readRecords("orders", "shop"))
          .map(ConsumerRecord::partition)
          .containsExactly(Utils.toPositive(Utils.murmur2(Utils.utf8("shop"))) % 5);
      assertRefusal("orders", 6, InvalidPartitionsException.class, "multiple of 5");
    }
  }

  @Test
  void shouldRefuseStreamThatProducersWriteAndDevicesRead() throws Exception {
    try (KafkaProducer<String, String> producer = kafka.createProducer("none");
        Device device = MqttLibrary.PAHO_5.createDevice()) {
      device.connect(CLUSTER.getNode(0));
      device.subscribe(device.getCommandsTopic(), 1);
      producer.send(new ProducerRecord<>("commands", device.getId(), "open")).get();

      assertRefusal("commands", 12, PolicyViolationException.class, "older command");
    }
  }

  @Test
  void shouldRefuseStaleProducerOnceSubscriberHasAppeared() throws Exception {
    String key = findMovedKey();
    try (Admin admin = kafka.createAdmin();
        KafkaProducer<String, String> producer = kafka.createProducer("none");
        Device device = MqttLibrary.PAHO_5.createDevice()) {
      admin.createTopics(List.of(new NewTopic("valves", 1, (short) 3))).all().get();
      device.connect(CLUSTER.getNode(0));
      device.publish("$streams/valves/other", 1, "state");
      producer.send(new ProducerRecord<>("valves", key, "before")).get();
      addPartitionsToNewTopic(admin, "valves", 2);
      producer.send(new ProducerRecord<>("valves", 0, key, "unsubscribed")).get();
      device.subscribe("$streams/valves/" + key, 1);

      assertThatThrownBy(() -> producer.send(new ProducerRecord<>("valves", 0, key, "stale")).get())
          .cause()
          .isInstanceOf(InvalidRecordException.class)
          .hasMessageContaining("split has moved a key");

      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> producer.partitionsFor("valves").size() == 2);
      assertThat(producer.send(new ProducerRecord<>("valves", key, "after")).get().partition())
          .isOne();
      assertThat(device.takePayloads(1)).containsExactly("after");
    }
  }

  @Test
  void shouldChangeNothingIfSplitAndCompactionAreRequestedTogether() throws Exception {
    try (Admin admin = kafka.createAdmin();
        Device device = MqttLibrary.PAHO_3.createDevice()) {
      admin.createTopics(List.of(new NewTopic("pumps", 1, (short) 3))).all().get();
      device.connect(CLUSTER.getNode(0));
      device.publish("$streams/pumps/first", 1, "first");

      assertThatThrownBy(() -> runCommand("stream alter pumps --shards 2 --cleanup compact"))
          .hasMessageContaining("compacted");

      assertThat(countPartitions("pumps")).isOne();
      // The split of a compacted stream would be refused.
      runCommand("stream alter pumps --shards 2");
      assertThatThrownBy(() -> runCommand("stream alter pumps --cleanup compact"))
          .hasMessageContaining("compacted");
    }
  }

  /** A new stream counts as subscribed until every session shard has reported on it. */
  private static void addPartitionsToNewTopic(Admin admin, String topic, int partitionCount) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .ignoreExceptionsMatching(failure -> failure.getCause() instanceof PolicyViolationException)
        .untilAsserted(
            () ->
                admin
                    .createPartitions(Map.of(topic, NewPartitions.increaseTo(partitionCount)))
                    .all()
                    .get());
  }

  /** Returns a key that the split of a single shard into two moves. */
  private static String findMovedKey() {
    return IntStream.range(0, 100)
        .mapToObj(index -> "key" + index)
        .filter(key -> Utils.toPositive(Utils.murmur2(Utils.utf8(key))) % 2 == 1)
        .findFirst()
        .orElseThrow();
  }

  /** Each key's records are in up to three shards, which the CLI must read in order. */
  private static void assertHistoryInOrder(GrowthTraffic traffic) throws Exception {
    int maxShardCount = 0;
    for (String id :
        traffic.listDeviceIds().stream().filter(id -> id.contains("-qos2-")).limit(4).toList()) {
      List<String[]> lines =
          runCommand("tail readings --from-start --until 0s --key " + id).stream()
              .map(line -> line.split(" +", -1))
              .toList();
      assertThat(lines)
          .isNotEmpty()
          .map(
              fields ->
                  MessageId.decode(new Series("readings", id), Utils.utf8(fields[3])).sequence())
          .isEqualTo(
              LongStream.range(0, 2L * lines.size())
                  .filter(sequence -> traffic.wasSent(id, sequence))
                  .limit(lines.size())
                  .boxed()
                  .toList());
      long shardCount =
          lines.stream().map(fields -> fields[1].split("@", -1)[0]).distinct().count();
      maxShardCount = Math.max(maxShardCount, (int) shardCount);
    }
    assertThat(maxShardCount).isGreaterThan(1);
  }

  private void assertRefusal(String topic, int count, Class<?> errorType, String reason)
      throws Exception {
    int previousCount = countPartitions(topic);
    try (Admin admin = kafka.createAdmin()) {
      assertThatThrownBy(
              () ->
                  admin
                      .createPartitions(Map.of(topic, NewPartitions.increaseTo(count)))
                      .all()
                      .get())
          .cause()
          .isInstanceOf(errorType)
          .hasMessageContaining(reason);
    }
    assertThat(countPartitions(topic)).isEqualTo(previousCount);
  }

  private int countPartitions(String topic) throws Exception {
    try (Admin admin = kafka.createAdmin()) {
      return admin
          .describeTopics(List.of(topic))
          .allTopicNames()
          .get()
          .get(topic)
          .partitions()
          .size();
    }
  }

  private static List<String> runCommand(String arguments) throws Exception {
    return Program.run(
        System.getProperty("onelog.launcher")
            + " "
            + arguments
            + " "
            + CLUSTER.getNode(0).formatCliOptions());
  }
}

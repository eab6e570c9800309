package io.onelog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Stock clients move offsets back, also just after the loss of a coordinator.
 *
 * <p>A client takes the arguments {@code BROKERS TOPIC GROUP PARTITION_COUNT}. For each line of its
 * input, it sets every partition to that offset with one call, and prints the line.
 */
class OffsetRewindIT {
  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(0, Map.of("ONELOG_TUNING_KAFKA_GROUPS_INITIAL_REBALANCE_DELAY", "100ms"));

  private static final String TOPIC = "readings";
  private static final List<TopicPartition> PARTITIONS =
      IntStream.range(0, LocalCluster.SHARD_COUNT)
          .mapToObj(index -> new TopicPartition(TOPIC, index))
          .toList();

  private final KafkaClients clients = new KafkaClients(CLUSTER);

  @Test
  void shouldRewindEveryPartitionWithOneCall() throws Exception {
    try (KafkaProducer<String, String> producer = clients.createProducer("none")) {
      IntStream.range(0, 10 * PARTITIONS.size())
          .forEach(
              index ->
                  producer.send(
                      new ProducerRecord<>(TOPIC, index % PARTITIONS.size(), "k", "v"),
                      (_, _) -> {}));
    }
    String python = Programs.formatPython("python_rewind.py");
    try (Admin admin = clients.createAdmin();
        KafkaConsumer<String, String> member = clients.createConsumer("java-member");
        Program kafkaJs =
            startClient("node " + Programs.getScript("kafkajs_rewind.js"), "kafkajs");
        Program librdkafka = startClient(python, "librdkafka");
        Program kafkaPython = startClient(python, "kafka-python")) {
      member.subscribe(List.of(TOPIC));
      KafkaClients.pollValues(member, "k", 1);
      List<Program> programs = List.of(kafkaJs, librdkafka, kafkaPython);
      int offset = 10;
      moveOffsets(offset--, admin, member, programs);
      moveOffsets(offset--, admin, member, programs);
      for (ClusterNode node : CLUSTER.getStorageNodes()) {
        node.kill();
        await()
            .atMost(LocalCluster.TIMEOUT)
            .until(
                () ->
                    admin.describeCluster().nodes().get().size() < LocalCluster.STORAGE_NODE_COUNT);
        moveOffsets(offset--, admin, member, programs);
        node.restart();
        CLUSTER.awaitRecovery();
      }
    }
    assertThat(readLogs())
        .contains("applied a rewind of group 'java-admin': [readings-0 from 10 to 9,");
  }

  @Test
  void shouldLogRewindInTransaction() throws Exception {
    TopicPartition partition = PARTITIONS.getFirst();
    try (KafkaConsumer<String, String> consumer = clients.createConsumer("billing");
        KafkaProducer<String, String> producer =
            KafkaClients.createTransactionalProducer(CLUSTER.getBootstrapServers(), "billing-1")) {
      consumer.commitSync(Map.of(partition, new OffsetAndMetadata(100)));
      producer.initTransactions();
      producer.beginTransaction();
      producer.sendOffsetsToTransaction(
          Map.of(partition, new OffsetAndMetadata(7)), consumer.groupMetadata());
      producer.commitTransaction();
    }

    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(readLogs())
                    .contains("applied a rewind of group 'billing': [readings-0 from 100 to 7]"));
  }

  private static String readLogs() throws IOException {
    StringBuilder logs = new StringBuilder();
    for (ClusterNode node : CLUSTER.getStorageNodes()) {
      logs.append(
          Files.readString(CLUSTER.getDirectory().resolve("node-" + node.getId() + ".log")));
    }
    return logs.toString();
  }

  private static Program startClient(String command, String groupId) throws IOException {
    return new Program(
        "%s %s %s %s %d"
            .formatted(command, CLUSTER.getBootstrapServers(), TOPIC, groupId, PARTITIONS.size()));
  }

  private static void moveOffsets(
      long offset, Admin admin, KafkaConsumer<String, String> member, List<Program> programs)
      throws Exception {
    for (Program program : programs) {
      program.writeLine(Long.toString(offset));
    }
    Map<TopicPartition, OffsetAndMetadata> offsets =
        PARTITIONS.stream()
            .collect(Collectors.toMap(partition -> partition, _ -> new OffsetAndMetadata(offset)));
    admin.alterConsumerGroupOffsets("java-admin", offsets).all().get();
    offsets.forEach(member::seek);
    member.commitSync();
    for (Program program : programs) {
      await("offset=%d from the program at index=%d".formatted(offset, programs.indexOf(program)))
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> program.readOutput().contains(Long.toString(offset)));
    }
    for (String groupId :
        List.of("java-admin", "java-member", "kafkajs", "librdkafka", "kafka-python")) {
      assertThat(
              admin
                  .listConsumerGroupOffsets(groupId)
                  .partitionsToOffsetAndMetadata()
                  .get()
                  .values())
          .as("offsets of %s", groupId)
          .map(OffsetAndMetadata::offset)
          .hasSameSizeAs(PARTITIONS)
          .containsOnly(offset);
    }
  }
}

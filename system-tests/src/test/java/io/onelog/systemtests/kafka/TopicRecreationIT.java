package io.onelog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Clients of {@link KafkaLibrariesIT} keep running while their topic is deleted and created again.
 */
class TopicRecreationIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private static final int LINE_COUNT = 30;

  private int nextLineNumber;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDeliverEveryRecordOfNewTopic(boolean awaitsCommit) throws Exception {
    String topic = "recreated-" + awaitsCommit;
    String arguments = CLUSTER.getBootstrapServers() + " " + topic;
    String java = Programs.formatJava(JavaClient.class.getName());
    try (Admin admin = new KafkaClients(CLUSTER).createAdmin()) {
      List<NewTopic> topics = List.of(new NewTopic(topic, 3, (short) 3));
      admin.createTopics(topics).all().get();
      // This raises the leader epoch of one partition above that of a topic without a predecessor.
      CLUSTER.getNode(0).kill();
      CLUSTER.getNode(0).restart();
      CLUSTER.awaitRecovery();
      try (Program consumer = new Program(java + " consume " + arguments);
          Program javaProducer = new Program(java + " produce " + arguments);
          Program librdkafkaProducer =
              new Program(Programs.formatPython("confluent_client.py") + " produce " + arguments)) {
        List<Program> producers = List.of(javaProducer, librdkafkaProducer);
        transferLines(producers, consumer);

        if (awaitsCommit) {
          await()
              .atMost(LocalCluster.TIMEOUT)
              .until(() -> sumCommittedOffsets(admin, topic) == nextLineNumber);
        }
        admin.deleteTopics(List.of(topic)).all().get();
        admin.createTopics(topics).all().get();
        transferLines(producers, consumer);

        for (Program producer : producers) {
          producer.closeInput();
          producer.awaitOutput();
        }
        if (awaitsCommit) {
          assertThat(consumer.readOutput()).doesNotHaveDuplicates();
        }
      }
    }
  }

  private static long sumCommittedOffsets(Admin admin, String groupId) throws Exception {
    return admin
        .listConsumerGroupOffsets(groupId)
        .partitionsToOffsetAndMetadata()
        .get()
        .values()
        .stream()
        .mapToLong(OffsetAndMetadata::offset)
        .sum();
  }

  private void transferLines(List<Program> producers, Program consumer) throws IOException {
    List<String> expected = new ArrayList<>();
    for (Program producer : producers) {
      for (int count = 0; count < LINE_COUNT; count++) {
        expected.add("line-" + nextLineNumber++);
        producer.writeLine(expected.getLast());
      }
    }
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(() -> assertThat(consumer.readOutput()).containsAll(expected));
  }
}

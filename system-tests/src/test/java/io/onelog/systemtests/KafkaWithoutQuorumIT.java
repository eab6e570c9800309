package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With two of three nodes down, Kafka clients read from the survivor and writes wait. */
class KafkaWithoutQuorumIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private static final String TOPIC = "commands";

  /** Longer than a leader takes to tell its followers the commit index. */
  private static final Duration COMMIT_PROPAGATION_TIME = Duration.ofSeconds(2);

  private final KafkaClients clients = new KafkaClients(CLUSTER);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldReadFromSurvivorAndResumeWritesWhenOneNodeReturns(int survivorId) throws Exception {
    String key = "survivor" + survivorId;
    List<String> backlog = IntStream.range(0, 20).mapToObj(index -> key + "-" + index).toList();
    List<ClusterNode> targets =
        CLUSTER.getStorageNodes().stream().filter(node -> node.getId() != survivorId).toList();
    try (KafkaProducer<String, String> producer = clients.createProducer("none");
        KafkaConsumer<String, String> consumer = clients.createConsumer(key)) {
      consumer.subscribe(List.of(TOPIC));
      producer.send(new ProducerRecord<>(TOPIC, key, "first")).get();
      assertThat(KafkaClients.pollValues(consumer, key, 1)).containsExactly("first");
      int generation = consumer.groupMetadata().generationId();
      for (String value : backlog) {
        producer.send(new ProducerRecord<>(TOPIC, key, value)).get();
      }
      Thread.sleep(COMMIT_PROPAGATION_TIME);

      targets.forEach(ClusterNode::kill);
      Future<RecordMetadata> delayed = producer.send(new ProducerRecord<>(TOPIC, key, "delayed"));

      try (Program kcat = new Program(formatKcat(survivorId, "-C -e -q -u"))) {
        await()
            .atMost(LocalCluster.TIMEOUT)
            .untilAsserted(() -> assertThat(kcat.readOutput()).containsSequence(backlog));
        assertThat(KafkaClients.pollValues(consumer, key, backlog.size())).isEqualTo(backlog);
        awaitLeadership(survivorId);
        assertThat(delayed).isNotDone();
        // This fails if kcat has exited, which it may do only once a quorum confirms the end.
        kcat.readOutput();

        targets.getFirst().restart();
        assertThat(kcat.awaitOutput())
            .containsSequence(backlog)
            .containsOnlyOnceElementsOf(backlog);
      }
      delayed.get(LocalCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      assertThat(KafkaClients.pollValues(consumer, key, 1)).containsExactly("delayed");
      consumer.commitSync();
      assertThat(consumer.groupMetadata().generationId()).isEqualTo(generation);
    }
    targets.getLast().restart();
    CLUSTER.awaitRecovery();
  }

  @Test
  void shouldReadFromSurvivorThatRestartsAlone() throws Exception {
    String key = "restarted";
    TopicPartition partition = new TopicPartition("readings", 0);
    List<String> values = IntStream.range(0, 20).mapToObj(index -> key + "-" + index).toList();
    try (KafkaProducer<String, String> producer = clients.createProducer("none")) {
      for (String value : values) {
        producer
            .send(new ProducerRecord<>(partition.topic(), partition.partition(), key, value))
            .get();
      }
    }
    Thread.sleep(COMMIT_PROPAGATION_TIME);
    CLUSTER.getStorageNodes().forEach(ClusterNode::kill);
    ClusterNode survivor = CLUSTER.getNode(2);
    survivor.restart();

    try (KafkaConsumer<String, String> consumer = clients.createConsumer(key)) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      assertThat(KafkaClients.pollValues(consumer, key, values.size())).isEqualTo(values);
      assertThatThrownBy(() -> consumer.endOffsets(List.of(partition), Duration.ofSeconds(1)))
          .isInstanceOf(RetriableException.class);
    }
    assertThat(
            Program.run(
                "kcat -b %s -t %s -C -q -c %d"
                    .formatted(survivor.getKafkaAddress(), partition.topic(), values.size())))
        .isEqualTo(values);

    CLUSTER.getNode(0).restart();
    CLUSTER.getNode(1).restart();
    CLUSTER.awaitRecovery();
  }

  /** Waits until {@code nodeId} names itself as the leader of every partition. */
  private static void awaitLeadership(int nodeId) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(Program.run(formatKcat(nodeId, "-L")))
                    .filteredOn(line -> line.contains(", leader " + nodeId + ","))
                    .hasSize(LocalCluster.SHARD_COUNT));
  }

  private static String formatKcat(int nodeId, String options) {
    return "kcat -b %s -t %s %s"
        .formatted(CLUSTER.getNode(nodeId).getKafkaAddress(), TOPIC, options);
  }
}

package io.onelog.systemtests.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * An operator finds and aborts a transaction that holds consumers back, with Kafka's admin client.
 */
class OpenTransactionIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private static final TopicPartition PARTITION = new TopicPartition("readings", 0);

  private final ClusterNode node = CLUSTER.getNode(0);
  private final Api api = new Api(node.getHttpAddress());

  @Test
  void shouldReportAbortAndNeverShowOpenTransaction() throws Exception {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            CLUSTER.getBootstrapServers(),
            "transactional.id",
            "billing-0",
            "transaction.timeout.ms",
            900_000);
    try (var producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        Admin admin = new KafkaClients(CLUSTER).createAdmin()) {
      producer.initTransactions();
      for (String value : List.of("value-committed", "value-aborted")) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(PARTITION.topic(), 0, "meter", value)).get();
        if (value.equals("value-committed")) {
          producer.commitTransaction();
        }
      }
      Program.run("kcat -P -t readings -p 0 -b " + node.getKafkaAddress(), "value-plain");

      await()
          .atMost(LocalCluster.TIMEOUT.multipliedBy(2))
          .untilAsserted(
              () ->
                  assertThat(fetchWarnings())
                      .contains("transaction_open", "billing-0 in readings-0 (from offset 2"));
      assertThat(readValues()).containsExactly("value-committed");

      ProducerState open =
          admin
              .describeProducers(List.of(PARTITION))
              .partitionResult(PARTITION)
              .get()
              .activeProducers()
              .getFirst();
      assertThat(open.currentTransactionStartOffset()).hasValue(2);
      admin
          .abortTransaction(
              new AbortTransactionSpec(
                  PARTITION,
                  open.producerId(),
                  (short) open.producerEpoch(),
                  open.coordinatorEpoch().orElse(0)))
          .all()
          .get();
    }

    assertThat(fetchWarnings()).doesNotContain("transaction_open");
    assertThat(readValues()).containsExactly("value-committed", "value-plain");
    assertThat(
            findValues(
                runCommand(
                    "tail readings --shard 0 --last 10 --exit-at-end --server " + api.address())))
        .containsExactly("value-committed", "value-plain");
    ClusterNode leader = CLUSTER.getNode(findLeaderId());
    leader.terminate();
    assertThat(findValues(runCommand("log export " + leader.getDataDirectory())))
        .containsExactly("value-committed", "value-plain");
  }

  private int findLeaderId() throws Exception {
    try (Admin admin = new KafkaClients(CLUSTER).createAdmin()) {
      return admin
          .describeTopics(List.of(PARTITION.topic()))
          .allTopicNames()
          .get()
          .get(PARTITION.topic())
          .partitions()
          .getFirst()
          .leader()
          .id();
    }
  }

  private String fetchWarnings() throws Exception {
    return api.fetchJson("/v1/health").get("warnings").toString();
  }

  /** librdkafka reads only committed records by default. */
  private List<String> readValues() throws Exception {
    return findValues(Program.run("kcat -C -e -q -t readings -p 0 -b " + node.getKafkaAddress()));
  }

  private static List<String> runCommand(String arguments) throws Exception {
    return Program.run(System.getProperty("onelog.launcher") + " " + arguments);
  }

  private static List<String> findValues(List<String> lines) {
    return Pattern.compile("value-[a-z]+")
        .matcher(String.join(" ", lines))
        .results()
        .map(match -> match.group())
        .toList();
  }
}

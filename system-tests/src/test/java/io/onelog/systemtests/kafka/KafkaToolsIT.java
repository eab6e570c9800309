package io.onelog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The command-line tools of Kafka's distribution. */
class KafkaToolsIT {
  /** kafka-topics refuses the template setting itself, so the nodes supply {@code none}. */
  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(0, Map.of("ONELOG_TUNING_KAFKA_TOPICS_MQTT_ENABLED", "false"));

  private static final String GROUPS_TOOL = "consumer.group.ConsumerGroupCommand";
  private static final String TRANSACTIONS_TOOL = "TransactionsCommand";

  @Test
  void shouldAdministerTopicAndItsSettings() throws Exception {
    runTool(
        "TopicCommand", "--create --topic orders --partitions 2 --config cleanup.policy=compact");
    runTool("TopicCommand", "--alter --topic orders --partitions 3");
    runTool("ConfigCommand", "--alter --topic orders --add-config retention.ms=60000");

    assertThat(runTool("ConfigCommand", "--describe --topic orders"))
        .contains("retention.ms=60000", "mqtt.topic.template=none");
    assertThat(runTool("TopicCommand", "--describe --topic orders"))
        .contains("PartitionCount: 3", "ReplicationFactor: 3");
    runTool("TopicCommand", "--delete --topic orders");
    assertThat(runTool("TopicCommand", "--list"))
        .contains("readings")
        .doesNotContainPattern("(?m)^orders$");
  }

  @Test
  void shouldRunPerformanceToolsAndAdministerTheirGroup() throws Exception {
    assertThat(
            runTool(
                "ProducerPerformance",
                "--topic commands --num-records 5000 --record-size 100 --throughput -1"))
        .contains("5000 records sent");
    assertThat(
            runTool(
                "ConsumerPerformance",
                "--topic commands --num-records 5000 --group perf --timeout 60000"))
        .contains(", 5000, ");

    assertThat(runTool(GROUPS_TOOL, "--list")).containsPattern("(?m)^perf$");
    runTool(GROUPS_TOOL, "--group perf --reset-offsets --to-earliest --topic commands --execute");
    assertThat(runTool(GROUPS_TOOL, "--group perf --describe"))
        .containsPattern("perf +commands +0 +0 +");
    assertThat(runTool(GROUPS_TOOL, "--group perf --delete")).contains("successful");
  }

  @Test
  void shouldListDescribeAndAbortTransactionsWithBothTools() throws Exception {
    try (var producer =
        KafkaClients.createTransactionalProducer(CLUSTER.getBootstrapServers(), "stuck")) {
      beginTransaction(producer);

      assertThat(runTool(TRANSACTIONS_TOOL, "list"))
          .containsPattern("stuck\\s+\\d\\s+\\d+\\s+Ongoing");
      assertThat(runTool(TRANSACTIONS_TOOL, "describe --transactional-id stuck"))
          .contains("Ongoing", "readings-0");
      assertThat(runOnelog("transaction list")).containsPattern("stuck +Ongoing .* readings");
      assertThat(runOnelog("transaction describe stuck")).containsPattern("readings +0");
      runOnelog("transaction abort stuck --yes");

      assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
    }
    try (var producer =
        KafkaClients.createTransactionalProducer(CLUSTER.getBootstrapServers(), "stuck")) {
      beginTransaction(producer);

      runTool(TRANSACTIONS_TOOL, "forceTerminateTransaction --transactionalId stuck");

      assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
    }
    assertThat(runOnelog("transaction list")).doesNotContain("stuck");
    assertThat(runOnelog("transaction list --all")).containsPattern("stuck +Empty");
  }

  private static void beginTransaction(KafkaProducer<String, String> producer) throws Exception {
    producer.initTransactions();
    producer.beginTransaction();
    producer.send(new ProducerRecord<>("readings", 0, "d1", "1")).get();
  }

  private static String runOnelog(String arguments) throws Exception {
    return String.join(
        "\n",
        Program.run(
            "%s %s %s"
                .formatted(
                    System.getProperty("onelog.launcher"),
                    arguments,
                    CLUSTER.getNode(0).formatCliOptions())));
  }

  private static String runTool(String className, String arguments) throws Exception {
    return String.join(
        "\n",
        Program.run(
            Programs.formatJava(
                "org.apache.kafka.tools.%s --bootstrap-server %s %s"
                    .formatted(className, CLUSTER.getBootstrapServers(), arguments))));
  }
}

package io.onelog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** KafkaJS sends to two partitions after one of them has moved to the other's leader. */
class KafkaJsRetryIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private static final int DEFAULT_RETRY_COUNT = 5;

  /** KafkaJS omits from its retry the nodes that have answered, on Apache Kafka too. */
  @Test
  void shouldStoreOnlyTheRecordsThatLibraryResends() throws Exception {
    List<Integer> partitions = sendAfterMove(DEFAULT_RETRY_COUNT);

    assertThat(partitions).containsOnly(0);
  }

  @Test
  void shouldStoreEveryRecordIfApplicationRetries() throws Exception {
    assertThat(sendAfterMove(0)).contains(0, 1);
  }

  /** Returns the partitions that store a record of the send. */
  private List<Integer> sendAfterMove(int retryCount) throws Exception {
    String topic = "retries-" + retryCount;
    runCommand("node balance off");
    runCommand("stream create %s --shards=2".formatted(topic));
    moveShard(topic, 0, "0,1,2");
    moveShard(topic, 1, "1,0,2");
    try (Program producer =
        new Program(
            "node %s %s %s %d"
                .formatted(
                    Programs.getScript("kafkajs_send.js"),
                    CLUSTER.getBootstrapServers(),
                    topic,
                    retryCount))) {
      producer.writeLine("before");
      await().atMost(LocalCluster.TIMEOUT).until(() -> producer.readOutput().contains("before"));
      moveShard(topic, 1, "0,1,2");
      producer.writeLine("after");
      producer.closeInput();
      assertThat(producer.awaitOutput()).contains("after");
    }
    return new KafkaClients(CLUSTER)
        .readRecords(topic, "k").stream()
            .filter(record -> record.value().equals("after"))
            .map(ConsumerRecord::partition)
            .toList();
  }

  private void moveShard(String topic, int index, String replicaIds) throws Exception {
    runCommand("node move %s %d --to %s --wait".formatted(topic, index, replicaIds));
    // The first replica must lead before the next send.
    runCommand("node wait");
  }

  private static void runCommand(String arguments) throws Exception {
    Program.run(
        "%s %s --server %s"
            .formatted(
                System.getProperty("onelog.launcher"),
                arguments,
                CLUSTER.getNode(0).getHttpAddress()));
  }
}

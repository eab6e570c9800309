package io.onelog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FenceProducersOptions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The heap share of transactional ids holds about 0.8 MB here. */
class TransactionLimitsIT {
  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(
          0,
          Map.of(
              "JAVA_OPTS",
              "-Xmx128m",
              "ONELOG_TUNING_STORAGE_WAL_BYTES",
              "16MiB",
              "ONELOG_TUNING_TRANSACTION_ID_EXPIRY",
              "15s"));

  @Test
  void shouldServeExistingIdWhileNewOnesWaitForExpiry() throws Exception {
    // Each counts as 60 KB.
    List<String> longIds =
        IntStream.range(0, 16).mapToObj(index -> index + "x".repeat(30_000)).toList();
    try (Admin admin = new KafkaClients(CLUSTER).createAdmin();
        var producer =
            KafkaClients.createTransactionalProducer(CLUSTER.getBootstrapServers(), "billing")) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("readings", 0, "d1", "1")).get();

      var creation =
          admin.fenceProducers(longIds, new FenceProducersOptions().timeoutMs(180_000)).all();
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> sumMetric("onelog_budget_refusals_total", "transactions") > 0);
      producer.send(new ProducerRecord<>("readings", 1, "d2", "1")).get();
      producer.commitTransaction();

      creation.get();
      assertThat(sumMetric("onelog_transaction_events_total", "id_expired")).isPositive();
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> admin.listTransactions().all().get().isEmpty());
    }
  }

  private static double sumMetric(String name, String label) throws Exception {
    double sum = 0;
    for (ClusterNode node : CLUSTER.getNodes()) {
      sum += node.fetchMetric(name, label);
    }
    return sum;
  }
}

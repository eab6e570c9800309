package io.onelog.systemtests.kafka;

import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A consume-transform-produce loop with librdkafka, which uses the protocol before KIP-890. */
class ExactlyOnceLibrdkafkaIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(1);

  @Test
  void shouldCopyEachReadingOnceThroughFailuresOfNodesAndApplications() throws Exception {
    try (BillingRun run = new BillingRun(CLUSTER, "copies", BillingRun.COPY);
        Program application = startCopier("first")) {
      run.awaitProgress(application);
      run.failCoordinators(application);
      run.failApplication(application, () -> startCopier("second"));
      run.finish(application);
    }
  }

  private static Program startCopier(String transactionalId) throws IOException {
    return new Program(
        Programs.formatPython("confluent_transactions.py")
            + " %s %s copies".formatted(CLUSTER.getBootstrapServers(), transactionalId));
  }
}

package io.onelog.systemtests.kafka;

import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The billing example, with Kafka Streams and {@code exactly_once_v2}. */
class ExactlyOnceStreamsIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(1);

  @Test
  void shouldGiveExactTotalsThroughFailuresOfNodesAndApplications(@TempDir Path directory)
      throws Exception {
    try (BillingRun run = new BillingRun(CLUSTER, "bills", BillingRun.RUNNING_TOTAL);
        Program application = startBilling(directory.resolve("first"))) {
      run.awaitProgress(application);
      run.failCoordinators(application);
      run.failApplication(application, () -> startBilling(directory.resolve("second")));
      run.finish(application);
    }
  }

  /** Without the cache, each reading has an output. */
  private static Program startBilling(Path stateDirectory) throws IOException {
    Path source = Path.of(System.getProperty("basedir")).resolveSibling("examples/Billing.java");
    return new Program(
        Programs.formatJava(
            "%s bootstrap.servers=%s state.dir=%s statestore.cache.max.bytes=0 session.timeout.ms=6000 heartbeat.interval.ms=500"
                .formatted(source, CLUSTER.getBootstrapServers(), stateDirectory)));
  }
}

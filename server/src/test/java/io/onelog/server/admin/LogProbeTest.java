package io.onelog.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.storage.StorageConfig;
import io.onelog.storage.log.SharedStore;
import io.onelog.storage.log.WalMark;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogProbeTest {
  @Test
  void shouldDetectHungDiskOfIdleStore() throws IOException {
    Simulator simulator = new Simulator(1);
    SimulatedProcess process = simulator.getHost("node").startProcess();
    SharedStore store =
        SharedStore.open(
            process.getEnvironment(),
            process.getFileSystem(),
            StorageConfig.SMALL,
            WalMark.NONE,
            List.of(process.getEnvironment()),
            _ -> 0);
    LogProbe probe = new LogProbe(process.getEnvironment().loop(), store);
    List<QueryResult> results = new ArrayList<>();

    probe.probeLog(results::add);
    simulator.runFor(Duration.ofSeconds(5));
    process.getHost().getDisk().setLatency(Duration.ofHours(1), Duration.ofHours(1));
    probe.probeLog(results::add);
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(results)
        .hasExactlyElementsOfTypes(QueryResult.Completed.class, QueryResult.Unavailable.class);
  }
}

package io.onelog.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class IdleVoterTest extends ClusterTestBase {
  /** {@code /health/stoppable} counts every voter that answers and does not report a lag. */
  @Test
  void shouldReportLagOfIdleVoterWhoseDiskHangs() {
    cluster.startVoters();
    simulator.runFor(TIMEOUT);
    int followerId = (getMetadata().getControllerId() + 1) % 3;

    getDisk(followerId).setLatency(Duration.ofHours(1), Duration.ofHours(1));
    simulator.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getNode(followerId).service().isVoterLagging()).isTrue();
  }
}

package io.onelog.metadata.service;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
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

    boolean isLagging = cluster.getNode(followerId).service().isVoterLagging();
    expectFailure("idle-hung-disk-passes-stop-check", () -> assertThat(isLagging).isTrue());
  }
}

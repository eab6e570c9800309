package io.onelog.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.MetadataConfig;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class VoterLagMonitorTest {
  private static final MetadataConfig CONFIG = MetadataConfig.DEFAULT;
  private static final Duration MAX_LAG = CONFIG.commandTimeout();

  private long appliedVersion;
  private long leaderVersion = 100;
  private final Simulator simulator = new Simulator(1);
  private final VoterLagMonitor monitor =
      new VoterLagMonitor(
          simulator.getHost("node0").startProcess(),
          CONFIG,
          () -> appliedVersion,
          () -> leaderVersion);

  @Test
  void shouldReportLagFromStartUntilVoterHasCaughtUp() {
    simulator.runFor(MAX_LAG.dividedBy(2));
    assertThat(monitor.isLagging()).isTrue();

    appliedVersion = leaderVersion;

    assertThat(monitor.isLagging()).isFalse();
  }

  @Test
  void shouldNotReportLagAgainAtFirstCommitAfterCatchUp() {
    appliedVersion = leaderVersion;
    assertThat(monitor.isLagging()).isFalse();

    leaderVersion++;

    assertThat(monitor.isLagging()).isFalse();
  }

  @Test
  void shouldAcceptVoterThatTrailsBusyLeaderByOneEntry() {
    for (int round = 0; round < 10; round++) {
      appliedVersion = leaderVersion++;
      simulator.runFor(MAX_LAG.dividedBy(2));
    }

    assertThat(monitor.isLagging()).isFalse();
  }

  @Test
  void shouldReportVoterThatStopsApplying() {
    appliedVersion = leaderVersion;
    simulator.runFor(MAX_LAG);
    leaderVersion++;

    simulator.runFor(MAX_LAG.dividedBy(2));
    assertThat(monitor.isLagging()).isFalse();
    simulator.runFor(MAX_LAG);
    assertThat(monitor.isLagging()).isTrue();
  }
}

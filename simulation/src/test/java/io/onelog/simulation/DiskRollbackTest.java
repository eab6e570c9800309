package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.DiskRollback;
import io.onelog.simulation.fault.Fault;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** P8: node 1 loses commits that only node 0 shares, because node 2 was absent. */
class DiskRollbackTest {
  private static final Duration LOAD_DURATION = Duration.ofMillis(500);
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(10);

  private final FixedScenario scenario = new FixedScenario();
  private final SimulatedNode holder = scenario.cluster.getNodes().get(0);
  private final SimulatedNode suspect = scenario.cluster.getNodes().get(1);
  private final SimulatedNode lagging = scenario.cluster.getNodes().get(2);
  private final SimulatedDisk disk = suspect.getHost().getDisk();

  @ParameterizedTest
  @CsvSource({
    "WHOLE_DIRECTORY, GRACEFUL_STOP, 5, PAUSE",
    "WHOLE_DIRECTORY, GRACEFUL_STOP, 0, CRASH",
    "WHOLE_DIRECTORY, CRASH, 1, CRASH",
    "WHOLE_DIRECTORY, POWER_LOSS, 2, POWER_LOSS",
    "WHOLE_DIRECTORY, PAUSE, 0, POWER_LOSS",
    "WHOLE_DIRECTORY, NODE_ISOLATION, 2, CRASH",
    "WAL_TAIL, GRACEFUL_STOP, 5, PAUSE",
    "WAL_TAIL, CRASH, 0, CRASH",
    "LOG_DIRECTORY, CRASH, 0, PAUSE",
    "IDENTITY_FILES, CRASH, 2, PAUSE"
  })
  void shouldWaitForAbsentHolder(
      DiskRollback rollback, Fault laggingFault, int copyDelaySeconds, Fault holderFault) {
    scenario.faults.injectFault(laggingFault, lagging);
    scenario.simulator.runUntil(
        () -> !(lagging.isStopping() && lagging.isRunning()), OUTAGE_DURATION);
    scenario.simulator.runFor(Duration.ofSeconds(copyDelaySeconds));
    SimulatedDisk.Image copy = disk.copyImage();
    long acknowledgedCount = commitMessages();
    scenario.faults.injectFault(holderFault, holder);
    scenario.faults.injectFault(Fault.POWER_LOSS, suspect);
    rollback.applyTo(disk, copy);

    scenario.simulator.getNetwork().heal();
    assertOutageWithoutHolder(acknowledgedCount);
  }

  /** The identity files show a plain power loss, so only their record of the log is evidence. */
  @ParameterizedTest
  @EnumSource(names = {"WAL_TAIL", "LOG_DIRECTORY"})
  void shouldDetectLostLogTailAfterPowerLossOfAllNodes(DiskRollback rollback) {
    SimulatedDisk.Image copy = disk.copyImage();
    long acknowledgedCount = commitMessages();
    scenario.faults.injectFault(Fault.POWER_LOSS_EVERYWHERE, suspect);
    rollback.applyTo(disk, copy);

    assertOutageWithoutHolder(acknowledgedCount);
  }

  private long commitMessages() {
    scenario.runLoad(LOAD_DURATION);
    scenario.simulator.runFor(OUTAGE_DURATION);
    assertThat(scenario.countAcknowledged()).isPositive();
    return scenario.countAcknowledged();
  }

  private void assertOutageWithoutHolder(long acknowledgedCount) {
    List.of(suspect, lagging).forEach(scenario.faults::runNode);
    scenario.runLoad(LOAD_DURATION);
    scenario.simulator.runFor(OUTAGE_DURATION);

    assertThat(scenario.countAcknowledged()).isEqualTo(acknowledgedCount);
    scenario.finishExactlyOnce();
  }
}

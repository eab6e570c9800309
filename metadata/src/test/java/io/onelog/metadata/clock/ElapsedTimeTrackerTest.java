package io.onelog.metadata.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ElapsedTimeTrackerTest extends ClockTestBase {
  private static final List<Integer> SOURCE_IDS = List.of(0, 1, 2);

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 30", "2, 0", "2, 30", "3, 0", "3, 30"})
  void shouldCountSuspensionWhileAnyNodeKeptRunning(int suspendedCount, int correctionSeconds) {
    long startMillis = getClock(0).getElapsedMillis();

    suspendForOneHour(NODE_IDS.subList(0, suspendedCount), correctionSeconds);

    assertAgeSeconds(startMillis, 3610 + correctionSeconds);
  }

  /** Every clock shows what it would after a step forward, which must expire nothing. */
  @Test
  void shouldTakeSuspensionOfAllHostsForStep() {
    long startMillis = getClock(0).getElapsedMillis();

    suspendForOneHour(NODE_IDS, 0);

    assertAgeSeconds(startMillis, 10);
  }

  @Test
  void shouldNotAgeAnythingByOneFastClockThatRestartedSourcesHaveFollowed() {
    long startMillis = getClock(0).getElapsedMillis();
    List<Integer> otherIds = List.of(1, 2, GATEWAY_ID);
    otherIds.forEach(id -> getHost(id).losePower());
    simulator.runFor(Duration.ofSeconds(10));
    getHost(0).setClockRate(10);
    simulator.runFor(Duration.ofSeconds(100));
    getHost(0).setClockRate(1);

    startOnePerSecond(otherIds);
    simulator.runFor(Duration.ofSeconds(17));

    assertAgeSeconds(startMillis, 130);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, GATEWAY_ID})
  void shouldRecognizeStepDuringRebootWhileOneHostKeptRunning(int runningId) {
    long startMillis = getClock(0).getElapsedMillis();
    List<Integer> rebootedIds = NODE_IDS.stream().filter(id -> id != runningId).toList();
    rebootedIds.forEach(id -> getHost(id).losePower());
    NODE_IDS.forEach(id -> getHost(id).adjustClock(Duration.ofDays(1)));
    simulator.runFor(Duration.ofSeconds(100));

    startOnePerSecond(rebootedIds);
    simulator.runFor(Duration.ofSeconds(17));

    for (int nodeId : NODE_IDS) {
      ClusterClock clock = getClock(nodeId);
      assertThat(clock.getDeliveryReference().computeAgeMillis(startMillis))
          .isCloseTo(120_000, within(100L));
      assertThat(clock.getRetentionReference().computeAgeMillis(startMillis))
          .isBetween(runningId == GATEWAY_ID ? 19_000L : 119_900L, 120_100L);
    }
  }

  @Test
  void shouldKeepAgeOfMessageFromBeforeCorrectionOfRebootedClocks() {
    rebootAllHostsWithStep(Duration.ofDays(1));
    long startMillis = getClock(0).getElapsedMillis();

    stepAllClocks(Duration.ofDays(-1));
    assertAgeSeconds(startMillis, 20);
    stepAllClocks(Duration.ofDays(1));
    assertAgeSeconds(startMillis, 40);
  }

  @Test
  void shouldContinueFromSavedTimeIfRebootedClocksAreBehind() {
    long startMillis = getClock(0).getElapsedMillis();

    rebootAllHostsWithStep(Duration.ofDays(-4000));
    stepAllClocks(Duration.ofDays(4000));

    assertAgeSeconds(startMillis, 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRestoreTimelineThatMostSourcesHaveLost(boolean isHolderRunning) throws IOException {
    long startMillis = getClock(0).getElapsedMillis();
    stepAllClocks(Duration.ofDays(40));
    List<Integer> stoppedIds = isHolderRunning ? SOURCE_IDS : NODE_IDS;
    List<Integer> erasedIds = isHolderRunning ? SOURCE_IDS : List.of(0, 1);
    stoppedIds.forEach(this::stopNode);
    for (int nodeId : erasedIds) {
      getHost(nodeId)
          .startProcess()
          .getFileSystem()
          .replaceFile("agreed-time", ByteBuffer.allocate(1));
      startNode(nodeId);
    }
    simulator.runFor(Duration.ofSeconds(5));

    stoppedIds.stream().filter(id -> !erasedIds.contains(id)).forEach(this::startNode);
    simulator.runFor(Duration.ofSeconds(5));

    assertAgeSeconds(startMillis, 30);
  }

  @Test
  void shouldCountOutageByMonotonicClockOfSourceThatMissedEarlierStep() {
    long startMillis = getClock(0).getElapsedMillis();
    simulator.getNetwork().partition(List.of("node1"), List.of("node0", "node2", "node3"));
    stepAllClocks(Duration.ofMinutes(17));
    NODE_IDS.forEach(this::stopNode);
    simulator.getNetwork().heal();
    stepAllClocks(Duration.ofMinutes(-5));

    List.of(0, 1).forEach(this::startNode);
    simulator.runFor(Duration.ofSeconds(5));

    assertAgeSeconds(startMillis, 45);
  }

  @Test
  void shouldRestoreTimelineFromControllerAfterEveryNodeHasLostIt() throws IOException {
    long startMillis = getClock(0).getElapsedMillis();
    stepAllClocks(Duration.ofDays(40));
    NODE_IDS.forEach(this::stopNode);
    ClusterMetadata registered =
        new ClusterMetadataBuilder()
            .updateMembership(membership -> membership.withTimeline(savedTimeline))
            .build();
    startSourcesWithoutFiles();
    simulator.runFor(Duration.ofSeconds(5));

    SOURCE_IDS.forEach(nodeId -> nodes[nodeId].view().publish(registered));

    assertAgeSeconds(startMillis, 25);
  }

  @Test
  void shouldNotTakeStepForElapsedTimeFromSourcesThatHaveLostTheirFiles() throws IOException {
    long startMillis = getClock(0).getElapsedMillis();
    SOURCE_IDS.forEach(this::stopNode);
    stepAllClocks(Duration.ofMinutes(7));

    startSourcesWithoutFiles();
    simulator.runFor(Duration.ofSeconds(10));

    assertAgeSeconds(startMillis, 30);
  }

  @Test
  void shouldCountOutageByOneMonotonicClockIfWallClocksPrecedeLastAgreement() {
    long startMillis = getClock(0).getElapsedMillis();
    NODE_IDS.forEach(this::stopNode);
    getHost(1).losePower();
    stepAllClocks(Duration.ofMinutes(-7));

    List.of(0, 1).forEach(this::startNode);
    simulator.runFor(Duration.ofSeconds(5));

    assertAgeSeconds(startMillis, 25);
  }

  @ParameterizedTest
  @ValueSource(ints = {-60, 60})
  void shouldRecognizeStepAfterRollingRebootWithoutAgreement(int stepMinutes) {
    long startMillis = getClock(0).getElapsedMillis();
    stopNode(GATEWAY_ID);
    SOURCE_IDS.forEach(id -> getHost(id).adjustClock(Duration.ofMinutes(id + 1)));
    simulator.runFor(Duration.ofSeconds(10));
    for (int nodeId : SOURCE_IDS) {
      getHost(nodeId).losePower();
      startNode(nodeId);
      simulator.runFor(Duration.ofSeconds(10));
    }

    SOURCE_IDS.forEach(id -> getHost(id).correctClock());
    stepAllClocks(Duration.ofMinutes(stepMinutes));

    assertAgeSeconds(startMillis, 60);
  }

  private void startSourcesWithoutFiles() throws IOException {
    image = ClusterMetadata.EMPTY;
    for (int nodeId : SOURCE_IDS) {
      getHost(nodeId)
          .startProcess()
          .getFileSystem()
          .replaceFile("agreed-time", ByteBuffer.allocate(1));
      startNode(nodeId);
    }
  }

  @Test
  void shouldObserveOnlyTheStepsSinceItsStart() {
    stepAllClocks(Duration.ofDays(40));
    stopNode(GATEWAY_ID);
    startNode(GATEWAY_ID);
    simulator.runFor(Duration.ofSeconds(2));

    stepAllClocks(Duration.ofHours(1));

    assertThat(getClock(GATEWAY_ID).getObservedStepMillis()).isCloseTo(3_600_000, within(100L));
  }

  private void startOnePerSecond(List<Integer> nodeIds) {
    for (int nodeId : nodeIds) {
      startNode(nodeId);
      simulator.runFor(Duration.ofSeconds(1));
    }
  }

  private void rebootAllHostsWithStep(Duration step) {
    NODE_IDS.forEach(id -> getHost(id).losePower());
    NODE_IDS.forEach(id -> getHost(id).adjustClock(step));
    startCluster();
  }

  /** The hosts' wall clocks are corrected {@code correctionSeconds} after they resume. */
  private void suspendForOneHour(List<Integer> nodeIds, int correctionSeconds) {
    nodeIds.forEach(id -> nodes[id].process().pause());
    nodeIds.forEach(id -> getHost(id).setClockRate(0));
    simulator.runFor(Duration.ofHours(1));
    nodeIds.forEach(id -> getHost(id).setClockRate(1));
    nodeIds.forEach(id -> nodes[id].process().resume());
    simulator.runFor(Duration.ofSeconds(correctionSeconds));
    nodeIds.forEach(id -> getHost(id).correctClock());
    simulator.runFor(Duration.ofSeconds(10));
  }
}

package io.onelog.metadata.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.transport.Endpoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClockSynchronizerTest extends ClockTestBase {
  @ParameterizedTest
  @CsvSource({"0, PT6H", "1, -PT6H", "2, P4000D", "3, P40D", "3, -P4000D", "0, PT3S", "0, PT1.5S"})
  void shouldIgnoreAndReportStepOfOneClock(int nodeId, Duration step) {
    getHost(nodeId).adjustClock(step);
    assertTrueTimeFor(30, MAX_ERROR_MILLIS);

    assertStates(ClockState.AGREED);
    ClockReport report = nodes[nodeId].synchronizer().getReport();
    assertThat(report.skewMillis()).isCloseTo(step.toMillis(), within(MAX_ERROR_MILLIS));
    assertThat(report.isSkewed()).isEqualTo(step.abs().toSeconds() > 2);
  }

  @ParameterizedTest
  @CsvSource({"0, P40D", "0, -P40D", "3, P40D", "3, -P40D"})
  void shouldTakeClusterTimeWhenBootingWithWrongClock(int nodeId, Duration step) {
    stopNode(nodeId);
    getHost(nodeId).adjustClock(step);
    startNode(nodeId);
    assertThat(getClock(nodeId).hasBounds()).isFalse();
    assertThat(getClock(nodeId).getAgreedMillis()).isZero();

    assertTrueTimeFor(10, MAX_ERROR_MILLIS);
    assertStates(ClockState.AGREED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"P40D", "-P40D"})
  void shouldPauseOnlyDeletionWhileOneNodeIsDownAndAnotherWrong(Duration step) {
    stopNode(2);
    getHost(0).adjustClock(step);
    assertTrueTimeFor(5, MAX_ERROR_MILLIS);
    long agreedMillis = getClock(1).getAgreedMillis();
    long uptimeMillis = getClock(1).getAgreedUptimeMillis();
    stopNode(0);
    startNode(0);
    assertTrueTimeFor(60, MAX_ERROR_MILLIS);

    assertStates(ClockState.HOLDOVER);
    assertThat(getClock(1).getAgreedMillis()).isEqualTo(agreedMillis);
    startNode(2);
    assertTrueTimeFor(3, MAX_ERROR_MILLIS);
    assertStates(ClockState.AGREED);
    assertThat(getClock(1).getAgreedMillis()).isEqualTo(getClock(1).getTimeMillis());
    assertThat(getClock(1).getAgreedUptimeMillis() - uptimeMillis).isBetween(1L, 3000L);
  }

  @Test
  void shouldNotCombineClocksThatAreWrongOneAfterAnother() {
    getHost(0).adjustClock(Duration.ofHours(6));
    assertTrueTimeFor(10, MAX_ERROR_MILLIS);
    nodes[0].process().pause();
    getHost(0).correctClock();
    getHost(1).adjustClock(Duration.ofHours(6));

    assertTrueTimeFor(20, MAX_ERROR_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 0.99, 1.01, 2, 10})
  void shouldBoundErrorOfWrongClockRate(double rate) {
    long uptimeMillis = getClock(0).getAgreedUptimeMillis();
    getHost(0).setClockRate(rate);
    assertTrueTimeFor(300, 5000);

    assertThat(nodes[0].synchronizer().getReport().isSkewed()).isTrue();
    assertThat(getClock(0).getAgreedUptimeMillis() - uptimeMillis).isLessThan(305_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"P40D", "-P40D"})
  void shouldFollowClocksThatAreCorrectedTogether(Duration step) {
    NODE_IDS.forEach(this::stopNode);
    NODE_IDS.forEach(id -> getHost(id).adjustClock(step));
    startCluster();
    NODE_IDS.forEach(id -> getHost(id).correctClock());
    simulator.runFor(Duration.ofSeconds(10));

    assertTrueTimeFor(1, MAX_ERROR_MILLIS);
    assertStates(ClockState.AGREED);
    assertThat(getClock(0).getAgreedUptimeMillis()).isBetween(2_000L, 13_000L);
  }

  @Test
  void shouldNotReverseTimeForSmallCorrection() {
    long previousMillis = getClock(0).getTimeMillis();
    NODE_IDS.forEach(id -> getHost(id).adjustClock(Duration.ofSeconds(-1)));
    for (int count = 0; count < 300; count++) {
      simulator.runFor(Duration.ofMillis(10));
      assertThat(getClock(0).getTimeMillis()).isGreaterThanOrEqualTo(previousMillis);
      previousMillis = getClock(0).getTimeMillis();
    }

    assertThat(previousMillis).isCloseTo(getClock(0).getHostMillis(), within(MAX_ERROR_MILLIS));
  }

  @Test
  void shouldAgreeAfterDaysOfDowntimeWithOneWrongClock() {
    NODE_IDS.forEach(this::stopNode);
    simulator.runFor(Duration.ofDays(5));
    getHost(0).adjustClock(Duration.ofDays(-5));
    startCluster();

    assertTrueTimeFor(10, MAX_ERROR_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({
    "PT1M, P40D",
    "PT1M, -PT6H",
    "P5D, -PT6H",
    "P5D, -P4000D",
    "PT1H, P40D",
    "PT6H, -PT6H"
  })
  void shouldChooseClockThatHasRunSinceLastAgreement(Duration downtime, Duration step) {
    NODE_IDS.forEach(this::stopNode);
    simulator.runFor(downtime);
    getHost(0).adjustClock(step);
    List.of(0, 1, GATEWAY_ID).forEach(this::startNode);
    simulator.runFor(Duration.ofSeconds(1));

    assertTrueTimeFor(1200, MAX_ERROR_MILLIS);
    assertStates(ClockState.UNSYNCHRONIZED);
    assertThat(getClock(0).getAgreedMillis()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"PT6H, -PT6H, PT0S", "PT10M, -PT5M, PT0S", "P5D, -P4000D, PT0S", "PT1M, P40D, P40D"})
  void shouldNeverStampTooEarlyAfterPowerLoss(Duration downtime, Duration step, Duration lead) {
    NODE_IDS.forEach(id -> getHost(id).losePower());
    simulator.runFor(downtime);
    getHost(0).adjustClock(step);
    List.of(0, 1).forEach(this::startNode);
    simulator.runFor(Duration.ofSeconds(2));
    nodes[1].process().pause();
    simulator.runFor(Duration.ofSeconds(10));

    long trueMillis = getHost(0).getTrueTimeMillis();
    assertThat(getClock(0).getTimeMillis())
        .isCloseTo(trueMillis + lead.toMillis(), within(MAX_ERROR_MILLIS));
    assertThat(getClock(0).getEarliestMillis()).isLessThan(trueMillis + MAX_ERROR_MILLIS);
    assertThat(getClock(0).getAgreedMillis()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"PT3H", "-PT3H"})
  void shouldKeepTrueTimeWithinBoundsWhenRightClockStepsBeforeAgreement(Duration step) {
    NODE_IDS.forEach(id -> getHost(id).losePower());
    simulator.runFor(Duration.ofDays(1));
    getHost(1).adjustClock(step);
    List.of(0, 1).forEach(this::startNode);
    simulator.runFor(Duration.ofSeconds(2));
    stopNode(1);
    getHost(0).adjustClock(step.multipliedBy(2));
    simulator.runFor(Duration.ofSeconds(1));

    long trueMillis = getHost(0).getTrueTimeMillis();
    assertThat(getClock(0).getEarliestMillis()).isLessThan(trueMillis + MAX_ERROR_MILLIS);
    assertThat(getClock(0).getTimeMillis()).isGreaterThan(trueMillis - MAX_ERROR_MILLIS);
  }

  @Test
  void shouldNotLetSingleVoterDecideBeforeStorageNodesAreKnown() {
    NODE_IDS.forEach(this::stopNode);
    voterIds = Set.of(0);
    NODE_IDS.forEach(this::startNode);
    simulator.runFor(Duration.ofSeconds(10));

    assertStates(ClockState.UNSYNCHRONIZED);
  }

  @Test
  void shouldNotPreferRebootedClockThatIsBehindByItsPreviousUptime() {
    simulator.runFor(Duration.ofMinutes(10));
    Duration uptime = Duration.ofNanos(simulator.getNowNanos());

    long errorMillis = restartTwoSourcesAfterPowerLoss(uptime.negated());

    assertThat(errorMillis).isGreaterThan(-MAX_ERROR_MILLIS);
  }

  @Test
  void shouldExcludeForwardStepFromAgesOnEveryNodeAndAfterRestart() {
    long startMillis = getClock(0).getElapsedMillis();
    stopNode(2);
    NODE_IDS.forEach(id -> getHost(id).adjustClock(Duration.ofDays(40)));
    simulator.runFor(Duration.ofSeconds(20));
    startNode(2);
    simulator.runFor(Duration.ofSeconds(10));
    assertAgeSeconds(startMillis, 30, 30);

    NODE_IDS.forEach(this::stopNode);
    startCluster();
    assertThat(getClock(GATEWAY_ID).getDeliveryReference().computeAgeMillis(startMillis))
        .isCloseTo(32_000, within(100L));

    NODE_IDS.forEach(id -> getHost(id).correctClock());
    simulator.runFor(Duration.ofSeconds(18));
    assertThat(getClock(0).getRetentionReference().subtractAge(50_000))
        .isCloseTo(startMillis, within(100L));
  }

  @ParameterizedTest
  @CsvSource({"false, 3610", "true, 10"})
  void shouldExcludeOnlyEstimatedDowntimeFromRetention(boolean reboots, long retentionAgeSeconds) {
    long startMillis = getClock(0).getElapsedMillis();
    NODE_IDS.forEach(reboots ? id -> getHost(id).losePower() : this::stopNode);
    simulator.runFor(Duration.ofHours(1));
    startCluster();
    simulator.runFor(Duration.ofSeconds(8));

    assertAgeSeconds(startMillis, 3610, retentionAgeSeconds);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldCountOutageTowardAges(int stoppedCount) {
    long startMillis = getClock(0).getElapsedMillis();
    NODE_IDS.subList(0, stoppedCount).forEach(this::stopNode);
    simulator.runFor(Duration.ofSeconds(100));
    NODE_IDS.subList(0, stoppedCount).forEach(this::startNode);
    simulator.runFor(Duration.ofSeconds(10));

    assertAgeSeconds(startMillis, 110, 110);
  }

  @Test
  void shouldExcludeForwardStepDuringDowntimeWithoutReboot() {
    long startMillis = getClock(0).getElapsedMillis();
    NODE_IDS.forEach(this::stopNode);
    NODE_IDS.forEach(id -> getHost(id).adjustClock(Duration.ofDays(40)));
    simulator.runFor(Duration.ofSeconds(100));
    startCluster();

    assertAgeSeconds(startMillis, 102, 102);
  }

  /** Both histories give every node the same disk and the same clocks. */
  @ParameterizedTest
  @CsvSource({"P1D, PT0S", "PT0S, P1D"})
  void shouldSkipButNotDeleteMessagesByWallClocksAfterRebootOfAllHosts(
      Duration step, Duration downtime) {
    long startMillis = getClock(0).getElapsedMillis();
    NODE_IDS.forEach(id -> getHost(id).losePower());
    NODE_IDS.forEach(id -> getHost(id).adjustClock(step));
    simulator.runFor(downtime);
    startCluster();

    assertAgeSeconds(startMillis, 86_402, 2);
  }

  @Test
  void shouldKeepMessageUntilStepDuringRebootIsCorrected() {
    long startMillis = getClock(0).getElapsedMillis();
    NODE_IDS.forEach(id -> getHost(id).losePower());
    NODE_IDS.forEach(id -> getHost(id).adjustClock(Duration.ofDays(1)));
    startCluster();
    assertThat(getClock(0).getMessageRemovalReference().computeAgeMillis(startMillis))
        .isLessThan(3000);

    stepAllClocks(Duration.ofDays(-1));

    assertThat(getClock(0).getDeliveryReference().computeAgeMillis(startMillis))
        .isCloseTo(22_000, within(100L));
  }

  @Test
  void shouldAgeMessageAcrossCorrectedBackwardStep() {
    long startMillis = getClock(0).getElapsedMillis();
    NODE_IDS.forEach(id -> getHost(id).adjustClock(Duration.ofHours(-1)));
    simulator.runFor(Duration.ofSeconds(40));
    long slowMillis = getClock(0).getElapsedMillis();
    NODE_IDS.forEach(id -> getHost(id).correctClock());
    simulator.runFor(Duration.ofSeconds(10));
    assertTrueTimeFor(1, MAX_ERROR_MILLIS);

    assertThat(getClock(0).getDeliveryReference().computeAgeMillis(slowMillis))
        .isCloseTo(11_000, within(100L));
    for (int nodeId : NODE_IDS) {
      assertThat(getClock(nodeId).getDeliveryReference().computeAgeMillis(startMillis))
          .isCloseTo(51_000, within(100L));
    }
  }

  @Test
  void shouldNotAgeMessageByCorrectionThatItsNodeHasMissed() {
    long slowMillis = readTimeOnNodeThatMissesCorrection();

    assertThat(getClock(GATEWAY_ID).getDeliveryReference().computeAgeMillis(slowMillis))
        .isLessThan(100_000);
  }

  @Test
  void shouldNotAgeMessageByCorrectionThatAnotherNodeHasMissed() {
    registerStorageNodes(4);
    long slowMillis = readTimeOnNodeThatMissesCorrection();
    stopNode(1);
    startNode(1);
    simulator.runFor(Duration.ofSeconds(2));

    for (int nodeId : NODE_IDS) {
      assertThat(getClock(nodeId).getDeliveryReference().computeAgeMillis(slowMillis))
          .isLessThan(100_000);
    }
  }

  @Test
  void shouldNotAgeMessageByCorrectionWhileItsNodeIsUnreachable() {
    registerStorageNodes(4);
    stepAllClocks(Duration.ofHours(-1));
    stepClocksWithoutNode3();

    long slowMillis = getClock(3).getElapsedMillis();
    long ageMillis = getClock(0).getDeliveryReference().computeAgeMillis(slowMillis);
    assertThat(ageMillis).isLessThan(80_000);
  }

  @Test
  void shouldKeepAgeOfEarlierMessageAfterAllStorageNodesConfirmCorrection() {
    registerStorageNodes(4);
    long startMillis = getClock(0).getElapsedMillis();
    stepAllClocks(Duration.ofMinutes(-2));
    stepAllClocks(Duration.ofMinutes(2));
    simulator.runFor(Duration.ofSeconds(200));

    for (int nodeId : NODE_IDS) {
      assertThat(getClock(nodeId).getDeliveryReference().computeAgeMillis(startMillis))
          .isCloseTo(240_000, within(100L));
    }
  }

  @Test
  void shouldLearnStepFromStorageNodeThatReachesSources() {
    registerStorageNodes(5);
    TestNode follower = createNode(4);
    follower
        .process()
        .execute(() -> follower.messenger().send(Endpoint.ofNode(3), new ClockRequest(0, 0, 0)));
    stepAllClocks(Duration.ofHours(-1));

    stepClocksWithoutNode3();

    assertTrueTimeFor(1, MAX_ERROR_MILLIS);
  }

  private void registerStorageNodes(int nodeCount) {
    image = new ClusterMetadataBuilder().addNodes(nodeCount).build();
    NODE_IDS.forEach(this::stopNode);
    startCluster();
  }

  private void stepClocksWithoutNode3() {
    simulator.getNetwork().partition(List.of("node3"), List.of("node0", "node1", "node2"));
    stepAllClocks(Duration.ofHours(1));
    simulator.runFor(Duration.ofSeconds(60));
  }

  private long readTimeOnNodeThatMissesCorrection() {
    stepAllClocks(Duration.ofHours(-1));
    stepClocksWithoutNode3();
    long slowMillis = getClock(GATEWAY_ID).getElapsedMillis();

    simulator.getNetwork().heal();
    simulator.runFor(Duration.ofSeconds(20));
    assertTrueTimeFor(1, MAX_ERROR_MILLIS);
    return slowMillis;
  }

  @Test
  void shouldAgeMessageFromRepeatedIntervalByItsFirstPass() {
    simulator.runFor(Duration.ofSeconds(60));
    long startMillis = getClock(0).getElapsedMillis();
    stepAllClocks(Duration.ofMinutes(-2));
    simulator.runFor(Duration.ofSeconds(100));
    stepAllClocks(Duration.ofMinutes(2));

    long ageMillis = getClock(0).getDeliveryReference().computeAgeMillis(startMillis);
    assertThat(ageMillis).isCloseTo(140_000, within(100L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-1 2", "1 -1 1", "1 -2 2", "-1 -1 2", "-2 1 1", "-1 1 -1 1", "-1 1 1"})
  void shouldKeepAllAgesExactAfterSteps(String stepHours) {
    Map<Long, Long> trueMillisByStart = new HashMap<>();
    for (String hours : stepHours.split(" ", -1)) {
      trueMillisByStart.put(getClock(0).getElapsedMillis(), getHost(0).getTrueTimeMillis());
      stepAllClocks(Duration.ofHours(Long.parseLong(hours)));
    }

    trueMillisByStart.forEach(
        (startMillis, trueMillis) ->
            assertAgeSeconds(startMillis, (getHost(0).getTrueTimeMillis() - trueMillis) / 1000));
  }

  @Test
  void shouldNotStampByOneClockThatIsAheadAfterPowerLoss() {
    restartTwoSourcesAfterPowerLoss(Duration.ofDays(40));
    startNode(GATEWAY_ID);
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(listRunningNodes()).allMatch(node -> node.process().getClock().isAmbiguous());

    getHost(0).correctClock();
    simulator.runFor(Duration.ofSeconds(2));

    assertThat(listRunningNodes()).noneMatch(node -> node.process().getClock().isAmbiguous());
    assertTrueTimeFor(1, MAX_ERROR_MILLIS);
  }

  /** Returns the error of cluster time once node 0's clock has moved by {@code step}. */
  private long restartTwoSourcesAfterPowerLoss(Duration step) {
    NODE_IDS.forEach(id -> getHost(id).losePower());
    simulator.runFor(Duration.ofDays(1));
    getHost(0).adjustClock(step);
    List.of(0, 1).forEach(this::startNode);
    simulator.runFor(Duration.ofSeconds(2));
    return getClock(1).getTimeMillis() - getHost(1).getTrueTimeMillis();
  }
}

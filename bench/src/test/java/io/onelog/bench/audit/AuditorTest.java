package io.onelog.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.onelog.bench.TestPlans;
import io.onelog.bench.audit.AuditResult.Reader;
import io.onelog.bench.audit.RecordedRun.Message;
import io.onelog.bench.workload.Credentials;
import io.onelog.bench.workload.RunPlan;
import java.util.Collections;
import java.util.List;
import org.assertj.core.groups.Tuple;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AuditorTest {
  private static final String GROUP = Findings.getGroupScope(0);

  private final RecordedRun run = new RecordedRun(2);

  @Test
  void shouldPassCorrectRun() {
    AuditResult result = run.audit();

    assertThat(result.isClean()).isTrue();
    assertThat(result.readings()).isEqualTo(new AuditResult.Totals(10, 10));
    assertThat(result.readers())
        .containsExactly(new Reader(GROUP, 10, 0), new Reader(Findings.COMMANDS, 10, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 9})
  void shouldFailOnLostReading(int index) {
    run.log.remove(index);

    AuditResult result = run.audit();

    assertFindings(result, tuple(GROUP, FindingKind.LOST, 1L));
    assertThat(result.readers().getFirst().readCount()).isEqualTo(9);
  }

  @Test
  void shouldReportLastCommandsOfOfflineDeviceAsUndelivered() {
    run.offlineDevices.add(0);
    run.commands.removeIf(command -> command.sequence() >= 3);
    run.commands.removeFirst();

    assertFindings(
        run.audit(),
        tuple(Findings.COMMANDS, FindingKind.LOST, 3L),
        tuple(Findings.COMMANDS, FindingKind.UNDELIVERED, 2L));
  }

  @ParameterizedTest
  @CsvSource({
    "3,2,0,",
    "2,1,2,",
    "4,1,0,WRONG_OUTCOME",
    "2,3,0,WRONG_OUTCOME",
    "3,1,0,LOST",
    "3,2,1,DUPLICATED"
  })
  void shouldCompareOutcomesWithThreeReceivedCommandsOfFive(
      int deliveredCount, int expiredCount, int unconfirmedCount, @Nullable FindingKind fault) {
    RecordedRun expiring = new RecordedRun(2, 8);
    expiring.commands.removeAll(List.of(new Message(0, 1), new Message(0, 4)));
    expiring.outcomes.add(
        new Ledgers.OutcomeLedger(
            new int[] {deliveredCount, 5},
            new int[] {expiredCount, 0},
            new int[] {unconfirmedCount, 0}));

    AuditResult result = expiring.audit();

    assertThat(result.expiredCommandCount()).isEqualTo(2);
    if (fault == null) {
      assertThat(result.findings()).isEmpty();
    } else {
      assertFindings(result, tuple(Findings.OUTCOMES, fault, 1L));
    }
  }

  @Test
  void shouldFailOnReorderedReading() {
    Collections.swap(run.log, 2, 4);

    assertFindings(run.audit(), tuple(GROUP, FindingKind.REORDERED, 1L));
  }

  @Test
  void shouldAllowAnyOrderBetweenDevices() {
    Collections.swap(run.log, 2, 3);

    assertThat(run.audit().isClean()).isTrue();
  }

  @Test
  void shouldFailOnQos2DuplicateEvenAfterRetransmission() {
    run.readingsSent.disconnectCounts()[0] = 1;
    run.readingsSent.retransmissionCounts()[0] = 1;
    run.log.add(new Message(0, 2));

    assertFindings(run.audit(), tuple(GROUP, FindingKind.DUPLICATED, 1L));
  }

  @Test
  void shouldFailOnQos1DuplicateOfDeviceThatDidNotRetransmit() {
    RecordedRun qos1 = new RecordedRun(1);
    qos1.readingsSent.retransmissionCounts()[1] = 1;
    qos1.log.add(new Message(0, 2));

    assertFindings(qos1.audit(), tuple(GROUP, FindingKind.DUPLICATED, 1L));
  }

  @Test
  void shouldAllowOneQos1DuplicatePerRetransmission() {
    RecordedRun qos1 = new RecordedRun(1);
    qos1.readingsSent.retransmissionCounts()[0] = 2;
    qos1.log.addAll(List.of(new Message(0, 2), new Message(0, 3), new Message(0, 4)));

    AuditResult result = qos1.audit();

    assertFindings(result, tuple(GROUP, FindingKind.DUPLICATED, 1L));
    assertThat(result.readers().getFirst().allowedDuplicateCount()).isEqualTo(2);
  }

  @Test
  void shouldAllowQos0LossOnlyForDisconnectedDevice() {
    RecordedRun qos0 = new RecordedRun(0);
    qos0.readingsSent.disconnectCounts()[0] = 1;
    qos0.log.removeAll(List.of(new Message(0, 1), new Message(0, 4), new Message(1, 1)));

    assertFindings(qos0.audit(), tuple(GROUP, FindingKind.LOST, 1L));
  }

  @Test
  void shouldFailOnHoleAmongUnacknowledgedReadings() {
    run.readingsSent.acknowledgedCounts()[0] = 3;
    run.log.remove(new Message(0, 3));

    assertFindings(
        run.audit(),
        tuple(GROUP, FindingKind.SKIPPED, 1L),
        tuple(Findings.READINGS, FindingKind.UNACKNOWLEDGED, 2L));
  }

  @Test
  void shouldNotReportRefusedReadingsAsLost() {
    refuseSecondAndThirdReadings();

    assertFindings(
        run.audit(),
        tuple(GROUP, FindingKind.SKIPPED, 2L),
        tuple(Findings.READINGS, FindingKind.UNACKNOWLEDGED, 2L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4})
  void shouldFailOnLostReadingBesideRefusedOnes(int sequence) {
    refuseSecondAndThirdReadings();
    run.log.remove(new Message(0, sequence));

    assertFindings(
        run.audit(),
        tuple(GROUP, FindingKind.LOST, 1L),
        tuple(GROUP, FindingKind.SKIPPED, 2L),
        tuple(Findings.READINGS, FindingKind.UNACKNOWLEDGED, 2L));
  }

  private void refuseSecondAndThirdReadings() {
    run.readingsSent.acknowledgedCounts()[0] = 3;
    run.readingsSent.refusals().add(new Ledgers.Gap(0, 1, 3));
    run.log.removeAll(List.of(new Message(0, 1), new Message(0, 2)));
  }

  @Test
  void shouldFailOnReadingThatWasNeverSent() {
    run.log.add(new Message(0, RecordedRun.MESSAGES_PER_DEVICE));

    assertFindings(run.audit(), tuple(GROUP, FindingKind.CORRUPTED, 1L));
  }

  @Test
  void shouldFailOnFlippedBit() {
    var records = run.createRecords();
    records.get(3).value()[200] ^= 1;

    assertFindings(
        run.audit(run.consume(0, records)),
        tuple(GROUP, FindingKind.CORRUPTED, 1L),
        tuple(GROUP, FindingKind.LOST, 1L));
  }

  @Test
  void shouldFailOnKeyOfAnotherDevice() {
    var records = run.createRecords();
    records.set(3, TestPlans.createRecord(3, run.plan.getDeviceId(0), records.get(3).value()));

    assertFindings(
        run.audit(run.consume(0, records)),
        tuple(GROUP, FindingKind.CORRUPTED, 1L),
        tuple(GROUP, FindingKind.LOST, 1L));
  }

  @Test
  void shouldIgnoreRecordsOfAnotherRun() {
    RunPlan other =
        new RunPlan(
            run.plan.runId() + 1, run.plan.workload(), List.of(), List.of(), Credentials.NONE);
    var records = run.createRecords();
    records.add(TestPlans.createReading(other, records.size(), 0, 0));

    assertThat(run.audit(run.consume(0, records)).isClean()).isTrue();
  }

  @Test
  void shouldFailOnOffsetGap() {
    var records = run.createRecords();
    records.set(9, TestPlans.createReading(run.plan, 12, 1, 4));

    assertFindings(run.audit(run.consume(0, records)), tuple(GROUP, FindingKind.OFFSET_GAP, 3L));
  }

  @Test
  void shouldFailIfGroupStopsBeforeEndOffset() {
    var records = run.createRecords();
    run.log.add(new Message(0, 4));

    assertFindings(run.audit(run.consume(0, records)), tuple(GROUP, FindingKind.OFFSET_GAP, 1L));
  }

  @Test
  void shouldFailIfOffsetsRepeatWithoutRebalance() {
    var records = run.createRecords();
    records.addAll(List.copyOf(records.subList(7, 10)));

    assertFindings(run.audit(run.consume(0, records)), tuple(GROUP, FindingKind.OFFSET_RESET, 1L));
  }

  @Test
  void shouldFailIfGroupsReadDifferentOrders() {
    GroupTracker first = run.consume(0, run.createRecords());
    Collections.swap(run.log, 2, 3);
    GroupTracker second = run.consume(1, run.createRecords());

    assertFindings(
        run.audit(first, second),
        tuple(Findings.getGroupScope(1), FindingKind.GROUP_DISAGREEMENT, 1L));
  }

  @Test
  void shouldFailOnLostReorderedAndDuplicatedCommands() {
    run.commands.remove(new Message(1, 4));
    Collections.swap(run.commands, 0, 2);
    run.commands.add(new Message(0, 3));
    run.readingsSent.disconnectCounts()[0] = 1;

    assertFindings(
        run.audit(),
        tuple(Findings.COMMANDS, FindingKind.LOST, 1L),
        tuple(Findings.COMMANDS, FindingKind.REORDERED, 1L),
        tuple(Findings.COMMANDS, FindingKind.DUPLICATED, 1L));
  }

  @Test
  void shouldAllowQos1CommandDuplicateOnlyForDisconnectedDevice() {
    RecordedRun qos1 = new RecordedRun(1);
    qos1.readingsSent.disconnectCounts()[0] = 1;
    qos1.commands.addAll(List.of(new Message(0, 3), new Message(0, 4), new Message(1, 4)));

    assertFindings(qos1.audit(), tuple(Findings.COMMANDS, FindingKind.DUPLICATED, 1L));
  }

  private static void assertFindings(AuditResult result, Tuple... expected) {
    assertThat(result.isClean()).isFalse();
    assertThat(result.findings())
        .extracting(Finding::scope, Finding::fault, Finding::count)
        .containsExactlyInAnyOrder(expected);
  }
}

package io.onelog.bench.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class OutcomeTrackerTest {
  private final Findings findings = new Findings();
  private final OutcomeTracker tracker = new OutcomeTracker("rd", 2, false, findings);

  @Test
  void shouldCountDeliveredCommandsOfThisRunOnly() throws IOException {
    recordOutcome("rd1", "delivered", 3);
    recordOutcome("other", "expired", 4);
    recordOutcome("rd1", "delivered", 5);

    assertThat(tracker.getLedger().deliveredCounts()).containsExactly(0, 2);
    assertThat(findings.toList()).isEmpty();
  }

  @Test
  void shouldReportRepeatedWrongAndLostOutcomes() throws IOException {
    recordOutcome("rd0", "delivered", 3);
    recordOutcome("rd0", "delivered", 3);
    recordOutcome("rd0", "no_subscriber", 4);
    tracker.recordOutcome(null, "{\"outcome\":\"gap\",\"count\":7}".getBytes(UTF_8));

    assertThat(findings.toList())
        .extracting(Finding::fault, Finding::count)
        .containsExactly(tuple(FindingKind.DUPLICATED, 1L), tuple(FindingKind.WRONG_OUTCOME, 8L));
  }

  @Test
  void shouldAcceptExpiryOnlyAfterDeadlineOfExpiringCommand() throws IOException {
    OutcomeTracker expiring = new OutcomeTracker("rd", 2, true, findings);
    String template =
        "{\"outcome\":\"%s\",\"reason\":\"%s\",\"expires_at_ms\":9000,\"time_ms\":%d}";
    byte[] key = "rd1".getBytes(UTF_8);

    expiring.recordOutcome(key, template.formatted("expired", "", 9_000).getBytes(UTF_8));
    expiring.recordOutcome(
        key, template.formatted("unconfirmed", "expired", 9_000).getBytes(UTF_8));
    expiring.recordOutcome(
        key, template.formatted("unconfirmed", "deleted", 9_000).getBytes(UTF_8));
    expiring.recordOutcome(key, template.formatted("expired", "", 8_000).getBytes(UTF_8));
    tracker.recordOutcome(key, template.formatted("expired", "", 9_000).getBytes(UTF_8));

    assertThat(expiring.getLedger().expiredCounts()).containsExactly(0, 1);
    assertThat(expiring.getLedger().unconfirmedCounts()).containsExactly(0, 1);
    assertThat(findings.toList())
        .extracting(Finding::fault, Finding::count)
        .containsExactly(tuple(FindingKind.WRONG_OUTCOME, 3L));
  }

  private void recordOutcome(String key, String outcome, long offset) throws IOException {
    tracker.recordOutcome(
        key.getBytes(UTF_8),
        "{\"outcome\":\"%s\",\"offset\":%d}".formatted(outcome, offset).getBytes(UTF_8));
  }
}

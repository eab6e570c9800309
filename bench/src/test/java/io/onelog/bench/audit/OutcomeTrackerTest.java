package io.onelog.bench.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class OutcomeTrackerTest {
  private final Findings findings = new Findings();
  private final OutcomeTracker tracker = new OutcomeTracker("rd", 2, findings);

  @Test
  void shouldCountDeliveredCommandsOfThisRunOnly() throws IOException {
    recordOutcome("rd1", "delivered", 3);
    recordOutcome("other", "expired", 4);
    recordOutcome("rd1", "delivered", 5);

    assertThat(tracker.getLedger().nextSequences()).containsExactly(0, 2);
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

  private void recordOutcome(String key, String outcome, long offset) throws IOException {
    tracker.recordOutcome(
        key.getBytes(UTF_8),
        "{\"outcome\":\"%s\",\"offset\":%d}".formatted(outcome, offset).getBytes(UTF_8));
  }
}

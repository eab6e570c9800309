package io.onelog.session.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.protocol.CommitHistoryQuery.Sample;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitHistoryTest {
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();

  private final CommitHistory history = new CommitHistory();

  @Test
  void shouldCoverOneDayWithIntervalsBelowOneTenthOfTheirAge() {
    long tickCount = Duration.ofDays(1).toNanos() / TICK_NANOS;
    for (long tick = 0; tick <= tickCount; tick++) {
      history.recordOffset(tick, tick * TICK_NANOS, 0);
    }

    List<Sample> samples = history.listSamples(tickCount * TICK_NANOS);

    assertThat(samples).hasSize(CommitHistory.MAX_SAMPLE_COUNT);
    assertThat(samples.getFirst().offset()).isZero();
    assertThat(samples.getLast().offset()).isEqualTo(tickCount);
    for (int index = 1; index < samples.size(); index++) {
      long ageNanos = samples.get(index - 1).ageNanos();
      assertThat(ageNanos - samples.get(index).ageNanos())
          .isLessThanOrEqualTo(Math.max(TICK_NANOS, ageNanos / 10));
    }
  }

  @Test
  void shouldKeepFirstSampleOfUnchangedOffset() {
    history.recordOffset(5, 10, 1);
    history.recordOffset(5, 20, 2);

    assertThat(history.listSamples(30)).containsExactly(new Sample(5, 20, 1));
  }

  @Test
  void shouldDiscardSamplesAfterRollback() {
    history.recordOffset(5, 10, 1);
    history.recordOffset(3, 20, 2);

    assertThat(history.listSamples(30)).containsExactly(new Sample(3, 10, 2));
  }
}

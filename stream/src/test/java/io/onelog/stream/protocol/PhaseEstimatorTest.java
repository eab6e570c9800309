package io.onelog.stream.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PhaseEstimatorTest {
  private static final long PERIOD_NANOS = 10_000_000;

  private final PhaseEstimator estimator = new PhaseEstimator(32);

  @ParameterizedTest
  @CsvSource({
    "4000, 4100, 3750",
    "4000, 5000, 3750", // jitter
    "9500, 10500, 9250", // across the end of the period
    "-6000, -5900, 3750",
    "0, 100, 9750",
  })
  void shouldSendJustBeforeTheEarlierOfTwoUsualDeadlines(
      long firstMicros, long secondMicros, long expectedMicros) {
    for (int index = 0; index < 50; index++) {
      recordDeadline(index, firstMicros);
      recordDeadline(index, secondMicros);
    }

    assertThat(estimator.getPhaseNanos()).isEqualTo(expectedMicros * 1000);
  }

  @Test
  void shouldIgnoreRareDeadlinesThatAreMuchEarlier() {
    for (int index = 0; index < 100; index++) {
      recordDeadline(index, index % 10 == 9 ? 2000 : 6000);
    }

    assertThat(estimator.getPhaseNanos()).isEqualTo(5_750_000);
  }

  @Test
  void shouldFollowAChangedDeadline() {
    for (int index = 0; index < 200; index++) {
      recordDeadline(index, index < 100 ? 2000 : 6000);
    }

    assertThat(estimator.getPhaseNanos()).isEqualTo(5_750_000);
  }

  @Test
  void shouldForgetTheDeadlinesOfAnotherPeriod() {
    for (int index = 0; index < 100; index++) {
      recordDeadline(index, 2000);
    }

    estimator.recordDeadline(3_000_000, 4_000_000);

    assertThat(estimator.getPeriodNanos()).isEqualTo(4_000_000);
    assertThat(estimator.getPhaseNanos()).isEqualTo(2_900_000);
  }

  private void recordDeadline(int periodIndex, long phaseMicros) {
    estimator.recordDeadline(periodIndex * PERIOD_NANOS + phaseMicros * 1000, PERIOD_NANOS);
  }
}

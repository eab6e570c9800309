package io.onelog.stream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InFlightLimitTest {
  private final InFlightLimit limit = new InFlightLimit();
  private long nowNanos;

  @Test
  void shouldGrowWithShortRoundTripsAndShrinkWithLongOnes() {
    limit.setBounds(1000, 4000);
    assertThat(limit.getBytes()).isEqualTo(1000);

    commitFullWindows(Duration.ofMillis(20));
    assertThat(limit.getBytes()).isEqualTo(4000);

    commitFullWindows(Duration.ofMillis(80));
    assertThat(limit.getBytes()).isEqualTo(1000);
  }

  @Test
  void shouldGrowOnLongPathWithoutQueue() {
    limit.setBounds(1000, 4000);

    commitFullWindows(Duration.ofMillis(100));
    assertThat(limit.getBytes()).isEqualTo(4000);

    commitFullWindows(Duration.ofMillis(200));
    assertThat(limit.getBytes()).isEqualTo(1000);
  }

  @ParameterizedTest
  @CsvSource({"true, 200, 260000", "true, 5000, 1300000", "false, 200, 20000"})
  void shouldAdmitTwiceUsualRateOfSparseGatewayWhenOthersCauseQueue(
      boolean isSparse, long roundTripMillis, long expectedBytes) {
    limit.setBounds(20_000, 80_000);
    limit.setSparse(isSparse);
    limit.recordRoundTrip(0, Duration.ofMillis(20).toNanos());
    for (long poll = 1; poll <= 10_000; poll++) {
      nowNanos += Duration.ofMillis(16).toNanos();
      limit.recordSubmissions(poll * 650 * 16, nowNanos);
    }

    for (int count = 0; count < 25; count++) {
      commitFullWindows(Duration.ofMillis(roundTripMillis));
    }

    assertThat(limit.getBytes()).isCloseTo(expectedBytes, withPercentage(1));
  }

  private void commitFullWindows(Duration roundTrip) {
    for (int count = 0; count < 20; count++) {
      nowNanos += roundTrip.toNanos();
      limit.recordRoundTrip(0, roundTrip.toNanos());
      limit.updateMeanRoundTrip(roundTrip.toNanos());
      limit.recordCommit(0, (int) limit.getBytes(), nowNanos);
    }
  }
}

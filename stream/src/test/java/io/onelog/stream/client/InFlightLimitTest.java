package io.onelog.stream.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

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

  private void commitFullWindows(Duration roundTrip) {
    for (int count = 0; count < 20; count++) {
      nowNanos += roundTrip.toNanos();
      limit.recordRoundTrip(0, roundTrip.toNanos());
      limit.recordCommit(0, (int) limit.getBytes(), nowNanos);
    }
  }
}

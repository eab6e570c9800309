package io.onelog.stream.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BatchingDelaysTest {
  private static final long MAX_INTERVAL_NANOS = 10_000_000;

  private final BatchingDelays delays = new BatchingDelays();

  @Test
  void shouldHoldFramesOfSlowMeters() {
    recordGaps(Duration.ofSeconds(20), 1000);

    assertThat(delays.getSendIntervalNanos(MAX_INTERVAL_NANOS)).isEqualTo(MAX_INTERVAL_NANOS);
  }

  @Test
  void shouldDelayOnlyEntriesOfFasterDevices() {
    recordGaps(Duration.ofMillis(160), 1000);

    assertThat(delays.getSendIntervalNanos(MAX_INTERVAL_NANOS)).isZero();
    assertThat(delays.getFlushDelayNanos()).isBetween(9_900_000L, 10_000_000L);
  }

  @Test
  void shouldStopDelayingClosedLoopClient() {
    recordGaps(Duration.ofHours(1), 1000);

    for (int count = 0; count < 500; count++) {
      long delayNanos =
          delays.getSendIntervalNanos(MAX_INTERVAL_NANOS)
              + Math.min(MAX_INTERVAL_NANOS, delays.getFlushDelayNanos());
      delays.recordGap(1_000_000 + delayNanos);
    }

    assertThat(delays.getFlushDelayNanos()).isLessThan(100_000);
  }

  @Test
  void shouldNotDelayConcentratorAmongSlowMeters() {
    for (int count = 0; count < 100; count++) {
      recordGaps(Duration.ZERO, 9);
      recordGaps(Duration.ofSeconds(10), 1);
    }

    assertThat(delays.getFlushDelayNanos()).isLessThan(100_000);
  }

  private void recordGaps(Duration gap, int gapCount) {
    for (int count = 0; count < gapCount; count++) {
      delays.recordGap(gap.toNanos());
    }
  }
}

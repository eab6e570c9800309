package io.onelog.replication.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoundClockTest {
  private static final long INTERVAL_NANOS = 2_000_000;
  private static final long NOW_NANOS = 5_000_300_000L;

  /** The simulator gives all hosts one monotonic clock, so only this test has different origins. */
  @Test
  void shouldAlignWithPeerToWithinLeastNetworkDelay() {
    long peerLeadNanos = 77_777_777_777L;
    RoundClock clock = createPacedClock(NOW_NANOS);
    RoundClock peerClock = createPacedClock(NOW_NANOS + peerLeadNanos);

    for (long delayNanos : new long[] {400_000, 50_000, 900_000}) {
      clock.observeRoundTime(
          NOW_NANOS, peerClock.getRoundTime(NOW_NANOS + peerLeadNanos - delayNanos));
      peerClock.observeRoundTime(
          NOW_NANOS + peerLeadNanos, clock.getRoundTime(NOW_NANOS - delayNanos));
    }

    assertThat(clock.findRoundStart(NOW_NANOS, 3))
        .isEqualTo(peerClock.findRoundStart(NOW_NANOS + peerLeadNanos, 3) - peerLeadNanos + 50_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -1, Long.MAX_VALUE})
  void shouldStartRoundWithinIntervalWhateverTimePeerReports(long peerRoundTime) {
    RoundClock clock = createPacedClock(NOW_NANOS);

    clock.observeRoundTime(NOW_NANOS - 1, peerRoundTime);

    assertThat(clock.findRoundStart(NOW_NANOS, 1))
        .isBetween(NOW_NANOS + 1, NOW_NANOS + INTERVAL_NANOS);
  }

  @Test
  void shouldStopPacingSoonAfterAnyBurst() {
    long laterNanos = NOW_NANOS + Duration.ofMillis(50).toNanos();

    assertThat(createPacedClock(NOW_NANOS).findRoundStart(laterNanos, 5)).isEqualTo(laterNanos);
  }

  private static RoundClock createPacedClock(long nowNanos) {
    RoundClock clock =
        new RoundClock(
            Duration.ofNanos(INTERVAL_NANOS), Duration.ofMillis(10), Duration.ofNanos(400_000));
    clock.takeTokens(nowNanos, 1_000_000);
    return clock;
  }
}

package io.onelog.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ResumePacerTest {
  private static final int OFFERED_PER_SECOND = 1000;
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(3);

  private final ResumePacer pacer = new ResumePacer();
  private long nowNanos;

  @Test
  void shouldNotPaceUntilClientTimesOut() {
    pacer.recordClientClose(nowNanos, Duration.ofMillis(100).toNanos());

    assertThat(countAdmissionsInLastSecond(2, 100)).isEqualTo(OFFERED_PER_SECOND);
  }

  @Test
  void shouldNotPaceForMinorityOfSlowPublishes() {
    pacer.recordClientClose(nowNanos, CLIENT_TIMEOUT.toNanos());

    assertThat(countAdmissionsInLastSecond(2, 40)).isEqualTo(OFFERED_PER_SECOND);
  }

  @Test
  void shouldKeepFloorUntilBacklogHasDrained() {
    pacer.recordClientClose(nowNanos, CLIENT_TIMEOUT.toNanos());

    assertThat(countAdmissionsInLastSecond(2, 100)).isEqualTo(50);
    assertThat(countAdmissionsInLastSecond(4, 0)).isEqualTo(OFFERED_PER_SECOND);
  }

  /** Offers a connect and completes a publish in every millisecond. */
  private int countAdmissionsInLastSecond(int seconds, int slowPercent) {
    int admittedCount = 0;
    for (int step = 0; step < seconds * OFFERED_PER_SECOND; step++) {
      nowNanos += Duration.ofMillis(1).toNanos();
      pacer.recordLatency(nowNanos, step % 100 < slowPercent ? CLIENT_TIMEOUT.toNanos() : 0);
      if (pacer.getNextTurnNanos() <= nowNanos) {
        pacer.takeTurn(nowNanos);
        admittedCount += step >= (seconds - 1) * OFFERED_PER_SECOND ? 1 : 0;
      }
    }
    return admittedCount;
  }
}

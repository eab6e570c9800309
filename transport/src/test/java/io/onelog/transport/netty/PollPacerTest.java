package io.onelog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PollPacerTest {
  private static final long INTERVAL_NANOS = 1_000_000;

  private long nowNanos;

  private void pollRepeatedly(PollPacer pacer, int eventsPerPoll) {
    for (int index = 0; index < 200; index++) {
      nowNanos += INTERVAL_NANOS;
      pacer.recordPoll(nowNanos, eventsPerPoll);
    }
  }

  @Test
  void shouldSleepForRestOfIntervalOnlyWhileEventsAreFrequent() {
    PollPacer pacer = new PollPacer(Duration.ofNanos(INTERVAL_NANOS));
    pollRepeatedly(pacer, 10);
    assertThat(pacer.getDelayNanos(nowNanos + 300_000)).isEqualTo(700_000);
    assertThat(pacer.getDelayNanos(nowNanos + INTERVAL_NANOS)).isZero();
    pollRepeatedly(pacer, 1);
    assertThat(pacer.getDelayNanos(nowNanos)).isZero();
  }

  @Test
  void shouldNeverSleepWithZeroInterval() {
    PollPacer pacer = new PollPacer(Duration.ZERO);
    pollRepeatedly(pacer, 1000);
    assertThat(pacer.getDelayNanos(nowNanos)).isZero();
  }
}

package io.onelog.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimerQueueTest {
  @ParameterizedTest
  @CsvSource({"10, false, 10", "10, true, 10", "250, false, 253", "250, true, 267"})
  void shouldLetOnlyLongTimersWaitForAnotherWakeUp(
      long delayMillis, boolean isThreadPolling, long expectedMillis) {
    TimerQueue timers = new TimerQueue();

    timers.addTimer(0, MILLISECONDS.toNanos(delayMillis), () -> {});

    assertThat(timers.getWakeUpNanos(isThreadPolling))
        .isEqualTo(MILLISECONDS.toNanos(expectedMillis));
    assertThat(timers.hasDueTask(MILLISECONDS.toNanos(delayMillis))).isTrue();
  }
}

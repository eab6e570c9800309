package io.onelog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PollPacerTest {
  private static final long STEP_NANOS = Duration.ofMillis(240).toNanos();

  private final PollPacer pacer = new PollPacer(Duration.ofNanos(500_000), Duration.ofMillis(16));

  @ParameterizedTest
  @CsvSource({
    "18000, 2400, 16000", // a fleet's gateway
    "18000, 9000, 6000", // the same in a burst
    "3000, 10000, 6000",
    "3000, 40000, 1500", // the same connections at four times the rate
    "10, 20000, 500", // a few busy connections
  })
  void shouldPollAtAFractionOfTheTimeBetweenASocketsEvents(
      int socketCount, int eventsPerSecond, long expectedMicros) {
    pacer.recordPoll(STEP_NANOS, eventsPerSecond * 240 / 1000, socketCount);

    assertThat(pacer.isPollingOnTimer()).isTrue();
    assertThat(pacer.getNextPollNanos()).isEqualTo(STEP_NANOS + expectedMicros * 1000);
  }

  @ParameterizedTest
  @CsvSource({
    "2400, 3000, 13000, 23000", // in place of 16 ms
    "9000, 3000, 9000, 13000", // and in place of 6 ms
  })
  void shouldPollAtTheAlignedPhaseAndNoLessOften(
      int eventsPerSecond, long firstMicros, long secondMicros, long thirdMicros) {
    pacer.alignPolls(10_000_000, 3_000_000);
    pacer.recordPoll(STEP_NANOS, eventsPerSecond * 240 / 1000, 18_000);

    for (long expectedMicros : new long[] {firstMicros, secondMicros, thirdMicros}) {
      assertThat(pacer.getNextPollNanos()).isEqualTo(STEP_NANOS + expectedMicros * 1000);
      pacer.recordPoll(pacer.getNextPollNanos(), 0, 18_000);
    }
  }

  @Test
  void shouldHalveALongIntervalThatIsSlightlyTooLong() {
    PollPacer slow = new PollPacer(Duration.ofNanos(500_000), Duration.ofMillis(32));

    slow.recordPoll(STEP_NANOS, 2400 * 240 / 1000, 18_000);

    assertThat(slow.getNextPollNanos()).isEqualTo(STEP_NANOS + Duration.ofMillis(16).toNanos());
  }

  @Test
  void shouldNotDelayAFewClientsThatWaitForEachReply() {
    pacer.recordPoll(STEP_NANOS, 720, 4);

    assertThat(pacer.isPollingOnTimer()).isFalse();
  }

  @Test
  void shouldStopTheTimerWhenEventsBecomeRare() {
    pacer.recordPoll(STEP_NANOS, 2000, 18_000);
    pacer.recordPoll(2 * STEP_NANOS, 20, 18_000);

    assertThat(pacer.isPollingOnTimer()).isFalse();
  }

  @Test
  void shouldNeverUseTheTimerWithZeroInterval() {
    PollPacer disabled = new PollPacer(Duration.ZERO, Duration.ZERO);
    disabled.recordPoll(STEP_NANOS, 100_000, 18_000);

    assertThat(disabled.isPollingOnTimer()).isFalse();
  }
}

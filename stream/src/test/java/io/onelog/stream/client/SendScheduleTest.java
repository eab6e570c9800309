package io.onelog.stream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.stream.protocol.PhaseProbe;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The relay has a period of 10 ms, and the schedule must send 4 ms into it. */
class SendScheduleTest {
  private static final long PERIOD_NANOS = 10_000_000;
  private static final long START_MILLIS = 1000;

  private final Simulator simulator = new Simulator(1);
  private final List<Long> sendMillis = new ArrayList<>();
  private final SendSchedule schedule =
      new SendSchedule(
          simulator.getHost("gateway").startProcess(),
          () -> sendMillis.add(simulator.getNowNanos() / 1_000_000 - START_MILLIS));

  @BeforeEach
  void recordDeadline() {
    schedule.recordReply(new PhaseProbe.Reply(4_250_000, 0, PERIOD_NANOS, 0));
  }

  @Test
  void shouldSendAtOnceAfterThePollAndOtherwiseWithTheNextOne() {
    schedule.updateAlignment(PERIOD_NANOS, PERIOD_NANOS, 0);

    requestSendsAt(5, 6, 7, 15, 29);

    assertThat(sendMillis).containsExactly(5L, 14L, 24L, 34L);
  }

  @Test
  void shouldNotDelayPublishersThatCannotSpareThePeriod() {
    schedule.updateAlignment(0, PERIOD_NANOS - 1, 0);

    requestSendsAt(5, 6, 29);

    assertThat(sendMillis).containsExactly(5L, 6L, 29L);
  }

  @ParameterizedTest
  @CsvSource({
    "5, 1, 5",
    "5, 40, 5",
    "5, 41, 10",
    "5, 80, 10",
    "5, 81, 20",
    "10, 1, 10",
    "20, 1, 20"
  })
  void shouldLengthenThePeriodWithTheRoundTrip(
      long minPeriodMillis, long roundTripMillis, long expectedMillis) {
    schedule.updateAlignment(
        minPeriodMillis * 1_000_000, PERIOD_NANOS, roundTripMillis * 1_000_000);

    assertThat(schedule.getPeriodNanos()).isEqualTo(expectedMillis * 1_000_000);
  }

  @Test
  void shouldKeepMinPeriodThatExceedsTwiceTheRelayPeriod() {
    schedule.recordReply(new PhaseProbe.Reply(0, 0, PERIOD_NANOS / 4, 0));

    schedule.updateAlignment(2 * PERIOD_NANOS, PERIOD_NANOS, 0);

    assertThat(schedule.getPeriodNanos()).isEqualTo(2 * PERIOD_NANOS);
  }

  @Test
  void shouldKeepThePhaseWithADoubledPeriod() {
    schedule.updateAlignment(0, PERIOD_NANOS, 9 * PERIOD_NANOS);

    requestSendsAt(4, 14, 25, 34);

    assertThat(sendMillis).containsExactly(4L, 24L, 44L);
  }

  private void requestSendsAt(int... requestMillis) {
    for (int millis : requestMillis) {
      simulator.runFor(
          Duration.ofMillis(START_MILLIS + millis).minusNanos(simulator.getNowNanos()));
      schedule.requestSend();
    }
    simulator.runFor(Duration.ofMillis(100));
  }
}

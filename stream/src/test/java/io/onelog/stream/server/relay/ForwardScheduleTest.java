package io.onelog.stream.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.replication.round.RoundClock;
import io.onelog.stream.protocol.PhaseProbe;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForwardScheduleTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private static final class Node {
    final int id;
    final RoundClock clock =
        new RoundClock(Duration.ofNanos(1_250_000), Duration.ofMillis(10), Duration.ofMillis(1));
    final ForwardSchedule schedule = new ForwardSchedule(clock, Duration.ofMillis(3));

    Node(int id, long roundTimeOffset) {
      this.id = id;
      clock.observeRoundTime(0, roundTimeOffset);
    }
  }

  private final Node first = new Node(0, 0);
  private final Node second = new Node(1, 123_456_789);
  private long nowNanos = 1_000 * MILLISECOND_NANOS;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 8, 17})
  void shouldForwardSoThatBatchesArriveJustBeforeTheLeadersRound(int delayMillis) {
    long delayNanos = delayMillis * MILLISECOND_NANOS;
    exchangeProbes(delayNanos, delayNanos);

    long arrivalNanos = first.schedule.findForwardTime(nowNanos, Long.MAX_VALUE) + delayNanos;

    assertThat(second.clock.findPacedRoundStart(arrivalNanos, 8) - arrivalNanos)
        .isLessThan(MILLISECOND_NANOS);
  }

  @Test
  void shouldStartTheRoundsOfDistantNodesTogether() {
    exchangeProbes(5 * MILLISECOND_NANOS, 5 * MILLISECOND_NANOS);

    assertThat(second.clock.getRoundTime(nowNanos) - first.clock.getRoundTime(nowNanos))
        .isBetween(0L, MILLISECOND_NANOS);
  }

  @Test
  void shouldKeepTheRateOfTheRoundTimeIfProbesAreSlowerThanReplies() {
    exchangeProbes(6 * MILLISECOND_NANOS, 5 * MILLISECOND_NANOS);

    assertThat(second.clock.getRoundTime(0)).isEqualTo(123_456_789);
  }

  @Test
  void shouldIgnoreAReplyToAProbeFromTheFuture() {
    first.schedule.recordReply(
        second.id, new PhaseProbe.Reply(0, nowNanos + 1, 10_000_000, 2 * nowNanos), nowNanos);

    assertThat(first.clock.getRoundTime(0)).isZero();
  }

  private void exchangeProbes(long probeNanos, long replyNanos) {
    for (int index = 0; index < 200; index++) {
      sendProbe(first, second, probeNanos, replyNanos);
      sendProbe(second, first, probeNanos, replyNanos);
    }
  }

  private void sendProbe(Node sender, Node receiver, long probeNanos, long replyNanos) {
    nowNanos = sender.schedule.findForwardTime(nowNanos, Long.MAX_VALUE);
    PhaseProbe probe = new PhaseProbe(nowNanos, nowNanos);
    PhaseProbe.Reply reply = receiver.schedule.answerProbe(probe, true, nowNanos + probeNanos);
    nowNanos += probeNanos + replyNanos;
    sender.schedule.recordReply(receiver.id, reply, nowNanos);
  }
}

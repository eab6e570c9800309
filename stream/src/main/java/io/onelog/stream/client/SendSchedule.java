package io.onelog.stream.client;

import static io.onelog.core.codec.ClusterVersion.V5;

import io.onelog.core.codec.Since;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.stream.protocol.PhaseEstimator;
import io.onelog.stream.protocol.PhaseProbe;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a {@link WriteDispatcher} sends. By default it keeps a least interval. An
 * <em>aligned</em> schedule polls the sockets and sends once per period of the relay, just before
 * that forwards, so a publish waits for one timer instead of two. See
 * journal/3440-aligned-publish-path.md.
 */
final class SendSchedule {
  private static final int AVERAGED_PROBE_COUNT = 32;
  private static final int SENDS_PER_PROBE = 8;

  /** A request within this fraction of the period after a poll is taken to come from that poll. */
  private static final int POLL_WINDOW_DIVISOR = 4;

  /**
   * The period is half, once or twice the relay's: the shortest of which a round trip takes at most
   * this many. A network that the frames congest therefore gets fewer.
   */
  private static final int MAX_PERIODS_PER_ROUND_TRIP = 8;

  private final EventLoop loop;
  private final Runnable sender;
  private final CoalescingTimer unalignedTimer;
  private final PhaseEstimator estimator = new PhaseEstimator(AVERAGED_PROBE_COUNT);
  private final Runnable alignedSender = this::sendAligned;
  private final Runnable sendAfterPoll;

  /** Zero unless the schedule is aligned. */
  private long periodNanos;

  private long dueNanos;
  private boolean isAlignedSendPending;
  private int sendCount;

  SendSchedule(EventLoop loop, Runnable sender) {
    this.loop = loop;
    this.sender = sender;
    unalignedTimer = new CoalescingTimer(loop, Duration.ZERO, this::sendUnaligned);
    sendAfterPoll = () -> loop.executeInNextCycle(alignedSender);
  }

  /** Ensures that the sender starts after this call. It never runs synchronously. */
  void requestSend() {
    if (periodNanos == 0) {
      unalignedTimer.request();
    } else if (!isAlignedSendPending) {
      isAlignedSendPending = true;
      long nowNanos = loop.getMonotonicNanos();
      long elapsedNanos = Math.floorMod(nowNanos - estimator.getPhaseNanos(), periodNanos);
      boolean hasSentInPeriod = nowNanos - dueNanos < periodNanos / 2;
      dueNanos = nowNanos - elapsedNanos;
      if (hasSentInPeriod || elapsedNanos >= periodNanos / POLL_WINDOW_DIVISOR) {
        dueNanos += periodNanos;
        loop.schedule(Duration.ofNanos(dueNanos - nowNanos), sendAfterPoll);
      } else {
        loop.execute(alignedSender);
      }
    }
  }

  /** Sets the least time between two sends of an unaligned schedule. */
  void setMinInterval(long nanos) {
    unalignedTimer.setMinInterval(Duration.ofNanos(nanos));
  }

  /**
   * Aligns the schedule if the relay's period is known and at most {@code maxPeriodNanos}. Its own
   * period is then at least {@code minPeriodNanos}.
   */
  void updateAlignment(long minPeriodNanos, long maxPeriodNanos, long roundTripNanos) {
    periodNanos = estimator.getPeriodNanos() <= maxPeriodNanos ? estimator.getPeriodNanos() : 0;
    long expectedNanos = Math.max(minPeriodNanos, roundTripNanos / MAX_PERIODS_PER_ROUND_TRIP);
    if (expectedNanos > periodNanos) {
      periodNanos *= 2;
    } else if (expectedNanos <= periodNanos / 2) {
      periodNanos /= 2;
    }
    while (periodNanos > 0 && periodNanos < minPeriodNanos) {
      periodNanos *= 2;
    }
    loop.alignPolls(periodNanos, estimator.getPhaseNanos());
  }

  /** Returns 0 unless the schedule is aligned. */
  long getPeriodNanos() {
    return periodNanos;
  }

  /** Counts a send to the relay, and returns the probe that must follow it, if any. */
  @Since(V5)
  @Nullable PhaseProbe createProbeIfDue() {
    sendCount = (sendCount + 1) % SENDS_PER_PROBE;
    return sendCount == 0 ? new PhaseProbe(dueNanos, loop.getMonotonicNanos()) : null;
  }

  @Since(V5)
  void recordReply(PhaseProbe.Reply reply) {
    estimator.recordDeadline(reply.deadlineNanos(), reply.periodNanos());
  }

  private void sendAligned() {
    isAlignedSendPending = false;
    sender.run();
  }

  private void sendUnaligned() {
    dueNanos = loop.getCycleNanos();
    sender.run();
  }
}

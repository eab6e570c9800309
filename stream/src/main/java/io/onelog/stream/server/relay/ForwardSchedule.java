package io.onelog.stream.server.relay;

import static io.onelog.core.codec.ClusterVersion.V5;

import io.onelog.core.codec.Since;
import io.onelog.replication.round.RoundClock;
import io.onelog.stream.protocol.PhaseEstimator;
import io.onelog.stream.protocol.PhaseProbe;
import java.time.Duration;
import org.agrona.collections.Long2LongHashMap;

/**
 * Decides when a {@link WriteRelay} forwards, so that its batches reach the leaders just before
 * their deferred round. That needs the rounds of all sites to start together, so it also removes
 * the network's delay from the round time. See journal/3440-aligned-publish-path.md.
 */
final class ForwardSchedule {
  private static final int AVERAGED_PROBE_COUNT = 128;

  /**
   * How much shorter than half a round trip a reply's way may be. If nodes overestimated it, they
   * would keep advancing each other's round time.
   */
  private static final long MAX_ASYMMETRY_NANOS = Duration.ofNanos(750_000).toNanos();

  private final RoundClock roundClock;
  private final long initialAdvanceNanos;
  private final PhaseEstimator estimator = new PhaseEstimator(AVERAGED_PROBE_COUNT);
  private final Long2LongHashMap minRoundTripsByNodeId = new Long2LongHashMap(Long.MAX_VALUE);

  ForwardSchedule(RoundClock roundClock, Duration initialAdvance) {
    this.roundClock = roundClock;
    initialAdvanceNanos = initialAdvance.toNanos();
  }

  /** Returns when to forward a request that may wait for {@code toleratedNanos}. */
  long findForwardTime(long nowNanos, long toleratedNanos) {
    if (toleratedNanos <= initialAdvanceNanos) {
      return nowNanos;
    }
    long advanceNanos =
        estimator.getPeriodNanos() == 0
            ? initialAdvanceNanos
            : estimator.getPeriodNanos() - estimator.getPhaseNanos();
    return roundClock.findPacedRoundStart(
            nowNanos + advanceNanos, roundClock.countRoundsWithin(toleratedNanos))
        - advanceNanos;
  }

  @Since(V5)
  PhaseProbe.Reply answerProbe(PhaseProbe probe, boolean isFromRelay, long nowNanos) {
    long nextStageNanos =
        isFromRelay
            ? roundClock.findPacedRoundStart(nowNanos, roundClock.getMaxDeferredRoundCount())
            : findForwardTime(nowNanos, Long.MAX_VALUE);
    return new PhaseProbe.Reply(
        probe.dueNanos() + nextStageNanos - nowNanos,
        probe.sentAtNanos(),
        roundClock.getMaxDeferredRoundCount() * roundClock.getIntervalNanos(),
        roundClock.getRoundTime(nowNanos));
  }

  @Since(V5)
  void recordReply(int nodeId, PhaseProbe.Reply reply, long nowNanos) {
    // The probe of an earlier process may have a time from another boot of the host.
    if (reply.sentAtNanos() > nowNanos) {
      return;
    }
    estimator.recordDeadline(roundClock.getRoundTime(reply.deadlineNanos()), reply.periodNanos());
    long roundTripNanos =
        Math.min(minRoundTripsByNodeId.get(nodeId), nowNanos - reply.sentAtNanos());
    minRoundTripsByNodeId.put(nodeId, roundTripNanos);
    roundClock.observeRoundTime(
        nowNanos, reply.roundTime() + Math.max(0, roundTripNanos / 2 - MAX_ASYMMETRY_NANOS));
  }
}

package io.onelog.transport;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.loop.EventLoop;
import io.onelog.transport.OutboundStream.PendingFrame;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Times out the forwarded frames of all of a node's connections. The timeout follows their mean
 * round trip, because resends would add to a congestion that delays them all.
 */
final class ResendTimer {
  private static final int ROUND_TRIPS_PER_TIMEOUT = 3;
  private static final int SAMPLE_WEIGHT_DIVISOR = 64;

  private final EventLoop loop;
  private final Counter timeouts;
  private final long minTimeoutNanos;
  private final long maxTimeoutNanos;
  private final Duration maxDelay;

  /** In order of sending. A frame stays for at most one timeout. */
  private final Queue<PendingFrame> frames = new ArrayDeque<>();

  private long meanRoundTripNanos;
  private boolean isScheduled;

  ResendTimer(EventLoop loop, ForwardingConfig config, Counter timeouts) {
    this.loop = loop;
    this.timeouts = timeouts;
    minTimeoutNanos = config.minResendTimeout().toNanos();
    maxTimeoutNanos = Math.max(minTimeoutNanos, config.maxResendTimeout().toNanos());
    maxDelay = config.maxDelay();
    meanRoundTripNanos = minTimeoutNanos / ROUND_TRIPS_PER_TIMEOUT;
  }

  void addFrame(PendingFrame frame) {
    frames.add(frame);
    if (!isScheduled) {
      scheduleCheck();
    }
  }

  /** Limits the sample, since one that spans the pause of a node says nothing about the next. */
  void recordRoundTrip(long roundTripNanos) {
    long sampleNanos = Math.clamp(roundTripNanos, 0, computeTimeoutNanos());
    meanRoundTripNanos += (sampleNanos - meanRoundTripNanos) / SAMPLE_WEIGHT_DIVISOR;
  }

  private long computeTimeoutNanos() {
    return Math.clamp(
        ROUND_TRIPS_PER_TIMEOUT * meanRoundTripNanos, minTimeoutNanos, maxTimeoutNanos);
  }

  private void scheduleCheck() {
    isScheduled = !frames.isEmpty();
    if (isScheduled) {
      long nowNanos = loop.getMonotonicNanos();
      long dueNanos = Math.max(nowNanos, frames.element().sentAtNanos + computeTimeoutNanos());
      loop.schedule(Duration.ofNanos(dueNanos - nowNanos), () -> onDue(dueNanos));
    }
  }

  /** After a pause of this process, the acknowledgments have yet to be read. */
  private void onDue(long dueNanos) {
    if (loop.getMonotonicNanos() - dueNanos > maxDelay.toNanos()) {
      loop.schedule(maxDelay, this::checkFrames);
    } else {
      checkFrames();
    }
  }

  private void checkFrames() {
    long nowNanos = loop.getMonotonicNanos();
    long latestSentAtNanos = nowNanos - computeTimeoutNanos();
    while (!frames.isEmpty()) {
      PendingFrame frame = frames.element();
      if (frame.isPending()) {
        if (frame.sentAtNanos > latestSentAtNanos) {
          break;
        }
        timeouts.increment();
        frame.handleTimeout(nowNanos);
      }
      frames.remove();
    }
    scheduleCheck();
  }
}

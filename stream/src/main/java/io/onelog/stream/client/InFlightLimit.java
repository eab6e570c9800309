package io.onelog.stream.client;

import java.time.Duration;
import org.agrona.collections.Long2LongHashMap;

/**
 * Limits the unanswered bytes of one endpoint to what the cluster commits for it in the least round
 * trip plus {@link #MAX_QUEUE_NANOS}. The limit grows while round trips are shorter than that sum,
 * and shrinks while they are longer. The rest of a burst waits in the gateway, where it delays no
 * command.
 */
final class InFlightLimit {
  private static final long MAX_QUEUE_NANOS = Duration.ofMillis(40).toNanos();
  private static final long UNKNOWN = -1;

  /** By leader, since its connection opened. A value that expired would grow with the queue. */
  private final Long2LongHashMap minRoundTripNanos = new Long2LongHashMap(UNKNOWN);

  private long minBytes;
  private long maxBytes;
  private long measuredBytes;
  private long windowStartNanos;
  private long windowBytes;

  /** The sum over the window's commits of their bytes times their permitted round trip. */
  private double windowByteNanos;

  void setBounds(long newMinBytes, long newMaxBytes) {
    minBytes = newMinBytes;
    maxBytes = newMaxBytes;
  }

  void recordRoundTrip(int leaderId, long nanos) {
    long previousNanos = minRoundTripNanos.get(leaderId);
    if (previousNanos == UNKNOWN || nanos < previousNanos) {
      minRoundTripNanos.put(leaderId, nanos);
    }
  }

  void forgetRoundTrip(int leaderId) {
    minRoundTripNanos.remove(leaderId);
  }

  void recordCommit(int leaderId, int committedBytes, long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    // Commits arrive in bursts, so a window covers the mean permitted round trip.
    if (elapsedNanos >= MAX_QUEUE_NANOS && (double) elapsedNanos * windowBytes >= windowByteNanos) {
      measuredBytes = (long) (windowByteNanos / elapsedNanos);
      windowStartNanos = nowNanos;
      windowBytes = 0;
      windowByteNanos = 0;
    }
    windowBytes += committedBytes;
    windowByteNanos +=
        (double) committedBytes * (MAX_QUEUE_NANOS + Math.max(0, minRoundTripNanos.get(leaderId)));
  }

  long getBytes() {
    return Math.min(maxBytes, Math.max(minBytes, measuredBytes));
  }
}

package io.onelog.session.client;

/** The round trip that one kind of answer from a session shard's leader takes without a queue. */
final class BaseRoundTrip {
  private long minNanos = Long.MAX_VALUE;

  /** The least round trip since {@link #endInterval}. */
  private long recentMinNanos = Long.MAX_VALUE;

  /** Returns the part of {@code roundTripNanos} that is queuing delay. */
  long recordRoundTrip(long roundTripNanos) {
    recentMinNanos = Math.min(recentMinNanos, roundTripNanos);
    minNanos = Math.min(minNanos, roundTripNanos);
    // A request may wait for the commit in progress, which is no queue even if commits are slow.
    long commitWaitNanos = Math.max(0, minNanos - AdmissionWindow.MAX_QUEUE_NANOS);
    return roundTripNanos - minNanos - commitWaitNanos;
  }

  /** If {@code mayRise}, the least round trip of the ending interval becomes the base. */
  void endInterval(boolean mayRise) {
    if (mayRise && recentMinNanos != Long.MAX_VALUE) {
      minNanos = recentMinNanos;
    }
    recentMinNanos = Long.MAX_VALUE;
  }

  void reset() {
    minNanos = Long.MAX_VALUE;
    recentMinNanos = Long.MAX_VALUE;
  }
}

package io.onelog.stream.client;

import java.time.Duration;
import org.agrona.collections.Long2LongHashMap;

/**
 * Limits the unanswered bytes of one endpoint to what the cluster commits for it in the least round
 * trip plus {@link #MAX_QUEUE_NANOS}. The limit grows while round trips are shorter than that sum,
 * and shrinks while they are longer. The rest of a burst waits in the gateway, where it delays no
 * command.
 *
 * <p>A sparse gateway's bytes are too few to cause a queue, so its round trips are long because of
 * other traffic, such as a reconnect storm. Its limit always admits a multiple of its usual rate.
 */
final class InFlightLimit {
  private static final long MAX_QUEUE_NANOS = Duration.ofMillis(40).toNanos();
  private static final long UNKNOWN = -1;

  /** Covers the devices of a lost site and their backlog, and is well below a fleet's burst. */
  private static final int USUAL_RATE_FACTOR = 2;

  private static final double USUAL_RATE_PERIOD_NANOS = Duration.ofSeconds(20).toNanos();

  /** Bounds the bytes in flight if the cluster cannot commit the usual rate at all. */
  private static final long MAX_ROUND_TRIP_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int AVERAGED_COMMIT_COUNT = 64;

  /** By leader, since its connection opened. A value that expired would grow with the queue. */
  private final Long2LongHashMap minRoundTripNanos = new Long2LongHashMap(UNKNOWN);

  private long minBytes;
  private long maxBytes;
  private long measuredBytes;
  private long batchingDelayNanos;
  private boolean isSparse;
  private long meanRoundTripNanos;
  private double usualBytesPerNano;
  private long submittedBytes;
  private long submittedNanos;
  private long windowStartNanos;
  private long windowBytes;

  /** The sum over the window's commits of their bytes times their permitted round trip. */
  private double windowByteNanos;

  void setBounds(long newMinBytes, long newMaxBytes) {
    minBytes = newMinBytes;
    maxBytes = newMaxBytes;
  }

  /** Sets the part of a round trip that a relay may add without any queue. */
  void setBatchingDelay(long nanos) {
    batchingDelayNanos = nanos;
  }

  void setSparse(boolean isSparseNow) {
    isSparse = isSparseNow;
  }

  /** Updates the usual rate, given the {@code totalBytes} that the endpoint has ever submitted. */
  void recordSubmissions(long totalBytes, long nowNanos) {
    usualBytesPerNano *= Math.max(0, 1 - (nowNanos - submittedNanos) / USUAL_RATE_PERIOD_NANOS);
    usualBytesPerNano += (totalBytes - submittedBytes) / USUAL_RATE_PERIOD_NANOS;
    submittedBytes = totalBytes;
    submittedNanos = nowNanos;
  }

  /**
   * Counts one commit of a channel whose last round trip took {@code nanos}. The mean of the round
   * trips themselves would be that of the fast channels, which measure more often.
   */
  void updateMeanRoundTrip(long nanos) {
    meanRoundTripNanos +=
        (Math.min(nanos, MAX_ROUND_TRIP_NANOS) - meanRoundTripNanos) / AVERAGED_COMMIT_COUNT;
  }

  long getMeanRoundTripNanos() {
    return meanRoundTripNanos;
  }

  /** Returns whether the round trip was within the permitted one. */
  boolean recordRoundTrip(int leaderId, long nanos) {
    long previousNanos = minRoundTripNanos.get(leaderId);
    if (previousNanos == UNKNOWN || nanos < previousNanos) {
      minRoundTripNanos.put(leaderId, nanos);
    }
    return previousNanos != UNKNOWN
        && nanos <= previousNanos + batchingDelayNanos + MAX_QUEUE_NANOS;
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
        (double) committedBytes
            * (MAX_QUEUE_NANOS + batchingDelayNanos + Math.max(0, minRoundTripNanos.get(leaderId)));
  }

  long getMaxBytes() {
    return Math.max(maxBytes, computeUsualBytes());
  }

  long getBytes() {
    return Math.max(computeUsualBytes(), Math.min(maxBytes, Math.max(minBytes, measuredBytes)));
  }

  private long computeUsualBytes() {
    return isSparse ? (long) (USUAL_RATE_FACTOR * usualBytesPerNano * meanRoundTripNanos) : 0;
  }
}

package io.onelog.session.client;

import java.time.Duration;
import java.util.ArrayDeque;

/** The next connection epochs that one session shard has reported, by time of receipt. */
final class ConnectionEpochHistory {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** Covers the longest time for which a gateway holds a CONNECT. */
  private static final int MAX_SAMPLE_COUNT = 64;

  private record Sample(long receivedAtNanos, long nextEpoch) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private long latestNextEpoch;
  private long latestReceivedAtNanos;

  void recordNextEpoch(long nextEpoch, long nowNanos) {
    if (nextEpoch == latestNextEpoch) {
      return;
    }
    latestNextEpoch = nextEpoch;
    latestReceivedAtNanos = nowNanos;
    if (samples.isEmpty()
        || nowNanos - samples.getLast().receivedAtNanos() >= SAMPLE_INTERVAL_NANOS) {
      samples.add(new Sample(nowNanos, nextEpoch));
    }
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  /** Returns an epoch below which every connect was accepted before {@code timeNanos}. */
  long findEpochLimit(long timeNanos) {
    if (latestReceivedAtNanos <= timeNanos) {
      return latestNextEpoch;
    }
    for (Sample sample : samples.reversed()) {
      if (sample.receivedAtNanos() <= timeNanos) {
        return sample.nextEpoch();
      }
    }
    return 0;
  }
}

package io.onelog.stream.client;

import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.ClusterClock;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.stream.protocol.ShardBatchResult;

/**
 * Chooses the offset that turns the monotonic times of a {@link Channel}'s publishes into
 * timestamps. A host cannot notice that it was suspended, so the leader refuses a batch that seems
 * to have been sent long ago, and its refusal tells a slow clock from a slow network.
 */
final class ChannelClock {
  private long confirmedEndSequence;
  private long leaderOffsetMillis;

  /** Writes the clock fields of a batch that ends at or before {@code batchEndSequence}. */
  void writeClock(
      WireWriter output, ClusterClock clock, long batchEndSequence, long channelEndSequence) {
    long monotonicMillis = clock.getMonotonicMillis();
    long timeMillis = clock.getElapsedMillis();
    long stepMillis = clock.getStepOffsetMillis();
    long offsetMillis = timeMillis - monotonicMillis;
    if (batchEndSequence > confirmedEndSequence) {
      ShardBatch.writeClock(output, offsetMillis, stepMillis, timeMillis, channelEndSequence);
    } else {
      boolean isBehind = leaderOffsetMillis - offsetMillis > ShardBatch.MAX_CLOCK_LAG_MILLIS;
      ShardBatch.writeClock(
          output, isBehind ? leaderOffsetMillis : offsetMillis, stepMillis, timeMillis, 0);
    }
  }

  void onRefused(ShardBatchResult refusal, ClusterClock clock) {
    if (refusal.getEndSequence() > confirmedEndSequence) {
      confirmedEndSequence = refusal.getEndSequence();
      leaderOffsetMillis = refusal.getLeaderTimeMillis() - clock.getMonotonicMillis();
    }
  }
}

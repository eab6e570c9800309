package io.onelog.kafka.produce;

import io.onelog.core.ShardId;
import io.onelog.kafka.protocol.KafkaConnectionState;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The batches without idempotence that one connection has yet to retry. Any other batch of their
 * shard may have been sent before the client read the refusal, and would overtake the retry. The
 * connection's loop and the shard loops share an instance.
 */
final class RefusedBatches implements KafkaConnectionState.Attachment {
  /**
   * The longest default request timeout of a client. By then it has read the refusal or closed the
   * connection.
   */
  static final long RETENTION_NANOS = Duration.ofMinutes(1).toNanos();

  /**
   * The retry of a redirected batch usually goes to another node, so it is forgotten before a
   * handover can return the leadership.
   */
  static final long REDIRECT_RETENTION_NANOS = Duration.ofSeconds(3).toNanos();

  private static final int MAX_BATCHES_PER_SHARD = 64;
  private static final int BATCH_BYTES = 256;

  /** Stands for all batches beyond {@link #MAX_BATCHES_PER_SHARD}, and equals no checksum. */
  private static final long OVERFLOW_KEY = Long.MAX_VALUE;

  /** The expiry time of each checksum, in the order of the first refusals. */
  private final Map<ShardId, LinkedHashMap<Long, Long>> refusalsByShard = new HashMap<>();

  private volatile int batchCount;

  @Override
  public long getMemoryBytes() {
    return (long) batchCount * BATCH_BYTES;
  }

  synchronized void addBatch(ShardId shardId, int checksum, long expiryNanos) {
    Map<Long, Long> refusals = refusalsByShard.computeIfAbsent(shardId, _ -> new LinkedHashMap<>());
    long key = refusals.size() < MAX_BATCHES_PER_SHARD ? checksum : OVERFLOW_KEY;
    if (refusals.put(key, expiryNanos) == null) {
      batchCount++;
    }
  }

  /** Returns whether the batch overtakes no refused one. If it is the oldest, it is removed. */
  boolean admitBatch(ShardId shardId, int checksum, long nowNanos) {
    if (batchCount == 0) {
      return true;
    }
    synchronized (this) {
      LinkedHashMap<Long, Long> refusals = refusalsByShard.get(shardId);
      if (refusals == null) {
        return true;
      }
      int previousCount = refusals.size();
      refusals.values().removeIf(expiryNanos -> nowNanos - expiryNanos >= 0);
      boolean isAdmitted = refusals.isEmpty() || refusals.firstEntry().getKey() == checksum;
      if (isAdmitted) {
        refusals.pollFirstEntry();
      }
      if (refusals.isEmpty()) {
        refusalsByShard.remove(shardId);
      }
      batchCount -= previousCount - refusals.size();
      return isAdmitted;
    }
  }
}

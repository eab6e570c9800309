package io.onelog.kafka.produce;

import io.onelog.core.ShardId;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.server.shard.ProduceResult;
import io.onelog.stream.server.shard.ProducedBatch;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the batches that wait on a node for their shards or for other nodes. The more a shard
 * holds, the more it must leave free, so unavailable shards do not block the others. Thread-safe,
 * if each shard is used by one loop.
 */
final class HeldBytes {
  /** The memory that a waiting batch takes besides its bytes, rounded up. */
  private static final int BATCH_OVERHEAD_BYTES = 256;

  /** A shard that holds more than this multiple of the free bytes gets no more. */
  private static final int MAX_SHARD_BYTES_PER_FREE_BYTE = 3;

  private final long maxBytes;
  private final Map<ShardId, Long> bytesByShard = new ConcurrentHashMap<>();
  private final AtomicLong usedBytes = new AtomicLong();

  HeldBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  boolean tryAddBatch(ProducedBatch batch) {
    return tryAddBatch(batch.shardId(), measureBatch(batch));
  }

  boolean tryAddBatch(ShardId shardId, long sizeBytes) {
    long addedBytes = sizeBytes + BATCH_OVERHEAD_BYTES;
    long freeBytes = maxBytes - usedBytes.addAndGet(addedBytes);
    long previousShardBytes = bytesByShard.merge(shardId, addedBytes, Long::sum) - addedBytes;
    if (previousShardBytes > MAX_SHARD_BYTES_PER_FREE_BYTE * freeBytes) {
      removeBatch(shardId, sizeBytes);
      return false;
    }
    return true;
  }

  void removeBatch(ProducedBatch batch) {
    removeBatch(batch.shardId(), measureBatch(batch));
  }

  void removeBatch(ShardId shardId, long sizeBytes) {
    long removedBytes = sizeBytes + BATCH_OVERHEAD_BYTES;
    usedBytes.addAndGet(-removedBytes);
    bytesByShard.computeIfPresent(
        shardId, (_, bytes) -> bytes == removedBytes ? null : bytes - removedBytes);
  }

  /** Returns the size of waiting batches above which their connections stop reading. */
  long getPressureBytes() {
    return maxBytes / 4;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  ProduceResult createRefusal() {
    return ProduceResult.createFailure(
        ProduceError.NOT_ENOUGH_REPLICAS,
        "the batches that wait for their shards exceed their share of maxHeldBytes=" + maxBytes);
  }

  /** A converted batch keeps its original too. */
  static long measureBatch(ProducedBatch batch) {
    int sentBytes = batch.sent().remaining();
    int convertedBytes = batch.converted().remaining();
    return (long) batch.measureIdBytes()
        + sentBytes
        + (convertedBytes == sentBytes ? 0 : convertedBytes);
  }
}

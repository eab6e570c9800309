package io.onelog.kafka.produce;

import io.onelog.stream.record.ProduceError;
import io.onelog.stream.server.shard.ProduceResult;
import io.onelog.stream.server.shard.ProducedBatch;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the batches that wait on a node for their shards or for other nodes. Thread-safe. */
final class HeldBytes {
  /** The memory that a waiting batch takes besides its bytes, rounded up. */
  private static final int BATCH_OVERHEAD_BYTES = 256;

  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  HeldBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  boolean tryAddBatch(ProducedBatch batch) {
    return tryAddBatch(measureBatch(batch));
  }

  boolean tryAddBatch(long sizeBytes) {
    if (usedBytes.addAndGet(sizeBytes + BATCH_OVERHEAD_BYTES) > maxBytes) {
      removeBatch(sizeBytes);
      return false;
    }
    return true;
  }

  void removeBatch(ProducedBatch batch) {
    removeBatch(measureBatch(batch));
  }

  void removeBatch(long sizeBytes) {
    usedBytes.addAndGet(-sizeBytes - BATCH_OVERHEAD_BYTES);
  }

  ProduceResult createRefusal() {
    return ProduceResult.createFailure(
        ProduceError.NOT_ENOUGH_REPLICAS,
        "the batches that wait for their shards exceed maxHeldBytes=" + maxBytes);
  }

  /** A converted batch keeps its original too. */
  private static long measureBatch(ProducedBatch batch) {
    int sentBytes = batch.sent().remaining();
    int convertedBytes = batch.converted().remaining();
    return (long) batch.measureIdBytes()
        + sentBytes
        + (convertedBytes == sentBytes ? 0 : convertedBytes);
  }
}

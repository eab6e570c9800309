package io.onelog.kafka.fetch;

import io.onelog.core.ShardId;
import io.onelog.kafka.protocol.KafkaConnectionState;
import io.onelog.kafka.protocol.KafkaRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides, before a batch is copied, whether one Fetch may exceed its allowance of memory with it.
 * The shard loops of the request share it.
 */
final class LargeBatchAdmission {
  private record Batch(long offset, int sizeBytes) {}

  /** The batches that a connection waits for, so that each attempt need not read them again. */
  static final class RefusedBatches implements KafkaConnectionState.Attachment {
    private static final int BATCH_BYTES = 80;

    private final Map<ShardId, Batch> batchesByShard = new ConcurrentHashMap<>();

    @Override
    public long getMemoryBytes() {
      return (long) batchesByShard.size() * BATCH_BYTES;
    }
  }

  private final KafkaRequest request;
  private final Map<ShardId, Batch> refusedByShard;
  private @Nullable ShardId admittedShardId;
  private volatile boolean hasRefused;

  LargeBatchAdmission(KafkaRequest request) {
    this.request = request;
    refusedByShard =
        request
            .getClientState()
            .getAttachment(RefusedBatches.class, RefusedBatches::new)
            .batchesByShard;
  }

  /** Returns whether memory, and not only a commit, may bring records. */
  boolean hasRefused() {
    return hasRefused;
  }

  /** Returns whether the batch at {@code offset} has been refused, and still is. */
  boolean isRefused(ShardId shardId, long offset, long nowNanos) {
    Batch batch = refusedByShard.isEmpty() ? null : refusedByShard.remove(shardId);
    return batch != null
        && batch.offset() == offset
        && !tryAdmit(shardId, offset, batch.sizeBytes(), nowNanos);
  }

  boolean tryAdmit(ShardId shardId, long offset, int sizeBytes, long nowNanos) {
    if (request.fitsResponseAllowance(sizeBytes) || tryReserve(shardId, sizeBytes, nowNanos)) {
      return true;
    }
    refusedByShard.put(shardId, new Batch(offset, sizeBytes));
    hasRefused = true;
    return false;
  }

  /** A response has at most one such batch. */
  private synchronized boolean tryReserve(ShardId shardId, int sizeBytes, long nowNanos) {
    if ((admittedShardId == null || admittedShardId.equals(shardId))
        && request.tryReserveResponse(sizeBytes, nowNanos)) {
      admittedShardId = shardId;
      return true;
    }
    return false;
  }
}

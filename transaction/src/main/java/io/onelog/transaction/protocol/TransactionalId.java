package io.onelog.transaction.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V6;

import io.onelog.core.codec.Since;
import io.onelog.metadata.ControllerSizes;
import org.jspecify.annotations.Nullable;

/**
 * All that a coordinator stores about one transactional id.
 *
 * @param previous the incarnation that may still learn {@code producer} by repeating its request
 * @param marker the producer id and epoch in the markers of the last decided transaction
 * @param updatedAtMs the elapsed time of the last change
 * @param creatorName the user to whom its memory is charged, or null if none was recorded
 */
@Since(V3)
public record TransactionalId(
    String name,
    ProducerEpoch producer,
    ProducerEpoch previous,
    ProducerEpoch marker,
    int timeoutMs,
    long updatedAtMs,
    Transaction transaction,
    @Since(V6) @Nullable String creatorName) {
  /** The records, and their nodes in the table's indexes. */
  private static final int BASE_BYTES = 256;

  private static final int SHARD_BYTES = 32;

  /** Returns the holder of its memory. All ids without a creator have the same. */
  public String getHolder() {
    return creatorName == null ? "" : creatorName;
  }

  public TransactionState getState() {
    return transaction.state();
  }

  public TransactionalId withTransaction(Transaction newTransaction, long nowMs) {
    return new TransactionalId(
        name, producer, previous, marker, timeoutMs, nowMs, newTransaction, creatorName);
  }

  /** Returns an upper estimate of the heap that this takes. */
  public long measureBytes() {
    return BASE_BYTES
        + ControllerSizes.measureString(name)
        + (creatorName == null ? 0 : ControllerSizes.measureString(creatorName))
        + (long) SHARD_BYTES * transaction.shardIds().size()
        + transaction.groupIds().stream().mapToLong(ControllerSizes::measureString).sum();
  }
}

package io.onelog.replication;

import io.onelog.core.ShardId;
import java.util.List;
import java.util.function.LongConsumer;

/** Keeps retention from deleting records that routers or persistent sessions have yet to read. */
@FunctionalInterface
public interface RetentionGuard {
  /** The guard of a node without such readers. */
  RetentionGuard NONE = (shardId, candidateOffset, callback) -> callback.accept(candidateOffset);

  /**
   * Gives {@code callback} the greatest offset, at most {@code candidateOffset}, below which no
   * reader needs a record of {@code shardId}. The callback may run during the call or later. If the
   * answer is unknown it need not run: nothing is deleted, and the leader asks again.
   */
  void limitLogStart(ShardId shardId, long candidateOffset, LongConsumer callback);

  /**
   * Gives {@code callback} the least offset of {@code shardId} from which no reader has passed or
   * refers to any record. The callback runs as that of {@link #limitLogStart} does.
   */
  default void findReferencedEndOffset(ShardId shardId, LongConsumer callback) {
    callback.accept(0);
  }

  /** Returns the slowest readers of {@code shardId} in the last answer, if the guard knows them. */
  default List<Reader> listReaders(ShardId shardId) {
    return List.of();
  }

  /**
   * A persistent session or a shared subscription.
   *
   * @param offset the first offset that it still needs
   */
  record Reader(String clientId, long offset) {}
}

package io.onelog.stream.client;

import io.onelog.core.Prefetchable;
import io.onelog.core.ShardId;

/** Receives the outcomes of writes, on the client's loop. */
@FunctionalInterface
public interface PublishListener extends Prefetchable {
  /**
   * Reports the write that was submitted with {@code token}. It is called once per write, in
   * submission order within a shard, and never from within the submitting call. It may submit.
   */
  void onComplete(int token, PublishOutcome outcome);

  /**
   * Returns whether the publish with {@code packetId} may follow its key to {@code shard}, which
   * its session must have open. It is called in place of an outcome, and must not submit. A publish
   * without a packet id always follows.
   */
  default boolean acceptMove(int packetId, ShardId shard) {
    return false;
  }
}

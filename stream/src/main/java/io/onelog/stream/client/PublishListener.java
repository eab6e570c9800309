package io.onelog.stream.client;

import io.onelog.core.Prefetchable;
import io.onelog.core.ShardId;
import io.onelog.stream.record.Slice;
import org.jspecify.annotations.Nullable;

/** Receives the outcomes of writes, on the client's loop. */
@FunctionalInterface
public interface PublishListener extends Prefetchable {
  /**
   * Reports the write that was submitted with {@code token}. It is called once per write, in
   * submission order within a shard, and never from within the submitting call. It may submit.
   */
  void onComplete(int token, PublishOutcome outcome);

  /**
   * Decides on a publish that its shard has refused because it belongs in {@code shard} by now. It
   * must not submit.
   *
   * @param packetId if not 0, the publish can follow only once its session is open in {@code shard}
   * @param topic null unless {@code shard} is of another stream, whose access rules then apply
   */
  default MoveVerdict decideMove(ShardId shard, int packetId, @Nullable Slice topic) {
    return packetId == 0 ? MoveVerdict.FOLLOW : MoveVerdict.REFUSE;
  }
}

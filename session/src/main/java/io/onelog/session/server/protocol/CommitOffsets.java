package io.onelog.session.server.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.Map;

/**
 * Offsets that the sender's replicas know to be committed. A session shard that begins to read a
 * stream starts routing there in a shard that is unavailable.
 */
@TypeId(430)
public record CommitOffsets(Map<ShardId, Position> positions) implements Message {
  /** Unchanged offsets are repeated this rarely, for nodes that have restarted or joined. */
  public static final int ROUNDS_PER_REPETITION = 5;

  /** A commit offset, and the greatest leader epoch that its replica knows. */
  public record Position(int leaderEpoch, long offset) {}
}

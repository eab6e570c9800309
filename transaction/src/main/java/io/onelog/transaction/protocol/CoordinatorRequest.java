package io.onelog.transaction.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V6;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * Goes from a node's main loop to the leader of a coordinator shard.
 *
 * @param leaderEpoch any other leader refuses the request, so a copy that was sent before a
 *     failover cannot follow its repetition
 * @param sendTimeMs the elapsed time of this attempt, or 0 if it may be executed at any time
 */
@Since(V3)
@TypeId(1903)
public record CoordinatorRequest(
    long requestId,
    ShardId shardId,
    int leaderEpoch,
    CoordinatorOperation operation,
    @Since(V6) long sendTimeMs)
    implements Message {
  /**
   * A request that has taken longer is refused. It must not be below the timeout of the sender's
   * call, or a slow link would pass no request.
   */
  public static final long MAX_TRANSIT_MS = 3_000;

  /** Goes to the request's sender. */
  @Since(V3)
  @TypeId(1904)
  public record Reply(long requestId, CoordinatorResult result) implements Message {}
}

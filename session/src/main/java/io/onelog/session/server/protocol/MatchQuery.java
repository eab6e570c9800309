package io.onelog.session.server.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/**
 * Asks session shards whether records have matched their subscriptions. A shard answers once it has
 * routed all of them, so the sender repeats the query.
 *
 * @param offsets one for each of {@code sources}
 */
@Since(V3)
@TypeId(1752)
public record MatchQuery(
    long queryId, int senderShardIndex, int[] shardIndexes, List<ShardId> sources, long[] offsets)
    implements Message {
  /**
   * The committed answer of one shard.
   *
   * @param matchedBits the words of a bit set, by index in the query
   * @param unknownBits the same for the records whose matches the shard had no memory to keep
   */
  @Since(V3)
  @TypeId(1753)
  public record Reply(
      long queryId, int senderShardIndex, int shardIndex, long[] matchedBits, long[] unknownBits)
      implements Message {}
}

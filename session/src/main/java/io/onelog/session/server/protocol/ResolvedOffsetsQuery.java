package io.onelog.session.server.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * Asks session shards which records of a stream no {@link MatchQuery} of theirs will name again.
 */
@Since(V3)
@TypeId(2050)
public record ResolvedOffsetsQuery(int senderShardIndex, int[] shardIndexes, int streamId)
    implements Message {
  /**
   * The committed answer of one shard: the records below {@code offsets}, by shard index of the
   * stream.
   */
  @Since(V3)
  @TypeId(2051)
  public record Reply(int senderShardIndex, int shardIndex, int streamId, long[] offsets)
      implements Message {}
}

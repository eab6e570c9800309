package io.onelog.session.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.Map;

/** Asks a node what the session shards that it leads have yet to read, on behalf of retention. */
@TypeId(414)
public record UnreadOffsetsQuery(long queryId) implements Message {
  /**
   * The answer of one session shard, from committed state of a confirmed leader.
   *
   * @param nextStreamId the answer says nothing about streams from this id on
   * @param offsets the lowest unread offset of each stream shard that has a reader
   */
  @TypeId(415)
  public record Reply(
      long queryId, int sessionShardIndex, int nextStreamId, Map<ShardId, Long> offsets)
      implements Message {}
}

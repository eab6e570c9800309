package io.onelog.session.server.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/**
 * Tells a voter that a session shard is about to read a stream. The shard starts once a majority
 * has replied, and retention ignores a silent shard only after a majority has answered a {@link
 * Query}.
 */
@TypeId(431)
public record ReadIntent(long intentId, int sessionShardIndex, int streamId) implements Message {
  /** The voter has recorded the intent, and knows the voter set with {@code voterSetVersion}. */
  @TypeId(432)
  public record Reply(ReadIntent intent, long voterSetVersion) implements Message {}

  /** Asks a voter which streams the session shards cannot be reading. */
  @TypeId(433)
  public record Query(long queryId, long voterSetVersion, List<Integer> sessionShardIndexes)
      implements Message {}

  /** The answer to a {@link Query} for one session shard. */
  @TypeId(434)
  public record UnusedStreams(long queryId, int sessionShardIndex, List<Integer> streamIds)
      implements Message {}
}

package io.onelog.stream.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/**
 * Asks the leader of {@code shard} on which of {@code topics} it has set or removed a retained
 * message.
 *
 * @param commitOffset of {@code catchAllShard}, when it listed {@code topics}
 */
@TypeId(306)
public record SupersessionQuery(
    ShardId catchAllShard, long commitOffset, ShardId shard, List<String> topics)
    implements Message {
  /**
   * The {@code topics} of a query that are superseded. It is sent only if there are any.
   *
   * @param obsoleteTopics those of them that were superseded before the start of every subscription
   */
  @TypeId(307)
  public record Reply(
      ShardId catchAllShard, long commitOffset, List<String> topics, List<String> obsoleteTopics)
      implements Message {}
}

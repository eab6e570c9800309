package io.onelog.stream.server;

import io.onelog.stream.client.PublishConfig;
import io.onelog.stream.server.compaction.CompactionConfig;
import io.onelog.stream.server.shard.ShardConfig;

/**
 * Limits of a {@link StreamService}.
 *
 * @param shards for the shards that the node holds
 * @param clients for the writes that the node's main loop sends
 */
public record StreamServiceConfig(
    ShardConfig shards, PublishConfig clients, CompactionConfig compaction) {
  public static final StreamServiceConfig DEFAULT =
      new StreamServiceConfig(ShardConfig.DEFAULT, PublishConfig.DEFAULT, CompactionConfig.DEFAULT);
}

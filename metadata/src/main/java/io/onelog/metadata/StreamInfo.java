package io.onelog.metadata;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A stream, which Kafka clients see as a topic.
 *
 * @param id never reused within a cluster
 * @param uuid the Kafka topic id
 * @param shards by shard index; the count never changes
 */
public record StreamInfo(
    int id, UUID uuid, String name, StreamConfig config, List<ShardInfo> shards) {

  /** The id of the internal stream whose shards hold MQTT sessions. Clients never see it. */
  public static final int SESSION_STREAM_ID = 0;

  public StreamInfo {
    shards = List.copyOf(shards);
  }

  public boolean isInternal() {
    return id == SESSION_STREAM_ID;
  }

  public int getShardCount() {
    return shards.size();
  }

  /** Returns the shard at {@code index}, or null if that is out of range. */
  public @Nullable ShardInfo getShard(int index) {
    return index >= 0 && index < shards.size() ? shards.get(index) : null;
  }

  public StreamInfo withConfig(StreamConfig newConfig) {
    return new StreamInfo(id, uuid, name, newConfig, shards);
  }

  public StreamInfo withShards(List<ShardInfo> newShards) {
    return new StreamInfo(id, uuid, name, config, newShards);
  }
}

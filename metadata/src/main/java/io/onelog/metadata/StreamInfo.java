package io.onelog.metadata;

import io.onelog.core.codec.AddedIn;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A stream, which Kafka clients see as a topic.
 *
 * @param id never reused within a cluster
 * @param uuid the Kafka topic id
 * @param shards by shard index; only a stream without MQTT topics can get more
 * @param inheritedProducerIdLimit producers with a lower id may have written to a deleted stream of
 *     this name
 * @param inheritedLeaderEpoch the greatest leader epoch of the streams that were deleted before
 *     this one was created, or 0 if none of them can have had this name. Every shard of this stream
 *     starts above it.
 */
public record StreamInfo(
    int id,
    UUID uuid,
    String name,
    StreamConfig config,
    List<ShardInfo> shards,
    @AddedIn(formatVersion = 4) long inheritedProducerIdLimit,
    @AddedIn(formatVersion = 4) int inheritedLeaderEpoch) {

  /** The id of the internal stream whose shards hold MQTT sessions. Clients never see it. */
  public static final int SESSION_STREAM_ID = 0;

  private static final Pattern VALID_NAME = Pattern.compile("(?!\\.\\.?$)[a-zA-Z0-9._-]{1,249}");

  public StreamInfo {
    shards = List.copyOf(shards);
  }

  public StreamInfo(int id, UUID uuid, String name, StreamConfig config, List<ShardInfo> shards) {
    this(id, uuid, name, config, shards, 0, 0);
  }

  /** Applies Kafka's rule for topic names. Such a name is also a valid MQTT topic level. */
  public static boolean isValidName(String name) {
    return VALID_NAME.matcher(name).matches();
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
    return new StreamInfo(
        id, uuid, name, newConfig, shards, inheritedProducerIdLimit, inheritedLeaderEpoch);
  }

  public StreamInfo withShards(List<ShardInfo> newShards) {
    return new StreamInfo(
        id, uuid, name, config, newShards, inheritedProducerIdLimit, inheritedLeaderEpoch);
  }
}

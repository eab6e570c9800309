package io.onelog.metadata.state;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.TopicTemplate;
import java.util.List;

/** The creation of the two event streams. See journal/2340-event-streams.md. */
final class EventStreamRules {
  private static final int SMALL_SHARD_COUNT = 3;
  private static final int SESSION_SHARDS_PER_SHARD = 16;

  private EventStreamRules() {}

  /** Creates those that are missing. A client's stream of an earlier version keeps its name. */
  static void createEventStreams(ControllerState state) {
    if (state.getClusterVersion().isAtLeast(ClusterVersion.V3)) {
      createIfPossible(state, StreamKind.DELIVERY_EVENTS_ID, "deliveries");
      createIfPossible(state, StreamKind.PRESENCE_EVENTS_ID, "presence");
    }
  }

  /**
   * Returns a divisor of {@code sessionShardCount}. Keys and client ids have the same hash, so each
   * session shard then writes to one shard, in which a Kafka producer would also put its keys.
   */
  static int computeShardCount(int sessionShardCount) {
    int shardCount = Math.max(SMALL_SHARD_COUNT, sessionShardCount / SESSION_SHARDS_PER_SHARD);
    while (sessionShardCount % shardCount != 0) {
      shardCount--;
    }
    return shardCount;
  }

  private static void createIfPossible(ControllerState state, int streamId, String subject) {
    String name = "onelog." + subject;
    TopicTemplate template = TopicTemplate.parse("$onelog/" + subject + "/{key}");
    StreamInfo sessions = state.getStream(StreamInfo.SESSION_STREAM_ID);
    ClusterMetadata metadata = state.getMetadataWithoutStreams();
    if (sessions == null
        || state.getStream(streamId) != null
        || state.getStreamByName(name) != null
        || state.hasStreamWithPrefix(template.beforeKey())
        || !ReplicaPlacement.isPossible(metadata, MembershipRules.computeReplicaCount(state))) {
      return;
    }
    // The id is fixed, so a lost entry may have created the stream before.
    List<ShardInfo> shards =
        StreamRules.placeShards(state, computeShardCount(sessions.getShardCount()), List.of())
            .stream()
            .map(
                shard ->
                    DataLossRules.prepareAddedShard(metadata, streamId, shard, state.rulesVersion))
            .toList();
    ClusterSettings settings = state.settings;
    StreamRules.addStream(
        state,
        streamId,
        name,
        shards,
        new StreamConfig(template, settings.retentionMs(), settings.retentionBytes(), false));
  }
}

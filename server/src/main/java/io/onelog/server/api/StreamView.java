package io.onelog.server.api;

import io.onelog.core.ShardId;
import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.ExpiryStart;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.server.admin.QueryResult;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A stream in {@code GET /v1/streams}. The totals are null while a shard has no leader.
 *
 * @param state the worst state of its shards
 * @param recordCount the offsets from the start to the end of its shards, as in {@link
 *     ClusterSnapshot#countRecords}; compaction leaves fewer records
 * @param sizeBytes the size of one replica of each shard
 * @param shards null in a listing
 */
public record StreamView(
    String name,
    int id,
    String template,
    int shardCount,
    CleanupConfig.Policy cleanupPolicy,
    long retentionMs,
    long retentionBytes,
    boolean deleteUnread,
    long maxUnreadMs,
    long maxUnreadBytes,
    long messageExpirySeconds,
    ExpiryStart messageExpiryFrom,
    boolean remoteStorage,
    long localRetentionMs,
    long localRetentionBytes,
    EventSetting events,
    ShardView.State state,
    @Nullable Long recordCount,
    @Nullable Long sizeBytes,
    @Nullable List<ShardView> shards) {
  /** The body of {@code GET /v1/streams}. */
  public record Listing(List<StreamView> streams) {}

  /** Describes every stream but the internal one, given the views of all shards. */
  static List<StreamView> describeStreams(ClusterSnapshot snapshot, List<ShardView> allShards) {
    Map<String, List<ShardView>> shardsByStream =
        allShards.stream().collect(Collectors.groupingBy(ShardView::stream));
    return snapshot.getMetadata().getStreams().stream()
        .filter(stream -> !stream.isInternal())
        .map(
            s ->
                describeStream(
                    snapshot, s, shardsByStream.getOrDefault(s.name(), List.of()), false))
        .toList();
  }

  static StreamView describeStream(
      ClusterSnapshot snapshot, StreamInfo stream, List<ShardView> shards, boolean includesShards) {
    StreamConfig config = stream.config();
    return new StreamView(
        stream.name(),
        stream.id(),
        config.template().toString(),
        stream.getShardCount(),
        config.cleanup().policy(),
        config.retentionMs(),
        config.retentionBytes(),
        config.deleteUnread(),
        config.maxUnreadMs(),
        config.maxUnreadBytes(),
        config.messageExpirySeconds(),
        config.messageExpiryStart(),
        config.getTiering().isEnabled(),
        config.getTiering().localRetentionMs(),
        config.getTiering().localRetentionBytes(),
        config.events(),
        shards.stream().map(ShardView::state).max(Comparator.naturalOrder()).orElseThrow(),
        Totals.sumIfKnown(
            shards, shard -> countRecords(snapshot, new ShardId(stream.id(), shard.index()))),
        Totals.sumIfKnown(shards, ShardView::sizeBytes),
        includesShards ? shards : null);
  }

  private static @Nullable Long countRecords(ClusterSnapshot snapshot, ShardId shardId) {
    QueryResult.ReplicaReport leader = snapshot.findLeader(shardId);
    return leader == null ? null : snapshot.countRecords(leader, 0, leader.commitOffset());
  }
}

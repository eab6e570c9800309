package io.onelog.server.admin;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.replication.EntrySpan;
import io.onelog.session.server.shard.leader.SessionAdministration;
import io.onelog.session.server.shard.listing.SessionFilter;
import io.onelog.transport.GatewayMessage;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A question to one node. Each names its {@link QueryResult}; any may get {@link
 * QueryResult.Unavailable}.
 */
@SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
public sealed interface Query {
  /** Answered with {@link QueryResult.NodeReport}. */
  @TypeId(1)
  record ReportNode() implements Query {}

  /**
   * Answered with {@link QueryResult.Groups} by a storage node. A null {@code groupId} asks for a
   * page of the groups whose ids exceed {@code afterGroupId}. Unless {@code allowsStaleGroups}, a
   * controller barrier precedes the answer.
   */
  @TypeId(2)
  record ListGroups(
      @Nullable String groupId, @Nullable String afterGroupId, boolean allowsStaleGroups)
      implements Query {}

  /**
   * Answered with {@link QueryResult.SessionResult} by the leader of the client's session shard.
   */
  @TypeId(3)
  record ApplySessionAction(
      ShardId shardId,
      String clientId,
      SessionAdministration.Action action,
      @Since(ClusterVersion.V3) int pendingStartIndex)
      implements Query {}

  /**
   * Answered with {@link QueryResult.Records} by the leader of the shards.
   *
   * @param offsets by shard index, where to start
   * @param topicFilter an MQTT filter that the records must match
   * @param key the key that the records must have
   * @param timeRange the timestamps that the records must have
   */
  @TypeId(4)
  record ReadRecords(
      int streamId,
      Map<Integer, ReadPosition> offsets,
      @Nullable String topicFilter,
      byte @Nullable [] key,
      int maxRecordCount,
      @Since(ClusterVersion.V3) @Nullable TimeRange timeRange)
      implements Query {}

  /** Answered with {@link QueryResult.Appended} by the shard's leader. */
  @TypeId(5)
  record AppendBatch(ShardId shardId, byte[] batch, long sentAtMillis, long accessVersion)
      implements Query {}

  /** Answered with {@link QueryResult.Completed} by a storage node, after a sync of its log. */
  @TypeId(6)
  record ProbeLog() implements Query {}

  /** Answered with {@link QueryResult.Completed} by the leader of all {@code targets}. */
  @TypeId(40)
  record RemoveRetained(long clientKey, List<RetainedTarget> targets) implements Query {}

  /** Answered with {@link QueryResult.Completed} once the shard's leader has begun. */
  @TypeId(1300)
  record AcceptSpanLoss(ShardId shardId, List<EntrySpan> spans, List<Integer> lostNodeIds)
      implements Query {}

  /** Answered with {@link QueryResult.Sessions} by the leader of a session shard. */
  @TypeId(1825)
  @Since(ClusterVersion.V3)
  record ListSessions(ShardId shardId, SessionFilter filter, String after, int maxCount)
      implements Query {}

  /**
   * Answered with {@link QueryResult.StreamRestored} by a storage node.
   *
   * @param streamId selects one of several deleted streams called {@code name}, unless it is
   *     negative
   */
  @TypeId(1859)
  @Since(ClusterVersion.V3)
  record RestoreStream(String name, int streamId) implements Query {}

  /**
   * Answered with {@link QueryResult.Completed} by the leader of a session shard, once it has
   * committed the event settings as of {@code metadataVersion}.
   */
  @TypeId(2700)
  @Since(ClusterVersion.V4)
  record ConfirmEventSettings(ShardId shardId, long metadataVersion) implements Query {}

  /** A shard, and the topic of the device's own key in its stream, if there is one. */
  record RetainedTarget(ShardId shardId, @Nullable String keyTopic) {}

  /** Carries a query between nodes. */
  @TypeId(480)
  record Envelope(long queryId, Query query) implements GatewayMessage {
    /** A gateway's probes and cluster status need these, which change nothing. */
    @Override
    public boolean isAllowedFromGateway(int senderId) {
      return query instanceof ReportNode
          || query instanceof ListGroups
          || query instanceof ProbeLog;
    }
  }
}

package io.onelog.server.admin;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.GroupProtection;
import io.onelog.metadata.SkippedRange;
import io.onelog.metadata.clock.ClockReport;
import io.onelog.replication.EntrySpan;
import io.onelog.session.server.shard.leader.SessionAdministration;
import io.onelog.session.server.shard.listing.SessionPage;
import io.onelog.transport.GatewayMessage;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Query}. */
@SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
public sealed interface QueryResult {
  /** Nothing was done, and the query may be repeated. */
  @TypeId(1)
  record Unavailable(String reason) implements QueryResult {}

  /** The connection broke or the timeout passed, so the query may have had its effect. */
  @TypeId(2)
  record Unknown(String reason) implements QueryResult {}

  /** Nothing was done, and a repetition would fail too. */
  @TypeId(3)
  record Refused(String reason) implements QueryResult {}

  /**
   * The state of one node.
   *
   * @param incompleteShardIds the replicas that are still copying lost segment files
   * @param incompatibleNodes by node id, why its handshake with this node was refused
   * @param cutLinkDurationsMs by node id, for how long a needed connection has been missing or
   *     silent
   */
  @TypeId(4)
  record NodeReport(
      boolean isControllerReachable,
      boolean isVoterLagging,
      boolean hasStalledRead,
      boolean isReplaying,
      long voterVersion,
      DiskStatus disks,
      ClockReport clock,
      List<ReplicaReport> replicas,
      List<ShardId> incompleteShardIds,
      RetentionReport retention,
      LoadSample load,
      Map<Integer, String> incompatibleNodes,
      @Since(ClusterVersion.V4) Map<Integer, Long> cutLinkDurationsMs)
      implements QueryResult {}

  /**
   * One replica of a node.
   *
   * @param remoteEndOffset the offset after the last uploaded record, or 0
   * @param remoteOnlyCount the records from {@code startOffset} on that only the object store holds
   * @param skippedRanges the offsets in this log that are no records; empty below cluster version 6
   */
  record ReplicaReport(
      ShardId shardId,
      boolean isLeader,
      boolean isWritable,
      int leaderEpoch,
      long startOffset,
      long commitOffset,
      long endOffset,
      long firstIndex,
      long lastIndex,
      long sizeBytes,
      List<EntrySpan> unreadableSpans,
      @Since(ClusterVersion.V3) long remoteEndOffset,
      @Since(ClusterVersion.V3) long remoteOnlyCount,
      @Since(ClusterVersion.V3) @Nullable TransactionReport oldestTransaction,
      @Since(ClusterVersion.V6) List<SkippedRange> skippedRanges) {}

  /** The open transaction at a shard's last stable offset. */
  @Since(ClusterVersion.V3)
  record TransactionReport(String transactionalId, long firstOffset, long ageMs) {}

  /** Consumer groups by ascending id. */
  @TypeId(5)
  record Groups(List<GroupReport> groups, boolean hasMore) implements QueryResult {}

  /** A consumer group with its committed offset, or -1, in every shard of its streams. */
  record GroupReport(
      String groupId,
      int generation,
      List<MemberReport> members,
      GroupProtection protection,
      Map<ShardId, Long> offsets) {}

  /** A member of a consumer group. */
  record MemberReport(String memberId, String clientId, String clientHost) {}

  /** The client id's state before the action. */
  @TypeId(6)
  record SessionResult(SessionAdministration.Report report) implements QueryResult {}

  /** Records in log order per shard, and by shard index the offset at which to continue. */
  @TypeId(7)
  record Records(
      List<StoredRecord> records, Map<Integer, ReadPosition> nextOffsets, boolean isAtEnd)
      implements QueryResult {}

  /** A committed record; {@code topic} is null if it has no MQTT topic. */
  record StoredRecord(
      int shardIndex,
      long offset,
      long timestampMs,
      @Nullable String topic,
      byte @Nullable [] key,
      byte @Nullable [] value,
      List<StoredHeader> headers,
      boolean isTruncated) {}

  /** A header of a record. */
  record StoredHeader(String name, byte @Nullable [] value) {}

  /** The batch is committed at {@code offset}. */
  @TypeId(8)
  record Appended(long offset) implements QueryResult {}

  /** The requested change is committed. */
  @TypeId(40)
  record Completed() implements QueryResult {}

  /** One shard's part of a listing. */
  @TypeId(1826)
  @Since(ClusterVersion.V3)
  record Sessions(SessionPage page) implements QueryResult {}

  /** As {@link io.onelog.tiering.restore.StreamRestorer.Outcome}. */
  @TypeId(1860)
  @Since(ClusterVersion.V3)
  record StreamRestored(CommandResult result, long timeMillis, List<Integer> emptyShardIndexes)
      implements QueryResult {}

  /** Carries an answer between nodes. */
  @TypeId(481)
  record Envelope(long queryId, QueryResult answer) implements GatewayMessage {}
}

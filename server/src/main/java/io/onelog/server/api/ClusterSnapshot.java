package io.onelog.server.api;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.SkippedRange;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.UnreadRecords;
import io.onelog.replication.RetentionHold;
import io.onelog.replication.SkippedOffsets;
import io.onelog.server.admin.QueryResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node's metadata image, with the reports that the nodes gave at about the same time. */
final class ClusterSnapshot {
  private record ReplicaKey(ShardId shardId, int nodeId) {}

  private final int localNodeId;
  private final boolean isControllerReachable;
  private final DiskStatus diskStatus;
  private final ClusterMetadata metadata;
  private final Map<Integer, QueryResult.NodeReport> reports;
  private final Map<ShardId, SkippedOffsets> localSkippedOffsets;
  private final Map<ReplicaKey, QueryResult.ReplicaReport> replicas = new HashMap<>();
  private final Set<ReplicaKey> incompleteReplicas = new HashSet<>();
  private final Set<ShardId> earlierWritableShardIds = new HashSet<>();

  ClusterSnapshot(
      int localNodeId,
      boolean isControllerReachable,
      DiskStatus diskStatus,
      ClusterMetadata metadata,
      Map<Integer, QueryResult.NodeReport> reports) {
    this(localNodeId, isControllerReachable, diskStatus, metadata, reports, Map.of());
  }

  ClusterSnapshot(
      int localNodeId,
      boolean isControllerReachable,
      DiskStatus diskStatus,
      ClusterMetadata metadata,
      Map<Integer, QueryResult.NodeReport> reports,
      Map<ShardId, SkippedOffsets> localSkippedOffsets) {
    this.localSkippedOffsets = localSkippedOffsets;
    this.localNodeId = localNodeId;
    this.isControllerReachable = isControllerReachable;
    this.diskStatus = diskStatus;
    this.metadata = metadata;
    this.reports = reports;
    reports.forEach(
        (nodeId, report) ->
            report.replicas().forEach(r -> replicas.put(new ReplicaKey(r.shardId(), nodeId), r)));
    reports.forEach(
        (nodeId, report) ->
            report
                .incompleteShardIds()
                .forEach(id -> incompleteReplicas.add(new ReplicaKey(id, nodeId))));
  }

  int getLocalNodeId() {
    return localNodeId;
  }

  boolean isControllerReachable() {
    return isControllerReachable;
  }

  /** Returns the local status or, if that says nothing, as on a gateway, another node's. */
  DiskStatus getDiskStatus() {
    return Stream.concat(
            Stream.of(diskStatus), reports.values().stream().map(QueryResult.NodeReport::disks))
        .filter(status -> !status.equals(DiskStatus.EMPTY))
        .findFirst()
        .orElse(DiskStatus.EMPTY);
  }

  ClusterMetadata getMetadata() {
    return metadata;
  }

  Map<Integer, QueryResult.NodeReport> getReports() {
    return reports;
  }

  /** Returns null if the node is dead or did not answer. */
  QueryResult.@Nullable NodeReport findReport(int nodeId) {
    return reports.get(nodeId);
  }

  QueryResult.@Nullable ReplicaReport findReplica(ShardId shardId, int nodeId) {
    return replicas.get(new ReplicaKey(shardId, nodeId));
  }

  /**
   * Returns the report of the shard's leader, or null if it has none that is ready and answered.
   */
  QueryResult.@Nullable ReplicaReport findLeader(ShardId shardId) {
    QueryResult.ReplicaReport replica = findReplica(shardId, metadata.getLeaderId(shardId));
    return replica != null && replica.isLeader() ? replica : null;
  }

  /**
   * Returns the records of {@code leader} from {@code fromOffset} to below {@code endOffset}. Only
   * a replica knows where the gap of a restore or a loss begins, so the result is null if the range
   * may include a gap that {@code leader} does not report, and no local replica has passed.
   */
  @Nullable Long countRecords(QueryResult.ReplicaReport leader, long fromOffset, long endOffset) {
    long startOffset = Math.max(fromOffset, leader.startOffset());
    StreamInfo stream = metadata.getStream(leader.shardId().streamId());
    long gapEndOffset =
        stream == null
            ? 0
            : Math.max(
                stream.getGapEndOffset(), stream.findLostEndOffset(leader.shardId().index()));
    if (startOffset >= Math.min(endOffset, gapEndOffset)) {
      return SkippedOffsets.NONE.countRecords(startOffset, endOffset);
    }
    if (!leader.skippedRanges().isEmpty() && leader.endOffset() >= gapEndOffset) {
      return endOffset
          - startOffset
          - SkippedRange.countOffsets(leader.skippedRanges(), startOffset, endOffset);
    }
    QueryResult.ReplicaReport local = findReplica(leader.shardId(), localNodeId);
    SkippedOffsets skippedOffsets = localSkippedOffsets.get(leader.shardId());
    return skippedOffsets == null || local == null || local.endOffset() < gapEndOffset
        ? null
        : skippedOffsets.countRecords(startOffset, endOffset);
  }

  /** Returns whether a shard may be changing its leader, and has not been seen to accept writes. */
  boolean mayShowHandover() {
    List<ShardId> refusingShards = new ArrayList<>();
    metadata.forEachShard(
        (shardId, shard) -> {
          if (refusesWithoutReason(shardId, shard) && !earlierWritableShardIds.contains(shardId)) {
            refusingShards.add(shardId);
          }
        });
    return !refusingShards.isEmpty();
  }

  /** Notes the shards that accepted writes in {@code earlier}, a snapshot of the same request. */
  void addWritableShardsOf(ClusterSnapshot earlier) {
    earlierWritableShardIds.addAll(earlier.earlierWritableShardIds);
    earlier.metadata.forEachShard(
        (shardId, _) -> {
          if (earlier.isWritable(shardId)) {
            earlierWritableShardIds.add(shardId);
          }
        });
  }

  /** Returns whether the shard has only just paused its writes, as for a change of its leader. */
  boolean isInHandover(ShardId shardId, ShardInfo shard) {
    return earlierWritableShardIds.contains(shardId) && refusesWithoutReason(shardId, shard);
  }

  boolean hasFullDisk() {
    return reports.values().stream().anyMatch(report -> report.load().isDiskFull());
  }

  private boolean refusesWithoutReason(ShardId shardId, ShardInfo shard) {
    return isControllerReachable
        && !isWritable(shardId)
        && listAnsweringMembers(shard).size() == shard.isr().size();
  }

  private boolean isWritable(ShardId shardId) {
    QueryResult.ReplicaReport leader = findLeader(shardId);
    return leader != null && leader.isWritable();
  }

  /** Returns the members of the recorded ISR that are intact and complete, and have answered. */
  List<Integer> listInSyncNodes(ShardId shardId, ShardInfo shard) {
    return listAnsweringMembers(shard).stream()
        .filter(nodeId -> !incompleteReplicas.contains(new ReplicaKey(shardId, nodeId)))
        .toList();
  }

  private List<Integer> listAnsweringMembers(ShardInfo shard) {
    return shard.isr().stream()
        .filter(nodeId -> shard.isIntactIsrMember(nodeId) && reports.containsKey(nodeId))
        .toList();
  }

  List<RetentionHold> listRetentionHolds() {
    return reports.values().stream()
        .flatMap(report -> report.retention().holds().stream())
        .toList();
  }

  List<UnreadRecords> listIdleGroups() {
    return reports.values().stream()
        .flatMap(report -> report.retention().idleGroups().stream())
        .toList();
  }

  /** Returns the storage nodes that answered: those that reach the controller first. */
  List<Integer> listStorageNodesByPreference() {
    return metadata.getNodes().stream()
        .filter(node -> node.hasRole(NodeRole.STORAGE) && reports.containsKey(node.id()))
        .map(NodeInfo::id)
        .sorted(
            Comparator.comparing(
                    (Integer id) -> !requireNonNull(reports.get(id)).isControllerReachable())
                .thenComparing(id -> id != localNodeId))
        .toList();
  }

  /** Returns the stream's name, or its id if this image does not have it. */
  String getStreamName(int streamId) {
    return StreamNames.getName(metadata, streamId);
  }
}

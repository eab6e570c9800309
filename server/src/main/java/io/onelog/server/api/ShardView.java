package io.onelog.server.api;

import io.onelog.core.ShardId;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.RetentionHold;
import io.onelog.server.admin.QueryResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A shard in {@code GET /v1/shards}. The offsets and the size are the leader's, and null without
 * one.
 *
 * @param leader null during an election
 * @param isr the in-sync replicas that are intact and have answered
 * @param endOffset the offset after the last committed record
 * @param lagging the replicas that are not in {@code isr}
 * @param localStartOffset the offset below which records are only in the object store
 * @param remoteEndOffset the offset after the last uploaded record, or 0
 */
public record ShardView(
    String stream,
    int index,
    State state,
    @Nullable Integer leader,
    int epoch,
    List<Integer> replicas,
    List<Integer> isr,
    @Nullable Long startOffset,
    @Nullable Long endOffset,
    @Nullable Long sizeBytes,
    List<LaggingReplica> lagging,
    @Nullable Hold retentionHold,
    @Nullable Long localStartOffset,
    @Nullable Long remoteEndOffset) {
  /** In ascending order of severity. */
  public enum State {
    OK,
    UNDER_REPLICATED,
    UNWRITABLE,
    LEADERLESS
  }

  /**
   * A replica outside the ISR. Its lag is null if it or the leader did not answer.
   *
   * @param lagBytes estimated from the leader's mean entry size
   */
  public record LaggingReplica(int node, @Nullable Long lagRecords, @Nullable Long lagBytes) {}

  /** The slowest reader, which keeps {@code heldRecords} expired records from being deleted. */
  public record Hold(String holder, long heldRecords) {}

  /** The body of {@code GET /v1/shards}. */
  public record Listing(List<ShardView> shards, List<CatchUp> catchUp) {}

  /** The hold names a group or a client id. */
  ShardView withoutRetentionHold() {
    return new ShardView(
        stream,
        index,
        state,
        leader,
        epoch,
        replicas,
        isr,
        startOffset,
        endOffset,
        sizeBytes,
        lagging,
        null,
        localStartOffset,
        remoteEndOffset);
  }

  /** Describes every shard, those of the internal session stream included. */
  static List<ShardView> describeShards(ClusterSnapshot snapshot) {
    Map<ShardId, Hold> holds = new HashMap<>();
    for (RetentionHold hold : snapshot.listRetentionHolds()) {
      holds.merge(
          hold.shardId(),
          new Hold(hold.holder(), hold.getHeldRecordCount()),
          (first, second) -> second.heldRecords() > first.heldRecords() ? second : first);
    }
    List<ShardView> views = new ArrayList<>();
    snapshot
        .getMetadata()
        .forEachShard((id, shard) -> views.add(describeShard(snapshot, id, shard, holds.get(id))));
    return views;
  }

  static State computeState(ClusterSnapshot snapshot, ShardId shardId, ShardInfo shard) {
    QueryResult.ReplicaReport leader = snapshot.findLeader(shardId);
    if (leader == null) {
      return State.LEADERLESS;
    }
    if (!leader.isWritable()) {
      return State.UNWRITABLE;
    }
    // The new replica of a move is an extra one, and may lag.
    return snapshot.listInSyncNodes(shardId, shard).size() >= shard.getTargetReplicas().size()
        ? State.OK
        : State.UNDER_REPLICATED;
  }

  private static ShardView describeShard(
      ClusterSnapshot snapshot, ShardId shardId, ShardInfo shard, @Nullable Hold hold) {
    QueryResult.ReplicaReport leader = snapshot.findLeader(shardId);
    List<Integer> isr = snapshot.listInSyncNodes(shardId, shard);
    return new ShardView(
        snapshot.getStreamName(shardId.streamId()),
        shardId.index(),
        computeState(snapshot, shardId, shard),
        shard.hasLeader() ? shard.leaderId() : null,
        shard.leaderEpoch(),
        shard.replicas(),
        isr,
        leader == null ? null : leader.startOffset(),
        leader == null ? null : leader.commitOffset(),
        leader == null ? null : leader.sizeBytes(),
        shard.replicas().stream()
            .filter(nodeId -> !isr.contains(nodeId))
            .map(
                nodeId ->
                    measureLag(snapshot, nodeId, leader, snapshot.findReplica(shardId, nodeId)))
            .toList(),
        hold,
        leader == null ? null : leader.startOffset() + leader.remoteOnlyCount(),
        leader == null ? null : leader.remoteEndOffset());
  }

  /** What retention has deleted from the leader is never copied, and so does not count. */
  private static LaggingReplica measureLag(
      ClusterSnapshot snapshot,
      int nodeId,
      QueryResult.@Nullable ReplicaReport leader,
      QueryResult.@Nullable ReplicaReport follower) {
    if (leader == null || follower == null) {
      return new LaggingReplica(nodeId, null, null);
    }
    long entryCount = leader.lastIndex() - leader.firstIndex() + 1;
    long lagEntries = Math.clamp(leader.lastIndex() - follower.lastIndex(), 0, entryCount);
    return new LaggingReplica(
        nodeId,
        snapshot.countRecords(leader, follower.endOffset(), leader.endOffset()),
        (long) ((double) leader.sizeBytes() * lagEntries / Math.max(1, entryCount)));
  }
}

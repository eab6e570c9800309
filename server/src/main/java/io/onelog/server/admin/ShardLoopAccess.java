package io.onelog.server.admin;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.EventLoop;
import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import io.onelog.replication.node.ReplicationService;
import io.onelog.session.server.shard.leader.SessionShard;
import io.onelog.session.server.shard.outcome.LeaderEvents;
import io.onelog.storage.SegmentSummary;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.BatchProducer;
import io.onelog.stream.server.shard.ShardTransactions;
import io.onelog.stream.server.transaction.OpenTransaction;
import io.onelog.tiering.keys.KeyIndexer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one shard loop that queries use. They are confined to {@code loop}.
 *
 * @param reader shared by all scans, so that they hold one decompressed batch together. A scan uses
 *     it within one task, and then releases its buffer.
 */
public record ShardLoopAccess(
    EventLoop loop,
    ReplicationService replicas,
    BatchProducer producer,
    KeyIndexer keyIndexer,
    RecordReader reader) {
  /** Returns the replica of {@code shardId} if it is a ready leader, otherwise null. */
  @Nullable Replica findLeader(ShardId shardId) {
    Replica replica = replicas.getReplica(shardId);
    return replica != null && replica.isLeader() ? replica : null;
  }

  QueryResult acceptSpanLoss(Query.AcceptSpanLoss query) {
    Replica leader = findLeader(query.shardId());
    if (leader == null || !leader.isWritable()) {
      return new QueryResult.Unavailable("shard " + query.shardId() + " has no writable leader");
    }
    leader.acceptSpanLoss(query.spans(), query.lostNodeIds());
    return new QueryResult.Completed();
  }

  void confirmEventSettings(Query.ConfirmEventSettings query, Consumer<QueryResult> callback) {
    Replica leader = findLeader(query.shardId());
    LeaderEvents events =
        leader != null && leader.getStateMachine() instanceof SessionShard shard
            ? shard.getEvents()
            : null;
    if (events == null
        || !events.tryConfirmSettings(
            query.metadataVersion(), () -> callback.accept(new QueryResult.Completed()))) {
      callback.accept(new QueryResult.Unavailable("the shard has yet to apply the setting"));
    }
  }

  StorageSample takeSample() {
    return new StorageSample(
        replicas.getReplicas().stream().map(this::describeReplica).toList(),
        replicas.listIncompleteShards(),
        replicas.getRetentionHolds(),
        replicas.hasStalledRead(),
        replicas.isReplaying(),
        replicas.getReplicas().stream()
            .collect(Collectors.toMap(Replica::getShardId, Replica::getSkippedOffsets)));
  }

  private QueryResult.ReplicaReport describeReplica(Replica replica) {
    List<SegmentSummary> segments = replica.getSegments();
    return new QueryResult.ReplicaReport(
        replica.getShardId(),
        replica.isLeader(),
        replica.isAvailableForWrites(),
        replica.getLeaderEpoch(),
        VisibleRecords.of(replica).getStartOffset(),
        replica.getCommitOffset(),
        replica.getEndOffset(),
        segments.isEmpty() ? replica.getLastIndex() + 1 : segments.getFirst().firstIndex(),
        replica.getLastIndex(),
        segments.stream().mapToLong(SegmentSummary::sizeBytes).sum(),
        replica.listUnreadableSpans(),
        replica.getRemoteIndex().getEndOffset(),
        Math.max(
            0,
            Math.min(replica.getLocalStartOffset(), replica.getRemoteIndex().getEndOffset())
                - replica.getLogStartOffset()),
        describeOldestTransaction(replica),
        replica.getVersionGate().isActive(ClusterVersion.V6)
            ? replica.getSkippedOffsets().listRanges()
            : List.of());
  }

  private QueryResult.@Nullable TransactionReport describeOldestTransaction(Replica replica) {
    ShardTransactions transactions = ShardTransactions.fromReplica(replica);
    OpenTransaction open = transactions == null ? null : transactions.findOldestOpenTransaction();
    return open == null
        ? null
        : new QueryResult.TransactionReport(
            open.transactionalId(),
            open.firstOffset(),
            loop.getClock().getTimeMillis() - open.startTimeMillis());
  }
}

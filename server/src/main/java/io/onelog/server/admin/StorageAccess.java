package io.onelog.server.admin;

import io.onelog.core.ShardId;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.stream.server.BatchProducer;
import org.jspecify.annotations.Nullable;

/** The parts of a node's storage role that queries use. Confined to the main loop. */
public record StorageAccess(
    ReplicaManager replicas, BatchProducer producer, RetentionMonitor retention) {
  /** Returns this node's replica of {@code shardId} if it is a ready leader, otherwise null. */
  @Nullable Replica findLeader(ShardId shardId) {
    Replica replica = replicas.getReplica(shardId);
    return replica != null && replica.isLeader() ? replica : null;
  }
}

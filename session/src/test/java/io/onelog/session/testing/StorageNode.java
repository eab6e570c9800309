package io.onelog.session.testing;

import io.onelog.core.ShardId;
import io.onelog.replication.CommitListener;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.replication.RetentionGuard;
import io.onelog.session.SessionConfig;
import io.onelog.session.server.SessionService;
import io.onelog.session.server.source.UnreadRecordGuard;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A process that runs the session service over {@link InMemoryReplica}s. */
final class StorageNode extends ClusterMember implements ReplicaManager {
  final SessionService service;
  final RetentionGuard retentionGuard;

  private final int nodeId;
  private final Map<ShardId, Replica> replicas = new TreeMap<>();
  private final List<CommitListener> commitListeners = new ArrayList<>();

  StorageNode(Simulator simulator, int nodeId, SessionConfig config, InMemoryStreams streams) {
    super(simulator, Endpoint.ofNode(nodeId));
    this.nodeId = nodeId;
    retentionGuard =
        new UnreadRecordGuard(process.getEnvironment(), config.timeouts(), messenger, metadataView)
            .createLoopGuard(process);
    service =
        new SessionService(
            process.getEnvironment(),
            config,
            messenger,
            metadataView,
            this,
            (shardIndex, leaderEpoch) -> streams.createFenceClient(process),
            (compression, input) -> {
              throw new UnsupportedOperationException("test batches are not compressed");
            });
  }

  void addReplica(InMemoryShard shard) {
    InMemoryReplica replica = new InMemoryReplica(shard, this);
    replicas.put(shard.shardId, replica);
    shard.replicas.put(nodeId, replica);
    if (shard.leaderId == nodeId) {
      replica.acquireLeadership();
    }
  }

  void notifyCommitListeners(Replica replica) {
    commitListeners.forEach(listener -> listener.onCommitted(List.of(replica)));
  }

  @Override
  public Replica getReplica(ShardId shardId) {
    return replicas.get(shardId);
  }

  @Override
  public Collection<Replica> getReplicas() {
    return replicas.values();
  }

  @Override
  public void addCommitListener(CommitListener listener) {
    commitListeners.add(listener);
  }
}

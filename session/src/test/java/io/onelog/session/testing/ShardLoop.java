package io.onelog.session.testing;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.BatchConfig;
import io.onelog.metadata.CommandSubmitter;
import io.onelog.metadata.MetadataView;
import io.onelog.replication.AppendListener;
import io.onelog.replication.CommitListener;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.session.SessionConfig;
import io.onelog.session.server.SessionService;
import io.onelog.transport.Messenger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One session service of a {@link StorageNode}, and its {@link InMemoryReplica}s. */
final class ShardLoop implements ReplicaManager {
  final EventLoop loop;
  final VersionGate versionGate;
  final SessionService service;

  private final Map<ShardId, Replica> replicas = new TreeMap<>();
  private final List<AppendListener> appendListeners = new ArrayList<>();
  private final List<CommitListener> commitListeners = new ArrayList<>();

  ShardLoop(
      Environment environment,
      SessionConfig config,
      Messenger messenger,
      MetadataView metadataView,
      CommandSubmitter controller,
      InMemoryStreams streams) {
    loop = environment.loop();
    versionGate = environment.getVersionGate();
    streams.getEvents().registerHandler(messenger);
    service =
        new SessionService(
            environment,
            config,
            messenger,
            metadataView,
            controller,
            this,
            (shardIndex, leaderEpoch) -> streams.createFenceClient(loop),
            (compression, input) -> {
              throw new UnsupportedOperationException("test batches are not compressed");
            },
            BatchConfig.MAX_BATCH_BYTES);
  }

  InMemoryReplica createReplica(InMemoryShard shard) {
    InMemoryReplica replica = new InMemoryReplica(shard, this);
    replicas.put(shard.shardId, replica);
    return replica;
  }

  void notifyAppendListeners(Replica replica, ByteBuffer records, int recordCount) {
    appendListeners.forEach(listener -> listener.onAppended(replica, records, recordCount));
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

  @Override
  public void addAppendListener(AppendListener listener) {
    appendListeners.add(listener);
  }
}

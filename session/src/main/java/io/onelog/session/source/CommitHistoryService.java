package io.onelog.session.source;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.session.protocol.CommitHistoryQuery;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.IdentityHashMap;
import java.util.List;

/** Samples the commit offsets of this node's stream shards, and answers queries for them. */
public final class CommitHistoryService {
  private final EventLoop loop;
  private final Messenger messenger;
  private final ReplicaManager replicas;
  private final IdentityHashMap<Replica, CommitHistory> histories = new IdentityHashMap<>();

  /** Creates the service and registers it with {@code messenger}. */
  public CommitHistoryService(EventLoop loop, Messenger messenger, ReplicaManager replicas) {
    this.loop = loop;
    this.messenger = messenger;
    this.replicas = replicas;
    messenger.register(CommitHistoryQuery.class, this::handleQuery);
  }

  /** Takes one sample of each replica whose commit offset has changed. */
  public void recordOffsets() {
    histories
        .keySet()
        .removeIf(replica -> !replica.equals(replicas.getReplica(replica.getShardId())));
    long nowNanos = loop.getMonotonicNanos();
    long clusterMillis = loop.getClock().getTimeMillis();
    for (Replica replica : replicas.getReplicas()) {
      if (replica.getShardId().streamId() != StreamInfo.SESSION_STREAM_ID) {
        histories
            .computeIfAbsent(replica, _ -> new CommitHistory())
            .recordOffset(replica.getCommitOffset(), nowNanos, clusterMillis);
      }
    }
  }

  private void handleQuery(Endpoint peer, CommitHistoryQuery query) {
    Replica replica = replicas.getReplica(query.source());
    CommitHistory history =
        replica != null && replica.canServeReads() ? histories.get(replica) : null;
    messenger.send(
        peer,
        new CommitHistoryQuery.Reply(
            query.queryId(),
            query.source(),
            replica == null ? 0 : replica.getLeaderEpoch(),
            history == null ? List.of() : history.listSamples(loop.getMonotonicNanos())));
  }
}

package io.onelog.server;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.metadata.MetadataView;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.session.server.shard.leader.SessionAdministration;
import io.onelog.session.server.shard.leader.SessionShard;
import io.onelog.transport.Endpoint;
import io.onelog.transport.GatewayMessage;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.util.ArrayList;
import java.util.List;

/** Answers the queries of a {@link WriteBarrier} for the shards that one loop leads. */
final class WriteProgressReporter {
  /**
   * What the leader of a session shard waits for before it reports.
   *
   * @param silentNodeIds the nodes whose gateway leases must have expired
   * @param awaitsWills whether the wills that older users or rules allowed must have ended
   */
  public record Condition(List<Integer> silentNodeIds, boolean awaitsWills) {
    static final Condition NONE = new Condition(List.of(), false);
  }

  /**
   * Asks for the {@link Progress} of {@code shardIds}.
   *
   * @param incarnation the sender's. A leader that knows it refuses the batches of the sender's
   *     earlier processes, which a relay may still hold.
   * @param removedNodeCount the removals that a leader must know, so that it refuses those nodes
   */
  @TypeId(472)
  public record Query(
      long requestId,
      List<ShardId> shardIds,
      Condition condition,
      @Since(V4) long incarnation,
      @Since(V4) int removedNodeCount)
      implements GatewayMessage {}

  /** The offsets of a ready leader. {@code endOffset} follows every record that it has accepted. */
  public record Progress(ShardId shardId, int leaderEpoch, long commitOffset, long endOffset) {}

  /** Omits the shards that the sender does not lead, or whose condition does not hold. */
  @TypeId(473)
  public record Report(long requestId, List<Progress> shards) implements Message {}

  private final Messenger messenger;
  private final MetadataView view;
  private final ReplicaManager replicas;
  private final GatewayLeaseGranter leaseGranter;

  WriteProgressReporter(
      Messenger messenger,
      MetadataView view,
      ReplicaManager replicas,
      GatewayLeaseGranter leaseGranter) {
    this.messenger = messenger;
    this.view = view;
    this.replicas = replicas;
    this.leaseGranter = leaseGranter;
  }

  void start() {
    messenger.register(Query.class, this::handleQuery);
  }

  private void handleQuery(Endpoint peer, Query query) {
    if (view.getMetadata().getIncarnation(peer.nodeId()) < query.incarnation()
        || view.getMetadata().getMembership().removedIds().size() < query.removedNodeCount()) {
      return;
    }
    List<Progress> shards = new ArrayList<>();
    for (ShardId shardId : query.shardIds()) {
      Replica replica = replicas.getReplica(shardId);
      if (replica != null && replica.isLeader() && meetsCondition(replica, query.condition())) {
        replica.getStateMachine().flush();
        shards.add(
            new Progress(
                shardId,
                replica.getLeaderEpoch(),
                replica.getCommitOffset(),
                replica.getEndOffset()));
      }
    }
    messenger.send(peer, new Report(query.requestId(), shards));
  }

  private boolean meetsCondition(Replica leader, Condition condition) {
    if (!(leader.getStateMachine() instanceof SessionShard shard)) {
      return true;
    }
    SessionAdministration sessions = shard.getAdministration();
    return sessions != null
        && !(condition.awaitsWills() && sessions.hasDueWillsUnderOlderAccess())
        && condition.silentNodeIds().stream()
            .allMatch(nodeId -> leaseGranter.haveGrantsExpired(leader, nodeId));
  }
}

package io.onelog.server;

import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.transport.Endpoint;
import io.onelog.transport.GatewayMessage;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets the leaders of session shards renew a {@link GatewayLease} without the controller. A leader
 * does so only if a quorum confirms it, and if the gateway is alive in its last image. Confined to
 * one shard loop.
 */
final class GatewayLeaseGranter {
  /** The excess over the lease allows for different clock rates. */
  private static final Duration EXPIRY_DELAY = GatewayLease.DURATION.plusSeconds(1);

  /** {@code sentAtNanos} is the gateway's monotonic time, from which the lease counts. */
  @TypeId(470)
  public record Request(ShardId shardId, long sentAtNanos) implements GatewayMessage {}

  /** Answers the {@link Request} with {@code sentAtNanos}. */
  @TypeId(471)
  public record Grant(long sentAtNanos) implements Message {}

  /** Every grant of an earlier leader epoch precedes {@code observedNanos}. */
  private record Election(int leaderEpoch, long observedNanos) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final MetadataView view;
  private final ReplicaManager replicas;
  private final Map<Integer, Election> electionsByShardIndex = new HashMap<>();
  private final Map<Integer, Long> grantNanosByNodeId = new HashMap<>();

  GatewayLeaseGranter(
      EventLoop loop, Messenger messenger, MetadataView view, ReplicaManager replicas) {
    this.loop = loop;
    this.messenger = messenger;
    this.view = view;
    this.replicas = replicas;
    view.addListener(this::recordElections);
    messenger.register(Request.class, this::handleRequest);
  }

  /**
   * Returns whether every lease has expired that {@code leader} or an earlier leader of its shard
   * has granted to {@code nodeId}, and no other can follow while that node is dead.
   */
  boolean haveGrantsExpired(Replica leader, int nodeId) {
    Election election = electionsByShardIndex.get(leader.getShardId().index());
    if (election == null
        || election.leaderEpoch() != leader.getLeaderEpoch()
        || view.getMetadata().isAlive(nodeId)) {
      return false;
    }
    long grantNanos =
        Math.max(election.observedNanos(), grantNanosByNodeId.getOrDefault(nodeId, Long.MIN_VALUE));
    return loop.getMonotonicNanos() - grantNanos >= EXPIRY_DELAY.toNanos();
  }

  private void recordElections(ClusterMetadata image) {
    StreamInfo sessions = image.getSessionStream();
    for (int index = 0; sessions != null && index < sessions.getShardCount(); index++) {
      int leaderEpoch = sessions.shards().get(index).leaderEpoch();
      Election election = electionsByShardIndex.get(index);
      if (sessions.shards().get(index).hasLeader()
          && (election == null || election.leaderEpoch() != leaderEpoch)) {
        electionsByShardIndex.put(index, new Election(leaderEpoch, loop.getMonotonicNanos()));
      }
    }
  }

  private void handleRequest(Endpoint gateway, Request request) {
    Replica replica = replicas.getReplica(request.shardId());
    if (replica != null && replica.isLeader()) {
      replica.confirmLeadership(
          isConfirmed -> {
            if (isConfirmed && view.getMetadata().isAlive(gateway.nodeId())) {
              grantNanosByNodeId.put(gateway.nodeId(), loop.getMonotonicNanos());
              messenger.send(gateway, new Grant(request.sentAtNanos()));
            }
          });
    }
  }
}

package io.onelog.kafka.cluster;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.kafka.cluster.ShardAccess.Denied;
import io.onelog.kafka.cluster.ShardAccess.Granted;
import io.onelog.kafka.cluster.ShardAccess.LeaderHint;
import io.onelog.kafka.cluster.ShardAccess.ReadRole;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.ReadableReplicas;
import io.onelog.replication.Replica;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which node serves a partition, for the shards of one shard loop.
 *
 * <p>Normally that is the shard's ready leader. When a shard has no quorum, an intact replica is
 * the <em>fallback leader</em>: it is advertised in the last known epoch, serves the records that
 * it knows to be committed, and refuses everything that it cannot prove.
 */
public final class ShardResolver {
  /** The leader epoch of a request that asks for no epoch check. */
  public static final int NO_EPOCH = -1;

  private final Environment environment;
  private final ClusterView cluster;
  private final ReadableReplicas replicas;

  public ShardResolver(Environment environment, ClusterView cluster, ReadableReplicas replicas) {
    this.environment = environment;
    this.cluster = cluster;
    this.replicas = replicas;
  }

  public Environment getEnvironment() {
    return environment;
  }

  public ClusterView getCluster() {
    return cluster;
  }

  public ReadableReplicas getReplicas() {
    return replicas;
  }

  /**
   * Grants access on the shard's ready leader or its fallback leader, if the client's epoch
   * matches.
   */
  public ShardAccess resolveShard(ShardId shardId, int clientEpoch) {
    ShardInfo shard = cluster.getMetadata().getShard(shardId);
    if (shard == null || cluster.getMetadata().isStreamDeleted(shardId.streamId())) {
      return new Denied(Errors.UNKNOWN_TOPIC_OR_PARTITION, null, false);
    }
    if (clientEpoch > shard.leaderEpoch()) {
      return new Denied(Errors.UNKNOWN_LEADER_EPOCH, null, !cluster.isIsolated());
    }
    Replica replica = replicas.getReadableReplica(shardId);
    boolean isFallbackLeader = replica != null && isFallbackLeader(shard, replica);
    if (clientEpoch >= 0 && clientEpoch < shard.leaderEpoch()) {
      Denied denied =
          denyAccess(Errors.FENCED_LEADER_EPOCH, shard, !shard.hasLeader() && !isFallbackLeader);
      // With a hint the Java consumer asks for no metadata, and so misses a split's children.
      return isParent(shardId)
          ? new Denied(denied.error(), null, denied.isElectionPending())
          : denied;
    }
    if (replica != null && (isFallbackLeader || replica.isLeader())) {
      return new Granted(replica, isFallbackLeader ? ReadRole.FALLBACK_LEADER : ReadRole.LEADER);
    }
    boolean isElectionPending = !shard.hasLeader() || shard.leaderId() == cluster.getNodeId();
    return denyAccess(Errors.NOT_LEADER_OR_FOLLOWER, shard, isElectionPending);
  }

  /** As {@link #resolveShard}, but also grants access on an intact in-sync follower. */
  public ShardAccess resolveReplica(ShardId shardId, int clientEpoch) {
    ShardAccess access = resolveShard(shardId, clientEpoch);
    if (access instanceof Denied denied
        && denied.error() == Errors.NOT_LEADER_OR_FOLLOWER
        && cluster.isRegistered()
        && allowsFollowerReads()) {
      Replica replica = replicas.getReadableReplica(shardId);
      // A replica that is replaying its log knows neither its log start nor its compacted records.
      if (replica != null
          && replica.canServeReads()
          && replica.isStateCurrent()
          && cluster.getMetadata().getLeaderId(shardId) != cluster.getNodeId()) {
        return new Granted(replica, ReadRole.FOLLOWER);
      }
    }
    return access;
  }

  /**
   * Returns the follower from which a consumer in {@code rack} should read a shard that this node
   * leads, or {@link ShardInfo#NO_NODE}.
   */
  public int findPreferredReplicaId(ShardId shardId, String rack) {
    ClusterMetadata metadata = cluster.getMetadata();
    ShardInfo shard = metadata.getShard(shardId);
    if (shard != null && allowsFollowerReads() && !isLocalRack(rack)) {
      for (int nodeId : metadata.listLiveInSyncReplicas(shard)) {
        if (isInRack(nodeId, rack)
            && cluster.isConnected(nodeId)
            && !SiteView.isAvoided(metadata, nodeId)) {
          return nodeId;
        }
      }
    }
    return ShardInfo.NO_NODE;
  }

  /**
   * Returns where a consumer in {@code rack} should read a shard that this node has refused, or
   * {@link ShardInfo#NO_NODE} if it should ask here again.
   */
  public int findRedirectTargetId(ShardId shardId, String rack, boolean isFallbackLeader) {
    ClusterMetadata metadata = cluster.getMetadata();
    ShardInfo shard = metadata.getShard(shardId);
    int nodeId = cluster.getNodeId();
    if (shard == null) {
      return ShardInfo.NO_NODE;
    }
    int targetId = shard.leaderId();
    if (!cluster.isIsolated()) {
      if (isLocalRack(rack) && metadata.listLiveInSyncReplicas(shard).contains(nodeId)) {
        // The leader would send the consumer back at once.
        return ShardInfo.NO_NODE;
      }
    } else if (isFallbackLeader && !isOtherRunningNode(targetId)) {
      targetId = cluster.pickOtherBrokerId();
    }
    return isOtherRunningNode(targetId) ? targetId : ShardInfo.NO_NODE;
  }

  private boolean isOtherRunningNode(int nodeId) {
    return nodeId != cluster.getNodeId()
        && cluster.getMetadata().isAlive(nodeId)
        && !cluster.isStopped(nodeId);
  }

  public boolean isLocalRack(String rack) {
    return isInRack(cluster.getNodeId(), rack);
  }

  private boolean isInRack(int nodeId, String rack) {
    NodeInfo node = cluster.getMetadata().getNode(nodeId);
    return node != null && node.descriptor().rack().equals(rack);
  }

  private boolean allowsFollowerReads() {
    return environment.getVersionGate().isActive(ClusterVersion.V3);
  }

  /** Returns the shard's live leader, unless this node is isolated and its knowledge is stale. */
  public @Nullable LeaderHint findLeaderHint(ShardInfo shard) {
    Broker leader = cluster.findBroker(shard.leaderId());
    return leader == null || !cluster.getMetadata().isAlive(leader.id()) || cluster.isIsolated()
        ? null
        : new LeaderHint(leader, shard.leaderEpoch());
  }

  /** Returns whether a local replica has no leader, or has lost the connection to it. */
  boolean isElectionPending() {
    if (cluster.isIsolated()) {
      return false;
    }
    for (Replica replica : replicas.getReplicas()) {
      if (!replica.isLeaderReachable()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the node to advertise as the leader, or {@link ShardInfo#NO_NODE}. */
  int getAdvertisedLeaderId(ShardId shardId, ShardInfo shard) {
    Replica replica = replicas.getReadableReplica(shardId);
    if (replica != null && isFallbackLeader(shard, replica)) {
      return cluster.getNodeId();
    }
    if (cluster.isIsolated()
        && shard.leaderId() != cluster.getNodeId()
        && !cluster.isConnected(shard.leaderId())) {
      // A connected ISR member is isolated too, and so is a fallback leader.
      for (int memberId : cluster.getMetadata().listLiveInSyncReplicas(shard)) {
        if (cluster.isConnected(memberId)) {
          return memberId;
        }
      }
      if (shard.hasLeader() && cluster.isStopped(shard.leaderId())) {
        return ShardInfo.NO_NODE;
      }
    }
    if (replica != null && isLeaderInDoubt(replica)) {
      return ShardInfo.NO_NODE;
    }
    return cluster.findLiveLeaderId(shard);
  }

  /**
   * Returns whether the leader may be dead with no controller to say so. librdkafka queues an
   * offset query for a dead leader until its request timeout, so no leader is the better answer.
   */
  private boolean isLeaderInDoubt(Replica replica) {
    // Lost connections show at once, while the controller's silence shows only after a timeout.
    return !replica.isLeaderReachable()
        && (!cluster.getClient().isControllerReachable() || !replica.hasConnectedPeer());
  }

  private boolean isParent(ShardId shardId) {
    StreamInfo stream = cluster.getMetadata().getStream(shardId.streamId());
    return stream != null && stream.getRouting().isParent(shardId.index());
  }

  private Denied denyAccess(Errors error, ShardInfo shard, boolean isElectionPending) {
    return new Denied(error, findLeaderHint(shard), isElectionPending && !cluster.isIsolated());
  }

  private boolean isFallbackLeader(ShardInfo shard, Replica replica) {
    int nodeId = cluster.getNodeId();
    if (!cluster.isRegistered()) {
      // Until the replay ends, the replica knows neither its log start nor its compacted records.
      return canServeInOutage(shard, replica) && replica.isStateCurrent();
    }
    if (cluster.isIsolated()) {
      boolean isLeaderServing =
          shard.leaderId() == nodeId ? replica.isWritable() : replica.isLeaderReachable();
      return !isLeaderServing && canServeInOutage(shard, replica);
    }
    return !replica.isLeader()
        && (replica.canServeReads() || replica.canServeStaleReads())
        && cluster.findSoleSurvivorId(shard) == nodeId;
  }

  /** A lagging replica defers to a connected ISR member, which has more records. */
  private boolean canServeInOutage(ShardInfo shard, Replica replica) {
    return replica.canServeReads()
        || (replica.canServeStaleReads()
            && cluster.getMetadata().listLiveInSyncReplicas(shard).stream()
                .noneMatch(cluster::isConnected));
  }
}

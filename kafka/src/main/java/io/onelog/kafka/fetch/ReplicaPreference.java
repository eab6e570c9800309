package io.onelog.kafka.fetch;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.ShardInfo;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Which replicas may serve a Fetch.
 *
 * @param rack where the leader should send the consumer (KIP-392), or empty
 */
record ReplicaPreference(boolean allowsFollower, String rack) {
  private static final ReplicaPreference LEADER_ONLY = new ReplicaPreference(false, "");

  /** The clients of a site port have already been given the nearest node. */
  private static final ReplicaPreference LOCAL_REPLICA = new ReplicaPreference(true, "");

  static ReplicaPreference fromRequest(KafkaRequest request, FetchRequestData body) {
    if (request.getClientState().getSite() != null) {
      return LOCAL_REPLICA;
    }
    return body.rackId().isEmpty() ? LEADER_ONLY : new ReplicaPreference(true, body.rackId());
  }

  /**
   * Returns a follower's error for an offset outside its leader's range. A site port repeats the
   * read at the leader. librdkafka 2.0 would repeat it here, unless it gets Kafka's error.
   */
  Errors getOutOfRangeError() {
    return rack.isEmpty() ? Errors.OFFSET_NOT_AVAILABLE : Errors.OFFSET_OUT_OF_RANGE;
  }

  /**
   * Returns the replica to name in place of {@code NOT_LEADER_OR_FOLLOWER}, or {@link
   * ShardInfo#NO_NODE}. After that error, KafkaJS and librdkafka 2.0, which send no leader epoch,
   * keep their preferred replica for five minutes.
   */
  int findRedirectTargetId(
      ShardResolver shards,
      ShardId shardId,
      FetchRequestData.FetchPartition query,
      ShardAccess.@Nullable Granted access) {
    return rack.isEmpty() || query.currentLeaderEpoch() != ShardResolver.NO_EPOCH
        ? ShardInfo.NO_NODE
        : shards.findRedirectTargetId(shardId, rack, access != null && access.isFallbackLeader());
  }

  ShardAccess resolveShard(ShardResolver shards, ShardId shardId, int clientEpoch) {
    // A follower in another rack sends the consumer to the leader, as for any other client.
    return allowsFollower && (rack.isEmpty() || shards.isLocalRack(rack))
        ? shards.resolveReplica(shardId, clientEpoch)
        : shards.resolveShard(shardId, clientEpoch);
  }
}

package io.onelog.kafka.fetch;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.protocol.KafkaRequest;
import org.apache.kafka.common.message.FetchRequestData;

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

  ShardAccess resolveShard(ShardResolver shards, ShardId shardId, int clientEpoch) {
    // A follower in another rack sends the consumer to the leader, as for any other client.
    return allowsFollower && (rack.isEmpty() || shards.isLocalRack(rack))
        ? shards.resolveReplica(shardId, clientEpoch)
        : shards.resolveShard(shardId, clientEpoch);
  }
}

package io.onelog.replication.node;

import io.onelog.core.ShardId;
import io.onelog.replication.leader.LeaderState;
import java.util.Collection;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A loop's replicas, with constant-time lookup and iteration in shard order. */
final class ReplicaTable {
  private final Long2ObjectHashMap<ShardReplica> replicasByKey = new Long2ObjectHashMap<>();
  private final SortedMap<ShardId, ShardReplica> sortedReplicas = new TreeMap<>();

  @Nullable ShardReplica getReplica(ShardId shardId) {
    return replicasByKey.get(shardId.toLong());
  }

  Collection<ShardReplica> getReplicas() {
    return sortedReplicas.values();
  }

  Stream<LeaderState> streamLeaderships() {
    return getReplicas().stream()
        .map(replica -> replica.getRole().getLeadership())
        .filter(Objects::nonNull);
  }

  void addReplica(ShardReplica replica) {
    replicasByKey.put(replica.getShardId().toLong(), replica);
    sortedReplicas.put(replica.getShardId(), replica);
  }

  void removeReplica(ShardId shardId) {
    replicasByKey.remove(shardId.toLong());
    sortedReplicas.remove(shardId);
  }
}

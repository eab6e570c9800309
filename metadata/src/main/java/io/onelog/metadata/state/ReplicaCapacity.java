package io.onelog.metadata.state;

import io.onelog.metadata.CommandResult;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.capacity.HeapShare;
import java.util.List;

/** Refuses new shards for which a node has no memory. Moves are never refused. */
final class ReplicaCapacity {
  /** Twice the heap of an idle replica. See journal/39-memory-budget.md. */
  private static final int REPLICA_BYTES = 8 << 10;

  /** These fit into {@link HeapShare#BASE_BYTES}. */
  private static final int BASE_REPLICA_COUNT = 512;

  private ReplicaCapacity() {}

  static CommandResult checkNewShards(ControllerState state, List<ShardInfo> newShards) {
    for (NodeInfo node : state.getMetadataWithoutStreams().getNodes()) {
      long addedCount =
          newShards.stream().filter(shard -> shard.replicas().contains(node.id())).count();
      long maxCount =
          BASE_REPLICA_COUNT
              + HeapShare.SHARD_REPLICAS.computeBytes(node.descriptor()) / REPLICA_BYTES;
      if (addedCount > 0
          && state.getStreamTotals().getReplicaCount(node.id()) + addedCount > maxCount) {
        return CommandResult.createFailure(
            CommandResult.Status.LIMIT_EXCEEDED,
            "nodeId=%d has no memory for %d more replicas: heapBytes=%d allows %d in all"
                .formatted(node.id(), addedCount, node.descriptor().heapBytes(), maxCount));
      }
    }
    return CommandResult.OK;
  }
}

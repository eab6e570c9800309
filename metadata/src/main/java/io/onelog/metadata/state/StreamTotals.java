package io.onelog.metadata.state;

import io.onelog.metadata.ControllerSizes;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import org.agrona.collections.Int2IntCounterMap;

/** Running sums over all streams, so that admitting and placing shards visits no other stream. */
final class StreamTotals {
  private final Int2IntCounterMap replicaCounts = new Int2IntCounterMap(0);
  private final Int2IntCounterMap targetReplicaCounts = new Int2IntCounterMap(0);
  private final Int2IntCounterMap preferredLeaderCounts = new Int2IntCounterMap(0);
  private int shardCount;
  private long sizeBytes;

  /** {@code delta} is 1 to add {@code stream} and its shards, or -1 to subtract them. */
  void countStream(StreamInfo stream, int delta) {
    sizeBytes += delta * ControllerSizes.measureStream(stream);
    stream.shards().forEach(shard -> countShard(shard, delta));
  }

  /** {@code delta} is 1 to add {@code shard}, or -1 to subtract it. */
  void countShard(ShardInfo shard, int delta) {
    shardCount += delta;
    shard.replicas().forEach(nodeId -> replicaCounts.addAndGet(nodeId, delta));
    shard.getTargetReplicas().forEach(nodeId -> targetReplicaCounts.addAndGet(nodeId, delta));
    preferredLeaderCounts.addAndGet(shard.getPreferredLeaderId(), delta);
  }

  int getShardCount() {
    return shardCount;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  int getReplicaCount(int nodeId) {
    return replicaCounts.get(nodeId);
  }

  /** Returns the replica count of {@code nodeId} once the running moves are complete. */
  int getTargetReplicaCount(int nodeId) {
    return targetReplicaCounts.get(nodeId);
  }

  int getPreferredLeaderCount(int nodeId) {
    return preferredLeaderCounts.get(nodeId);
  }
}

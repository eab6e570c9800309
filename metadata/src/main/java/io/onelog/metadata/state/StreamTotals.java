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
    if (isCounted(stream)) {
      sizeBytes += delta * ControllerSizes.measureStream(stream);
      stream.forEachShard((_, shard) -> countShard(shard, delta));
    }
  }

  void replaceShard(StreamInfo stream, ShardInfo previous, ShardInfo current) {
    if (isCounted(stream)) {
      countShard(previous, -1);
      countShard(current, 1);
    }
  }

  /** A deletion makes room at once. Only shards that turn out to remain are counted again. */
  private static boolean isCounted(StreamInfo stream) {
    return stream.seal() == null
        || (stream.seal().unreportedShardIndexes().isEmpty() && !stream.awaitsLastBackups());
  }

  /** {@code delta} is 1 to add {@code shard}, or -1 to subtract it. */
  private void countShard(ShardInfo shard, int delta) {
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

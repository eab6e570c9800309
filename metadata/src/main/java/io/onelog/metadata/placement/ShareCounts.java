package io.onelog.metadata.placement;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;

/** Each node's number of replicas, or of preferred leaderships, per stream and in all. */
final class ShareCounts {
  private final Int2IntCounterMap totalCounts = new Int2IntCounterMap(0);
  private final Int2ObjectHashMap<Int2IntCounterMap> countsByStreamId = new Int2ObjectHashMap<>();

  /** Counts the nodes that {@code getHolders} returns for each shard. */
  ShareCounts(ClusterMetadata metadata, Function<ShardInfo, List<Integer>> getHolders) {
    metadata.forEachShard(
        (shardId, shard) -> getHolders.apply(shard).forEach(id -> addCount(shardId, id, 1)));
  }

  /** Orders node ids by their count in the shard's stream, and then in all streams. */
  Comparator<Integer> getOrder(ShardId shardId) {
    Int2IntCounterMap streamCounts = getStreamCounts(shardId);
    return Comparator.<Integer>comparingInt(id -> streamCounts.get((int) id))
        .thenComparingInt(id -> totalCounts.get((int) id));
  }

  /**
   * Returns whether a move lowers the spread in its stream, or keeps that and lowers the total's.
   */
  boolean reducesSpread(ShardId shardId, int sourceId, int destinationId) {
    Int2IntCounterMap streamCounts = getStreamCounts(shardId);
    int streamDifference = streamCounts.get(sourceId) - streamCounts.get(destinationId);
    return streamDifference > 1
        || (streamDifference == 1
            && totalCounts.get(sourceId) - totalCounts.get(destinationId) > 1);
  }

  void addCount(ShardId shardId, int nodeId, int count) {
    getStreamCounts(shardId).addAndGet(nodeId, count);
    totalCounts.addAndGet(nodeId, count);
  }

  private Int2IntCounterMap getStreamCounts(ShardId shardId) {
    return countsByStreamId.computeIfAbsent(shardId.streamId(), _ -> new Int2IntCounterMap(0));
  }
}

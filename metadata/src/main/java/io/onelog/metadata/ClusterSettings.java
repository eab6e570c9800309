package io.onelog.metadata;

import static io.onelog.core.Ranges.checkMinimum;
import static io.onelog.core.Ranges.checkRange;

/**
 * The settings that a cluster commits once, when it forms. Later values are ignored.
 *
 * @param replicationFactor replicas per shard, once there are as many storage nodes; at least 2
 * @param commitQuorum Q, the ISR members that must sync an entry; at least 2
 * @param initialNodeCount the storage nodes that must register before the initial streams are
 *     placed; at least 2
 * @param shardCount the shards of each of {@code readings}, {@code commands} and {@code mqtt}
 * @param sessionShardCount the shards of the internal session stream
 * @param retentionMs the initial retention age of the three client streams
 * @param retentionBytes the initial retention size per shard of the three client streams
 */
public record ClusterSettings(
    int replicationFactor,
    int commitQuorum,
    int initialNodeCount,
    int shardCount,
    int sessionShardCount,
    long retentionMs,
    long retentionBytes) {

  /** The largest shard count of one stream. */
  public static final int MAX_SHARDS_PER_STREAM = 10_000;

  public static final ClusterSettings DEFAULT =
      new ClusterSettings(
          3,
          ClusterMetadata.DEFAULT_COMMIT_QUORUM,
          3,
          48,
          48,
          StreamConfig.DEFAULT_RETENTION_MS,
          StreamConfig.UNLIMITED);

  public ClusterSettings {
    checkMinimum("replicationFactor", replicationFactor, ShardInfo.MIN_ISR_SIZE);
    checkMinimum("initialNodeCount", initialNodeCount, ShardInfo.MIN_ISR_SIZE);
    checkMinimum("commitQuorum", commitQuorum, ShardInfo.MIN_ISR_SIZE);
    checkRange("shardCount", shardCount, 1, MAX_SHARDS_PER_STREAM);
    checkRange("sessionShardCount", sessionShardCount, 1, MAX_SHARDS_PER_STREAM);
    checkMinimum("retentionMs", retentionMs, StreamConfig.UNLIMITED);
    checkMinimum("retentionBytes", retentionBytes, StreamConfig.UNLIMITED);
  }

  public ClusterSettings withInitialNodeCount(int nodeCount) {
    return new ClusterSettings(
        replicationFactor,
        commitQuorum,
        nodeCount,
        shardCount,
        sessionShardCount,
        retentionMs,
        retentionBytes);
  }

  public ClusterSettings withShardCounts(int newShardCount, int newSessionShardCount) {
    return new ClusterSettings(
        replicationFactor,
        commitQuorum,
        initialNodeCount,
        newShardCount,
        newSessionShardCount,
        retentionMs,
        retentionBytes);
  }

  public ClusterSettings withCommitQuorum(int quorum) {
    return new ClusterSettings(
        replicationFactor,
        quorum,
        initialNodeCount,
        shardCount,
        sessionShardCount,
        retentionMs,
        retentionBytes);
  }
}

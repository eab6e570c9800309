package io.onelog.metadata;

/**
 * The settings that a cluster commits once, when it forms. Later values are ignored.
 *
 * @param replicationFactor replicas per shard; at least 2
 * @param commitQuorum Q, the ISR members that must sync an entry; at least 2
 * @param initialNodeCount the storage nodes that must register before the initial streams are
 *     placed; at least {@code replicationFactor}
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
    checkRange("replicationFactor", replicationFactor, ShardInfo.MIN_ISR_SIZE, initialNodeCount);
    checkRange("commitQuorum", commitQuorum, ShardInfo.MIN_ISR_SIZE, Integer.MAX_VALUE);
    checkRange("shardCount", shardCount, 1, MAX_SHARDS_PER_STREAM);
    checkRange("sessionShardCount", sessionShardCount, 1, MAX_SHARDS_PER_STREAM);
    checkRange("retentionMs", retentionMs, StreamConfig.UNLIMITED, Long.MAX_VALUE);
    checkRange("retentionBytes", retentionBytes, StreamConfig.UNLIMITED, Long.MAX_VALUE);
  }

  /**
   * Returns these settings for {@code nodeCount} storage nodes, with no more replicas than that.
   */
  public ClusterSettings withInitialNodeCount(int nodeCount) {
    return new ClusterSettings(
        Math.min(replicationFactor, nodeCount),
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

  private static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "expected %s from %d to %d, got %d".formatted(name, minimum, maximum, value));
    }
  }
}

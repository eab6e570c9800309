package io.onelog.stream.server.shard;

import java.time.Duration;

/**
 * Limits of the stream shards of a node.
 *
 * @param entryBytes the size at which an entry is appended before the next group commit
 * @param maxDecompressedBytes the largest decompressed size of a batch from a Kafka producer
 * @param maxTimestampLead how far a produced timestamp may lie in the future, where it would hold
 *     back retention
 * @param producerExpiry the time without a batch after which a shard that lacks memory may forget a
 *     Kafka producer
 * @param maxProducerCount the producers per shard whose last five batches are in memory
 * @param maxRetainedBytes the heap per shard above which retained messages on new topics are
 *     refused
 * @param maxAbortedTransactionCount the aborted transactions per shard that are listed in memory. A
 *     read of older transactions also reads ahead for their markers.
 */
public record ShardConfig(
    int entryBytes,
    int maxDecompressedBytes,
    Duration maxTimestampLead,
    Duration producerExpiry,
    int maxProducerCount,
    long maxRetainedBytes,
    int maxAbortedTransactionCount) {
  public static final ShardConfig DEFAULT =
      new ShardConfig(
          512 << 10, 16 << 20, Duration.ofHours(1), Duration.ofDays(7), 100_000, 16 << 20, 1_024);

  public ShardConfig withEntryBytes(int newEntryBytes) {
    return new ShardConfig(
        newEntryBytes,
        maxDecompressedBytes,
        maxTimestampLead,
        producerExpiry,
        maxProducerCount,
        maxRetainedBytes,
        maxAbortedTransactionCount);
  }

  public ShardConfig withMaxRetainedBytes(long newMaxRetainedBytes) {
    return new ShardConfig(
        entryBytes,
        maxDecompressedBytes,
        maxTimestampLead,
        producerExpiry,
        maxProducerCount,
        newMaxRetainedBytes,
        maxAbortedTransactionCount);
  }
}

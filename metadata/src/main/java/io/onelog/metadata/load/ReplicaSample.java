package io.onelog.metadata.load;

import io.onelog.core.ShardId;

/**
 * One replica at one time.
 *
 * @param appendedBytes the total length of the entries that it has applied since it was opened
 */
public record ReplicaSample(ShardId shardId, long sizeBytes, long appendedBytes) {}

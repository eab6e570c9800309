package io.onelog.metadata;

import io.onelog.core.ShardId;

/**
 * A replica's vote in an election.
 *
 * @param leaderEpoch the epoch of the election
 * @param lastEpoch the epoch of the replica's last entry; 0 if it has none
 * @param lastIndex the index of the replica's last entry; 0 if it has none
 * @param commitIndex the last index that the replica knows to be committed
 */
public record LogEnd(
    ShardId shardId, int leaderEpoch, int lastEpoch, long lastIndex, long commitIndex) {}

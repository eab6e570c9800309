package io.onelog.replication.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * Asks the leader in {@code leaderEpoch} whether it has committed the entry with {@code index} and
 * {@code epoch}.
 */
@TypeId(205)
public record EntryCheckRequest(ShardId shardId, int leaderEpoch, long index, int epoch)
    implements Message {}

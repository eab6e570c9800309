package io.onelog.replication.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * Answers an {@link EntryCheckRequest}. There is no answer for an entry that has yet to commit.
 *
 * @param isCommitted false if the leader lacks the entry
 */
@TypeId(206)
public record EntryCheckResponse(ShardId shardId, long index, int epoch, boolean isCommitted)
    implements Message {}

package io.onelog.replication.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.nio.ByteBuffer;

/** Answers a {@link RepairRequest}. {@code entries} is empty if the sender has no readable copy. */
@TypeId(204)
public record RepairResponse(ShardId shardId, long firstIndex, ByteBuffer entries)
    implements Message {}

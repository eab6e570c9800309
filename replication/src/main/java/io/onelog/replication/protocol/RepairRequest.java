package io.onelog.replication.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * Asks a replica in any role for a chunk of its entries from {@code firstIndex} on, or from its
 * oldest entry if that is later.
 */
@TypeId(203)
public record RepairRequest(ShardId shardId, long firstIndex) implements Message {}

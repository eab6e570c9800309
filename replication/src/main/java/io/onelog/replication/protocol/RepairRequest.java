package io.onelog.replication.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * Asks a replica in any role for a chunk of its entries from {@code firstIndex} on, or from its
 * next readable entry if that one is deleted or damaged.
 *
 * @param isLossAccepted whether the sender replaces the entries unless a peer has them. A peer that
 *     lacks them too then reports and probes them, and so fetches the replacement.
 */
@TypeId(203)
public record RepairRequest(
    ShardId shardId, long firstIndex, @Since(ClusterVersion.V4) boolean isLossAccepted)
    implements Message {}

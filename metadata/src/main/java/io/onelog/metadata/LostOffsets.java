package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;

/**
 * The offsets that one shard skips after an accepted loss, because readers still refer to them.
 * Like an {@link OffsetGap}, they begin where the epoch {@code lastLostEpoch} ends in the log.
 *
 * @param endOffset every later leader starts its records at or above it
 */
@Since(ClusterVersion.V5)
public record LostOffsets(int shardIndex, int lastLostEpoch, long endOffset) {}

package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;

/**
 * Where a parent's records from before a split end. Only markers and aborted records lie between
 * these offsets and the hand-off offset. An offset is 0 if the parent has no such record.
 *
 * @param uncommittedOffset follows the last record that a {@code read_uncommitted} consumer gets
 * @param committedOffset follows the last record that a {@code read_committed} consumer gets
 */
@Since(ClusterVersion.V4)
public record RecordEnds(long uncommittedOffset, long committedOffset) {}

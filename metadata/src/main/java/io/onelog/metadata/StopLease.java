package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;

/**
 * A node's permission to stop. Stop checks count its holder as stopped. It ends when the node
 * registers from another process or is removed, or when it is released.
 *
 * @param id the index of the entry that has granted or last renewed it
 * @param isForced whether it was granted without a stop check
 */
@Since(ClusterVersion.V2)
public record StopLease(long id, boolean isForced) {}

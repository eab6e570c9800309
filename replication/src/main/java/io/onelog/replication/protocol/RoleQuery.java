package io.onelog.replication.protocol;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * Asks a loop for its {@link AckFrame#roleVersion}. If that is unchanged since an acknowledgment,
 * the replica still follows the same epoch, so one answer confirms any number of leaderships.
 */
@Since(ClusterVersion.V3)
@TypeId(2152)
public record RoleQuery(long queryId) implements Message {
  /** The answer, with the components of an {@link AckFrame}. */
  @Since(ClusterVersion.V3)
  @TypeId(2153)
  public record Reply(long queryId, long incarnation, long roleVersion) implements Message {}
}

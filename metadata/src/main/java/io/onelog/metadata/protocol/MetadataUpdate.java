package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import org.jspecify.annotations.Nullable;

/**
 * Takes a node's images from {@code baseVersion} to {@code version}. Versions are indexes of the
 * consensus log.
 *
 * @param term the sender's consensus term
 * @param baseVersion 0 for a snapshot, whose deltas apply to empty images
 * @param metadata null if no node or stream changed
 * @param groups null if no group changed
 * @param partCount the number of {@link UpdatePart}s that hold the rest of the two deltas
 * @param heartbeatSentAtNanos from the latest {@link Heartbeat} that preceded the update
 * @param sentAtNanos the sender's monotonic time, for the deadlines of a {@link CommandRequest}
 */
@TypeId(101)
public record MetadataUpdate(
    long clusterId,
    long term,
    long baseVersion,
    long version,
    @Nullable MetadataDelta metadata,
    @Nullable GroupDelta groups,
    int partCount,
    long heartbeatSentAtNanos,
    long sentAtNanos)
    implements Message {
  /** Only the mere answer to a heartbeat is, so that no election is delayed. */
  @Override
  public boolean isForwardable() {
    return baseVersion != 0 && metadata == null && groups == null && partCount == 0;
  }
}

package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * The identifiers that the controller has skipped after a loss.
 *
 * @param endStreamId the stream id after the last skipped one
 * @param retiredIncarnation above those in the lost entries, and below those of later registrations
 * @param restorePoint null unless the loss was that of a whole cluster
 */
public record IdentifierSkip(
    int firstStreamId,
    int endStreamId,
    long retiredIncarnation,
    @Since(ClusterVersion.V3) @Nullable RestorePoint restorePoint) {
  public IdentifierSkip(int firstStreamId, int endStreamId, long retiredIncarnation) {
    this(firstStreamId, endStreamId, retiredIncarnation, null);
  }

  public boolean containsStreamId(int streamId) {
    return streamId >= firstStreamId && streamId < endStreamId;
  }
}

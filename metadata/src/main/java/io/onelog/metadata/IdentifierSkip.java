package io.onelog.metadata;

/**
 * The identifiers that the controller has skipped after a loss.
 *
 * @param endStreamId the stream id after the last skipped one
 * @param retiredIncarnation above those in the lost entries, and below those of later registrations
 */
public record IdentifierSkip(int firstStreamId, int endStreamId, long retiredIncarnation) {
  public boolean containsStreamId(int streamId) {
    return streamId >= firstStreamId && streamId < endStreamId;
  }
}

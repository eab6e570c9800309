package io.onelog.stream.server.compaction;

import io.onelog.metadata.StreamConfig;
import io.onelog.replication.RemovedRecords;

/**
 * A shard's chunks. The result of a pass is served only once the log start has advanced after it.
 * So every removal passes the checks of retention: no reader needs a record below the new log
 * start, and the settings are current.
 *
 * @param earlierIndex is served up to the log start {@code passLogStartOffset}
 * @param passLogStartOffset the log start when {@code lastPass} ended
 */
public record CompactionState(
    CompactedChunkIndex earlierIndex, long passLogStartOffset, PassResult lastPass) {
  public static final CompactionState EMPTY = fromIndex(CompactedChunkIndex.EMPTY);

  /** Returns the state in which {@code chunkIndex} is served at any log start. */
  public static CompactionState fromIndex(CompactedChunkIndex chunkIndex) {
    return new CompactionState(chunkIndex, 0, PassResult.fromIndex(chunkIndex));
  }

  /** Returns the state after a pass that has ended at {@code logStartOffset}. */
  public CompactionState withPass(PassResult result, long logStartOffset) {
    return new CompactionState(
        discardIfObsolete(getServedIndex(logStartOffset), logStartOffset), logStartOffset, result);
  }

  /** Returns the state in which the log start advances only after a further pass. */
  public CompactionState withInvalidPass() {
    return new CompactionState(
        earlierIndex,
        passLogStartOffset,
        new PassResult(getLatestIndex(), RemovalAges.NEVER_ALLOWED, lastPass.removed()));
  }

  public CompactedChunkIndex getServedIndex(long logStartOffset) {
    return logStartOffset > passLogStartOffset ? getLatestIndex() : earlierIndex;
  }

  public CompactedChunkIndex getLatestIndex() {
    return lastPass.chunkIndex();
  }

  public RemovedRecords getRecordsAwaitingRemoval(long logStartOffset) {
    return logStartOffset > passLogStartOffset ? RemovedRecords.NONE : lastPass.removed();
  }

  /**
   * Returns the greatest log start that the last pass covers, or 0 if {@code stream} forbids it.
   */
  public long getCoveredEndOffset(StreamConfig stream) {
    long endOffset = getLatestIndex().endOffset();
    return getLatestIndex().coversLogStart(endOffset) && lastPass.ages().areAllowedBy(stream)
        ? endOffset
        : 0;
  }

  /**
   * Returns the result that the next pass continues, and whose end the log start may reach. If
   * {@code stream} no longer allows the last pass's removals, that is only what readers get now.
   */
  PassResult getUsableResult(long logStartOffset, StreamConfig stream) {
    return lastPass.ages().areAllowedBy(stream)
        ? new PassResult(
            discardIfObsolete(getLatestIndex(), logStartOffset),
            lastPass.ages(),
            getRecordsAwaitingRemoval(logStartOffset))
        : PassResult.fromIndex(
            discardIfObsolete(getServedIndex(logStartOffset), logStartOffset)
                .withEndOffset(logStartOffset));
  }

  private static CompactedChunkIndex discardIfObsolete(
      CompactedChunkIndex chunkIndex, long logStartOffset) {
    return chunkIndex.coversLogStart(logStartOffset)
        ? chunkIndex
        : CompactedChunkIndex.createEmpty(logStartOffset);
  }
}

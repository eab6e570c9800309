package io.onelog.stream.server.compaction;

import io.onelog.core.codec.RecordCodec;
import io.onelog.replication.RemovedRecords;

/**
 * What a completed pass logs.
 *
 * @param removed the records that were served from chunks when the pass ended, and that {@code
 *     chunkIndex} lacks
 */
public record PassResult(CompactedChunkIndex chunkIndex, RemovalAges ages, RemovedRecords removed) {
  public static final RecordCodec<PassResult> CODEC = RecordCodec.of(PassResult.class);

  /** Returns a result that has no removal left to check against the settings, or to count. */
  static PassResult fromIndex(CompactedChunkIndex chunkIndex) {
    return new PassResult(chunkIndex, RemovalAges.UNLIMITED, RemovedRecords.NONE);
  }
}

package io.onelog.storage.log;

import io.onelog.core.codec.TypeId;
import io.onelog.storage.EpochStart;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.migration.SegmentSummaryV1;
import java.util.List;

/**
 * A write-ahead log record other than an entry. Live operation and recovery apply it through the
 * same code. It names indexes and not segments, because recovery lays the replayed entries out in
 * new files.
 */
sealed interface LogChange {
  @TypeId(1)
  record CreateLog() implements LogChange {}

  @TypeId(2)
  record DeleteLog() implements LogChange {}

  @TypeId(3)
  record TruncateAfter(long index, long endOffset) implements LogChange {}

  @TypeId(4)
  record DeleteThrough(long index, long endOffset) implements LogChange {}

  @TypeId(5)
  record Reset(long firstIndex, long startOffset, List<EpochStart> epochs) implements LogChange {}

  /** A {@link PutSegment} of an earlier release. It is no longer written. */
  @TypeId(6)
  record PutSegmentV1(long fileId, SegmentSummaryV1 summary, List<EpochStart> epochs)
      implements LogChange {}

  /** Entries that are already durable in file {@code fileId} extend the log or replace a part. */
  @TypeId(11)
  record PutSegment(long fileId, SegmentSummary summary, List<EpochStart> epochs)
      implements LogChange {}

  @TypeId(7)
  record SetCommitPoint(long index, long offset) implements LogChange {}

  /** The snapshot is already durable in file {@code fileId}. */
  @TypeId(8)
  record SetSnapshot(long index, long fileId) implements LogChange {}

  @TypeId(9)
  record ClearLogDamage() implements LogChange {}

  /** Setting the flag marks every log as damaged too. */
  @TypeId(10)
  record SetStoreDamage(boolean damaged) implements LogChange {}
}

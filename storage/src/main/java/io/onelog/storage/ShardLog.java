package io.onelog.storage;

import io.onelog.core.ShardId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's entries, from {@link #getFirstIndex} to {@link #getLastIndex}, with consecutive
 * indexes and offsets and non-decreasing epochs. A new log has first index 1, last index 0 and
 * offsets 0. Changes become durable as {@link LogStore} describes.
 */
public interface ShardLog {
  /** The result of a search that found nothing. */
  long NO_INDEX = -1;

  /** Returns the id under which the log was opened, without its generation. */
  ShardId getShardId();

  /** Returns the oldest entry's index, or {@code getLastIndex() + 1} if the log is empty. */
  long getFirstIndex();

  long getLastIndex();

  /** Returns the index up to which this log survives a power loss. */
  long getDurableIndex();

  /** Returns the base offset of the oldest entry. */
  long getStartOffset();

  /** Returns the offset that the next record takes. */
  long getEndOffset();

  /** Returns the sum of the sizes of {@link #getSegments}. */
  long getSizeBytes();

  /** Returns the epoch of the last entry, even a deleted one, or 0. */
  int getLastEpoch();

  /** Returns the epoch of any {@code index <= getLastIndex()}, even a deleted one; 0 for 0. */
  int getEpochAt(long index);

  /** Returns where each epoch starts, oldest first. Deleting segments does not shorten it. */
  List<EpochStart> getEpochHistory();

  /**
   * Copies {@code entry}, which must continue the log's indexes and offsets, to the end of the log.
   * Its checksum is not verified here; see {@link Entry#isValid}.
   */
  void append(Entry entry);

  /**
   * Copies the remaining bytes of {@code entries}, which must continue the log, and writes them
   * straight to a segment, past the write-ahead log and the tail cache. They join the log only just
   * before {@link WriteCallback#onAppended}, and then become durable without a call to {@link
   * LogStore#sync}. The write is rejected if the log's end changes first, so only one per log can
   * usefully be in flight. It costs a sync of its own, and pays off from about 256 KiB.
   */
  void appendBulk(ByteBuffer entries, WriteCallback callback);

  /**
   * Replaces stored entries with a peer's copy of them, as {@link #appendBulk} writes. The write is
   * rejected unless the log holds all of {@code entries}, with the same epochs.
   */
  void repair(ByteBuffer entries, WriteCallback callback);

  /**
   * Returns the segment that holds entry {@code index} if its file is of an earlier release and has
   * no tags, or else null. A {@link #repair} of its entries in their order gives it a tagged file.
   */
  @Nullable SegmentSummary findUntaggedSegment(long index);

  /**
   * Removes the entries after {@code index}, which must be at least {@code getFirstIndex() - 1}.
   *
   * @param endOffset the end offset of entry {@code index}, which the store could otherwise learn
   *     only from the disk
   */
  void truncateAfter(long index, long endOffset);

  /**
   * Removes all entries, so that the log continues at {@code firstIndex} and {@code startOffset}.
   * The snapshot stays. The durable index is 0 until the reset is durable.
   *
   * @param epochHistory the new history; epochs from {@code firstIndex} on are ignored
   */
  void reset(long firstIndex, long startOffset, List<EpochStart> epochHistory);

  /** Returns all segments, oldest first, including the one that is being appended to. */
  List<SegmentSummary> getSegments();

  /**
   * Returns the first unrepaired segment that ends at {@code minIndex} or later and whose file was
   * missing when the store was opened, or null.
   */
  @Nullable SegmentSummary findMissingSegment(long minIndex);

  /**
   * Replaces {@link StorageConfig#segmentBytes} for this log, or restores it if the value is
   * negative. It is not stored.
   */
  void setSegmentBytes(long segmentBytes);

  /** Makes the next entry start a new segment. */
  void closeLastSegment();

  /** Deletes the segments whose entries all lie before {@code index}. */
  void deleteSegmentsBefore(long index);

  /**
   * Points {@code target} at entry {@code index} if the tail cache holds it. The bytes are valid
   * until the next change to any log or the end of the current loop task, whichever is first.
   *
   * @return false if the entry is absent or only on disk
   */
  boolean readCached(long index, Entry target);

  /**
   * Returns the index of the entry that holds the record at {@code offset}, or {@link #NO_INDEX} if
   * that entry is not in the tail cache.
   */
  long findCachedIndex(long offset);

  /**
   * Reads entries from {@code index} on, cached or not: at least one, and otherwise at most {@code
   * maxBytes}. The queue of reads is bounded only by its callers, which must limit their own.
   */
  void readByIndex(long index, int maxBytes, IoClass ioClass, ReadCallback callback);

  /** Like {@link #readByIndex}, from the entry that holds the record at {@code offset}. */
  void readByOffset(long offset, int maxBytes, IoClass ioClass, ReadCallback callback);

  /**
   * Reads the one first entry that has {@code maxTimestamp >= timestamp} and {@code endOffset >
   * minOffset}.
   */
  void findByTimestamp(long timestamp, long minOffset, IoClass ioClass, ReadCallback callback);

  /**
   * Counts {@code byteCount} bytes that were read from another source toward the rate limit of
   * {@code ioClass}. Returns how long the reader pauses before its next read.
   */
  Duration chargeExternalRead(IoClass ioClass, int byteCount);

  /**
   * Records the commit point, which becomes durable within about {@link
   * StorageConfig#lazySyncDelay}. It is cheap enough to call at every commit. A lower index than
   * the current one is ignored; truncation and reset lower it as needed.
   */
  void setCommitPoint(long commitIndex, long commitOffset);

  /** Returns the recorded commit index, from {@code getFirstIndex() - 1} to the last index. */
  long getCommitIndex();

  /** Returns the end offset of the entry at {@link #getCommitIndex}. */
  long getCommitOffset();

  /**
   * Writes {@code snapshot}, whose index may lie beyond the log's end, and then makes it the log's
   * only snapshot.
   *
   * @param callback receives true once that is durable, or false if the disk is full or the log has
   *     been deleted
   */
  default void writeSnapshot(Snapshot snapshot, Consumer<Boolean> callback) {
    writeSnapshot(snapshot.index(), List.of(snapshot.state()), callback);
  }

  /** As {@link #writeSnapshot(Snapshot, Consumer)}, for the concatenation of {@code parts}. */
  void writeSnapshot(long index, List<byte[]> parts, Consumer<Boolean> callback);

  /** Returns the index of the current snapshot, or 0 if there is none. */
  long getSnapshotIndex();

  /** Reads the current snapshot. The callback gets null if there is none or it is damaged. */
  void readSnapshot(Consumer<@Nullable Snapshot> callback);

  /** Returns whether entries that were reported durable may be missing from the log's end. */
  boolean isDamaged();

  /** Clears the damaged flag, which otherwise survives restarts. */
  void clearDamaged();
}

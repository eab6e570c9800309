package io.onelog.server.admin;

import io.onelog.replication.ReadListener;
import io.onelog.replication.VisibleRecords;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.RecordReader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offset at which a shard's last records start. Compaction, restores and accepted losses
 * leave offsets without records, so it counts the records in windows of offsets, from the end
 * backwards. The window doubles until one holds too many records, and from then on only shrinks.
 */
final class TailOffsetSearch implements ReadListener {
  /** After this many bytes of records, the search is suspended until the next page. */
  static final int MAX_SCANNED_BYTES = 16 << 20;

  /** The same bound for reads that return few records or none. */
  private static final int MAX_READ_COUNT = 1024;

  private static final int MAX_READ_BYTES = 512 << 10;

  /** Bounds the time on the loop when batches are compressed. */
  private static final int MAX_SCANNED_BYTES_PER_READ = 8 * MAX_READ_BYTES;

  /** The offset that was found or the suspended search, and the cost of the search in this page. */
  record Result(ReadPosition position, long scannedBytes, int readCount) {}

  private final VisibleRecords source;
  private final RecordReader reader;
  private final Consumer<Result> callback;
  private final Runnable failureCallback;
  private boolean mayRead;
  private long scannedBytes;
  private long scannedBytesBeforeRead;
  private int readCount;
  private boolean hasOvershot;

  /** How many of the requested records lie before {@link #windowEndOffset}. */
  private long remainingCount;

  private long windowSize;
  private long windowStartOffset;
  private long windowEndOffset;
  private long windowRecordCount;
  private long nextOffset;
  private boolean isStoppedEarly;

  TailOffsetSearch(
      VisibleRecords source,
      RecordReader reader,
      Consumer<Result> callback,
      Runnable failureCallback) {
    this.source = source;
    this.reader = reader;
    this.callback = callback;
    this.failureCallback = failureCallback;
  }

  /**
   * Starts the search for an offset below -1, or resumes one.
   *
   * @param mayRead if false, the search only fixes the end from which it counts
   */
  void startSearch(ReadPosition requested, boolean mayRead) {
    this.mayRead = mayRead;
    if (requested.search() != null) {
      resumeSearch(requested.search());
    } else {
      remainingCount = -1 - requested.offset();
      windowSize = remainingCount;
      windowEndOffset = source.getEndOffset();
      startProbe();
    }
  }

  /** Counts the records of the next window, or ends the search. */
  private void startProbe() {
    if (remainingCount == 0 || windowEndOffset - remainingCount <= source.getStartOffset()) {
      finishSearch(null);
      return;
    }
    windowStartOffset = Math.max(source.getStartOffset(), windowEndOffset - windowSize);
    windowRecordCount = 0;
    nextOffset = windowStartOffset;
    readEntries();
  }

  private void resumeSearch(ReadPosition.Search progress) {
    hasOvershot = progress.hasOvershot();
    remainingCount = progress.remainingCount();
    windowStartOffset = progress.windowStartOffset();
    windowEndOffset = progress.windowEndOffset();
    windowSize = windowEndOffset - windowStartOffset;
    windowRecordCount = progress.windowRecordCount();
    nextOffset = progress.nextOffset();
    if (nextOffset < source.getStartOffset() || windowEndOffset > source.getEndOffset()) {
      // Only a token of another log, such as a deleted stream's, can exceed the end.
      windowEndOffset = Math.min(windowEndOffset, source.getEndOffset());
      startProbe();
    } else {
      readEntries();
    }
  }

  @Override
  public boolean visitEntry(Entry entry) {
    reader.wrap(entry.sliceRecords(), nextOffset);
    while (reader.next()) {
      nextOffset = reader.getOffset() + 1;
      scannedBytes += reader.getBody().getLength();
      if (nextOffset <= windowEndOffset) {
        windowRecordCount++;
      }
      isStoppedEarly =
          nextOffset >= windowEndOffset
              || windowRecordCount > remainingCount
              || scannedBytes - scannedBytesBeforeRead >= MAX_SCANNED_BYTES_PER_READ;
      if (isStoppedEarly) {
        reader.releaseBuffer();
        return false;
      }
    }
    return true;
  }

  @Override
  public void onReadCompleted(long endOffset) {
    nextOffset = isStoppedEarly ? nextOffset : Math.max(nextOffset, endOffset);
    if (windowRecordCount > remainingCount) {
      hasOvershot = true;
      windowSize = Math.max(remainingCount, (windowEndOffset - windowStartOffset) / 2);
      startProbe();
    } else if (nextOffset >= windowEndOffset) {
      remainingCount -= windowRecordCount;
      windowSize = (windowEndOffset - windowStartOffset) * (hasOvershot ? 1 : 2);
      windowEndOffset = windowStartOffset;
      startProbe();
    } else {
      readEntries();
    }
  }

  @Override
  public void onReadFailed() {
    failureCallback.run();
  }

  private void readEntries() {
    if (!mayRead || scannedBytes >= MAX_SCANNED_BYTES || readCount >= MAX_READ_COUNT) {
      finishSearch(
          new ReadPosition.Search(
              hasOvershot,
              remainingCount,
              windowStartOffset,
              windowEndOffset,
              windowRecordCount,
              nextOffset));
      return;
    }
    readCount++;
    scannedBytesBeforeRead = scannedBytes;
    isStoppedEarly = false;
    // A cached read completes within this loop task, so only the first read may be one.
    if (readCount == 1) {
      source.readPreferringCache(nextOffset, MAX_READ_BYTES, IoClass.HISTORICAL, this);
    } else {
      source.readRecords(nextOffset, MAX_READ_BYTES, IoClass.HISTORICAL, this);
    }
  }

  private void finishSearch(ReadPosition.@Nullable Search progress) {
    long startOffset = Math.max(source.getStartOffset(), windowEndOffset - remainingCount);
    callback.accept(
        new Result(
            progress == null ? ReadPosition.ofOffset(startOffset) : ReadPosition.ofSearch(progress),
            scannedBytes,
            readCount));
  }
}

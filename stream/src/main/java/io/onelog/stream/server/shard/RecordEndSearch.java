package io.onelog.stream.server.shard;

import io.onelog.replication.ReadListener;
import io.onelog.replication.VisibleRecords;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/**
 * Finds the offset after the last record that a consumer gets below a limit. That is usually the
 * limit itself, so the search goes backward in windows that double in size.
 */
final class RecordEndSearch implements ReadListener {
  static final long FAILED = -1;

  private static final int READ_BYTES = 128 << 10;

  private final VisibleRecords records;
  private final long limitOffset;
  private final LongConsumer callback;
  private long windowStartOffset;
  private long windowEndOffset;
  private long readOffset;
  private long recordEndOffset;

  private RecordEndSearch(VisibleRecords records, long limitOffset, LongConsumer callback) {
    this.records = records;
    this.limitOffset = limitOffset;
    this.callback = callback;
    windowStartOffset = limitOffset;
  }

  /** {@code callback} gets that offset, 0 if there is no such record, or {@link #FAILED}. */
  static void findRecordEnd(VisibleRecords records, long limitOffset, LongConsumer callback) {
    if (records.getEndOffset() < limitOffset) {
      callback.accept(FAILED);
    } else {
      new RecordEndSearch(records, limitOffset, callback).readPreviousWindow();
    }
  }

  @Override
  public boolean visitEntry(Entry entry) {
    ByteBuffer batches = entry.sliceRecords();
    RecordBatch batch = new RecordBatch();
    for (int start = 0; start < batches.limit(); start += batch.getSizeBytes()) {
      batch.wrap(batches, start);
      if (!batch.isControl()
          && batch.getRecordCount() > 0
          && batch.getEndOffset() > readOffset
          && batch.getBaseOffset() < limitOffset) {
        recordEndOffset = Math.min(batch.getEndOffset(), limitOffset);
      }
    }
    return entry.getEndOffset() < windowEndOffset;
  }

  @Override
  public void onReadCompleted(long nextOffset) {
    if (nextOffset <= readOffset) {
      onReadFailed();
    } else if (nextOffset < windowEndOffset) {
      readRecords(nextOffset);
    } else if (recordEndOffset > 0) {
      callback.accept(recordEndOffset);
    } else {
      readPreviousWindow();
    }
  }

  @Override
  public void onReadFailed() {
    callback.accept(FAILED);
  }

  private void readPreviousWindow() {
    windowEndOffset = windowStartOffset;
    windowStartOffset =
        Math.max(records.getStartOffset(), windowEndOffset - (1 + limitOffset - windowEndOffset));
    if (windowStartOffset < windowEndOffset) {
      readRecords(windowStartOffset);
    } else {
      callback.accept(0);
    }
  }

  private void readRecords(long offset) {
    readOffset = offset;
    records.readRecords(offset, READ_BYTES, IoClass.HISTORICAL, this);
  }
}

package io.onelog.kafka.fetch;

import io.onelog.replication.ReadListener;
import io.onelog.replication.RecordSource;
import io.onelog.replication.VisibleRecords;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.RecordReader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the first committed record whose timestamp is at least a given one. */
final class TimestampSearch implements ReadListener {
  private static final int SCAN_BYTES = 256 << 10;

  private final VisibleRecords source;
  private final RecordReader reader;
  private final long timestampMillis;
  private final Consumer<Result> callback;
  private long searchOffset;
  private @Nullable Result result;

  /** The outcome of a search. */
  sealed interface Result {}

  record Found(long offset, long timestampMillis, int leaderEpoch) implements Result {}

  /** No record below the replica's commit offset is that recent. */
  record NotFound() implements Result {}

  /** The log cannot be read at present. */
  record Unavailable() implements Result {}

  TimestampSearch(
      VisibleRecords source, RecordReader reader, long timestampMillis, Consumer<Result> callback) {
    this.source = source;
    this.reader = reader;
    this.timestampMillis = timestampMillis;
    this.callback = callback;
  }

  void start() {
    source.findOffsetByTimestamp(
        timestampMillis,
        offset -> {
          if (offset == RecordSource.OFFSET_UNAVAILABLE) {
            callback.accept(new Unavailable());
          } else if (offset == RecordSource.OFFSET_NOT_FOUND) {
            callback.accept(new NotFound());
          } else {
            readEntries(offset, 1);
          }
        });
  }

  @Override
  public boolean visitEntry(Entry entry) {
    if (entry.getMaxTimestamp() < timestampMillis) {
      return true;
    }
    reader.wrap(entry.sliceRecords(), searchOffset);
    while (reader.next()) {
      if (reader.getTimestamp() >= timestampMillis) {
        result = new Found(reader.getOffset(), reader.getTimestamp(), entry.getEpoch());
        reader.releaseBuffer();
        return false;
      }
    }
    return true;
  }

  @Override
  public void onReadCompleted(long nextOffset) {
    if (result != null) {
      callback.accept(result);
    } else if (nextOffset >= source.getEndOffset()) {
      callback.accept(new NotFound());
    } else {
      // The first entry's only matching records lie below the log start.
      readEntries(nextOffset, SCAN_BYTES);
    }
  }

  @Override
  public void onReadFailed() {
    callback.accept(new Unavailable());
  }

  private void readEntries(long offset, int maxBytes) {
    searchOffset = offset;
    source.readRecords(offset, maxBytes, IoClass.HISTORICAL, this);
  }
}

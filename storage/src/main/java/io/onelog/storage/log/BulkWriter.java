package io.onelog.storage.log;

import static io.onelog.core.Invariants.checkInvariant;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.storage.Entry;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.WriteCallback;
import io.onelog.storage.WriteCapacity;
import io.onelog.storage.log.LogChange.PutSegment;
import io.onelog.storage.segment.DataPaths;
import io.onelog.storage.segment.SegmentFile;
import io.onelog.storage.segment.SegmentFiles;
import io.onelog.storage.segment.SegmentRun;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Writes entries past the write-ahead log, for catch-up and repair. They are first made durable in
 * a segment file and only then put into the log, by one small record, so a crash at any point
 * leaves either all of them or none.
 *
 * <p>All loops share one thread, so a sync of the write-ahead log waits for at most one write.
 * There is no further pacing: the leaders pace their reads, and a pause here could drop the rate
 * below that of the live writes.
 */
final class BulkWriter {
  private static final int MAX_WRITES_PER_BATCH = 8;

  private record Write(
      LogState log,
      ByteBuffer entries,
      SegmentRun run,
      PutSegment change,
      BooleanSupplier isApplicable,
      WriteCallback callback) {}

  private record Contents(ByteBuffer entries, SegmentSummary summary, EpochHistory epochs) {}

  private final Disk disk;
  private final Journal journal;
  private final SegmentFiles files;
  private final StoreLoop loop;
  private final WriterThread thread;
  private final Counter writtenBytes;
  private final Counter rejections;
  private final ArrayDeque<Write> queue = new ArrayDeque<>();
  private boolean busy;

  BulkWriter(Environment environment, Journal journal, WriterThread thread) {
    this.thread = thread;
    this.journal = journal;
    files = journal.getState().getFiles();
    loop = journal.getLoop();
    disk = loop.getDisk();
    writtenBytes = environment.metrics().counter("onelog.storage.bulk.bytes");
    rejections = environment.metrics().counter("onelog.storage.bulk.rejected");
  }

  void append(LogState log, ByteBuffer entries, WriteCallback callback) {
    Contents contents = copyContents(entries);
    Entry first = new Entry().wrap(contents.entries, 0);
    log.checkContinuation(first.getIndex(), first.getBaseOffset(), first.getEpoch());
    long lastIndex = log.getLastIndex();
    enqueue(log, contents, true, () -> log.getLastIndex() == lastIndex, callback);
  }

  void repair(LogState log, ByteBuffer entries, WriteCallback callback) {
    Contents contents = copyContents(entries);
    long first = contents.summary.firstIndex();
    long last = contents.summary.lastIndex();
    // Logs that agree on an entry's index and epoch agree on all entries up to it.
    BooleanSupplier isHeld =
        () ->
            first >= log.getFirstIndex()
                && last <= log.getLastIndex()
                && log.getEpochs().getEpochAt(last) == contents.epochs.getLastEpoch();
    enqueue(log, contents, false, isHeld, callback);
  }

  private void enqueue(
      LogState log,
      Contents contents,
      boolean continuesLog,
      BooleanSupplier condition,
      WriteCallback callback) {
    if (disk.getCapacity() == WriteCapacity.NONE || !condition.getAsBoolean()) {
      loop.execute(() -> reject(callback));
      return;
    }
    int truncationCount = log.getDurability().getTruncationCount();
    SegmentFile file =
        continuesLog
            ? log.getSegments().layOutBulk(contents.entries)
            : log.getSegments()
                .layOutRepair(contents.entries, contents.summary, disk.getSegmentKey());
    file.setUnverifiedRepair(!continuesLog);
    files.retain(file);
    queue.add(
        new Write(
            log,
            contents.entries,
            file.takeBulkRun(contents.entries, disk.getFileSystem().getBlockSize()),
            new PutSegment(file.getId(), contents.summary, contents.epochs.getStarts()),
            () ->
                log.getDurability().getTruncationCount() == truncationCount
                    && condition.getAsBoolean(),
            callback));
    if (!busy) {
      writeNextBatch();
    }
  }

  private void writeNextBatch() {
    busy = !queue.isEmpty();
    if (!busy) {
      return;
    }
    List<Write> batch = new ArrayList<>();
    while (!queue.isEmpty() && batch.size() < MAX_WRITES_PER_BATCH) {
      batch.add(queue.removeFirst());
    }
    loop.submit(
        thread.executor(),
        () -> writeRuns(batch.stream().map(Write::run).toList()),
        byteCount -> {
          writtenBytes.increment((double) byteCount);
          disk.pollIfLowOnSpace();
          completeBatch(batch, true);
        },
        disk.handleWriteFailure(() -> completeBatch(batch, false)));
  }

  private long writeRuns(List<SegmentRun> runs) throws IOException {
    long byteCount = thread.writer().writeRuns(runs);
    if (runs.stream().anyMatch(run -> run.position() == 0)) {
      disk.getFileSystem().syncDirectory(DataPaths.SHARDS);
    }
    return byteCount;
  }

  private void completeBatch(List<Write> batch, boolean written) {
    for (Write write : batch) {
      if (written && write.isApplicable.getAsBoolean()) {
        journal.applyChange(write.log.getShardId(), write.change);
        write.callback.onAppended(write.entries);
      } else {
        reject(write.callback);
      }
      write.run.file().completeBulkRun();
      files.release(write.run.file());
    }
    journal.sync();
    if (batch.stream().anyMatch(write -> write.run.position() == 0)) {
      journal.trimMemory();
    }
    loop.execute(this::writeNextBatch);
  }

  private void reject(WriteCallback callback) {
    rejections.increment();
    callback.onRejected();
  }

  private static Contents copyContents(ByteBuffer borrowed) {
    ByteBuffer entries = ByteBuffer.allocate(borrowed.remaining());
    entries.put(0, borrowed, borrowed.position(), borrowed.remaining());
    Entry entry = new Entry().wrap(entries, 0);
    long firstIndex = entry.getIndex();
    long baseOffset = entry.getBaseOffset();
    long nextIndex = firstIndex;
    long endOffset = baseOffset;
    long maxTimestamp = Entry.NO_TIMESTAMP;
    long maxElapsedMillis = Entry.NO_TIMESTAMP;
    EpochHistory epochs = new EpochHistory();
    for (int at = 0; at < entries.limit(); at += entry.getLength()) {
      entry.wrap(entries, at);
      checkInvariant(
          entry.getIndex() == nextIndex && entry.getBaseOffset() == endOffset,
          "bulk entries do not continue at index=%d, offset=%d",
          nextIndex,
          endOffset);
      nextIndex++;
      endOffset = entry.getEndOffset();
      maxTimestamp = Math.max(maxTimestamp, entry.getMaxTimestamp());
      maxElapsedMillis = Math.max(maxElapsedMillis, entry.getMaxElapsedMillis());
      epochs.addEntry(entry);
    }
    SegmentSummary summary =
        new SegmentSummary(
            firstIndex,
            nextIndex - 1,
            baseOffset,
            endOffset,
            maxTimestamp,
            maxElapsedMillis,
            entries.limit());
    return new Contents(entries, summary, epochs);
  }
}

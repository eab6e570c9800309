package io.onelog.tiering.keys;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.WorkBudget;
import io.onelog.replication.EntryVisitor;
import io.onelog.replication.ReadListener;
import io.onelog.replication.RecordSource;
import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import io.onelog.replication.log.EntryCursor;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.record.RecordReader;
import io.onelog.tiering.format.BlockKeys;
import io.onelog.tiering.format.DecompressionPermits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys of committed records. Plain batches in the tail cache are parsed in place, which
 * costs the loop less than their copy. All others are parsed on the index's thread.
 */
@Since(ClusterVersion.V3)
final class KeyExtractor {
  private static final int READ_BYTES = 1 << 20;
  private static final int MAX_IN_PLACE_RECORD_COUNT = 4096;
  private static final int RECORDS_PER_WORK_UNIT = 8;
  private static final int PREFETCH_BEFORE_BYTES = 16;
  private static final int PREFETCH_AFTER_BYTES = 48;

  private final EventLoop loop;
  private final KeyIndexFiles files;
  private final int blockBytes;
  private final RecordReader loopReader;
  private final RecordReader threadReader;

  @SuppressWarnings("UnusedVariable") // Keeps the loads of prefetchKeys.
  private int prefetchSum;

  KeyExtractor(
      EventLoop loop, KeyIndexFiles files, int blockBytes, Supplier<Decompressor> decompressors) {
    this.loop = loop;
    this.files = files;
    this.blockBytes = blockBytes;
    loopReader = new RecordReader(decompressors.get());
    threadReader = new RecordReader(decompressors.get());
  }

  /**
   * Returns the keys of the first cached entries from {@code offset} that are cheap to parse, or
   * null if the entry at {@code offset} is not cached.
   */
  @Nullable List<BlockKeys> readCachedKeys(Replica replica, long offset) {
    WorkBudget budget = loop.getWorkBudget();
    List<BlockKeys> blocks = new ArrayList<>();
    EntryVisitor visitor =
        entry -> {
          if (!isCheap(entry)) {
            return false;
          }
          prefetchKeys(entry);
          addEntry(blocks, entry, loopReader);
          budget.charge(1 + entry.getRecordCount() / RECORDS_PER_WORK_UNIT);
          return !budget.isExhausted();
        };
    return replica.readCachedRecords(offset, READ_BYTES, visitor) == RecordSource.CACHE_MISS
        ? null
        : blocks;
  }

  /**
   * Gives {@code callback} the keys of some entries from {@code offset} up to {@code endOffset}, or
   * null if the log cannot be read at present. It never runs during the call.
   */
  void readKeys(
      Replica replica, long offset, long endOffset, Consumer<@Nullable List<BlockKeys>> callback) {
    WireWriter entries = new WireWriter();
    ReadListener listener =
        new ReadListener() {
          @Override
          public boolean visitEntry(Entry entry) {
            entries.writeRaw(entry.getBuffer(), entry.getPosition(), entry.getLength());
            return entry.getEndOffset() < endOffset;
          }

          @Override
          public void onReadCompleted(long nextOffset) {
            loop.getWorkBudget().chargeBytes(Math.min(READ_BYTES, entries.getSize()) / 4);
            files.submitTask(loop, () -> extractKeys(entries.getView()), callback);
          }

          @Override
          public void onReadFailed() {
            callback.accept(null);
          }
        };
    new VisibleRecords(replica)
        .readPreferringCache(offset, READ_BYTES, IoClass.HISTORICAL, listener);
  }

  private List<BlockKeys> extractKeys(ByteBuffer entries) {
    List<BlockKeys> blocks = new ArrayList<>();
    for (EntryCursor cursor = new EntryCursor(entries); cursor.advance(); ) {
      addEntry(blocks, cursor.getEntry(), threadReader);
    }
    return blocks;
  }

  private void addEntry(List<BlockKeys> blocks, Entry entry, RecordReader reader) {
    if (blocks.isEmpty() || blocks.getLast().getEntryBytes() + entry.getLength() > blockBytes) {
      blocks.add(new BlockKeys());
    }
    blocks.getLast().addEntry(entry, reader);
  }

  /**
   * Loads the keys from where they are if all records have the same size. These loads overlap,
   * whereas the position of each record depends on the one before.
   */
  private void prefetchKeys(Entry entry) {
    ByteBuffer batches = entry.sliceRecords();
    int recordCount = entry.getRecordCount();
    long recordBytes = (long) batches.limit() - RecordBatch.HEADER_BYTES;
    int sum = 0;
    for (int index = 0; index < recordCount && recordBytes > 0; index++) {
      int start = RecordBatch.HEADER_BYTES + (int) (recordBytes * index / recordCount);
      sum += batches.get(start - PREFETCH_BEFORE_BYTES);
      sum += batches.get(Math.min(start + PREFETCH_AFTER_BYTES, batches.limit() - 1));
    }
    prefetchSum = sum;
  }

  private static boolean isCheap(Entry entry) {
    return entry.getRecordCount() <= MAX_IN_PLACE_RECORD_COUNT
        && !DecompressionPermits.hasCompressedBatch(entry);
  }
}

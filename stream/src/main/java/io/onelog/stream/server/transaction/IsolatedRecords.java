package io.onelog.stream.server.transaction;

import static io.onelog.core.Invariants.checkInvariant;
import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.replication.EntryVisitor;
import io.onelog.replication.ReadIsolation;
import io.onelog.replication.ReadListener;
import io.onelog.replication.RecordSource;
import io.onelog.replication.TransactionRange;
import io.onelog.replication.remote.PrefetchStatus;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The records of a shard under one {@link ReadIsolation}. A read ends before the first entry that
 * has a batch of unknown outcome. If that is its first entry, it misses the cache or searches for
 * the markers.
 */
@Since(V3)
record IsolatedRecords(
    TransactionReader transactions, RecordSource records, ReadIsolation isolation)
    implements RecordSource {

  /** As in Kafka, a deletion of an open transaction's first records raises the stable offset. */
  @Override
  public long getCommitOffset() {
    if (isolation instanceof ReadIsolation.Annotated) {
      return records.getCommitOffset();
    }
    long stableOffset = transactions.getStableOffset();
    return stableOffset == records.getCommitOffset()
        ? stableOffset
        : Math.max(stableOffset, records.getLogStartOffset());
  }

  @Override
  public long getLogStartOffset() {
    return records.getLogStartOffset();
  }

  @Override
  public long readCachedRecords(long offset, int maxBytes, EntryVisitor visitor) {
    if (!transactions.mayHideBatches(offset)) {
      return records.readCachedRecords(offset, maxBytes, visitor);
    }
    if (offset >= getCommitOffset()) {
      return offset;
    }
    EntryFilter filter = new EntryFilter(offset, null, visitor);
    long nextOffset = records.readCachedRecords(offset, maxBytes, filter);
    return filter.isBlockedAtStart() ? CACHE_MISS : filter.limitNextOffset(nextOffset);
  }

  @Override
  public void readRecords(long offset, int maxBytes, IoClass ioClass, ReadListener listener) {
    startRead(offset, maxBytes, ioClass, null, listener);
  }

  @Override
  public PrefetchStatus prefetchRecords(long offset, int maxBytes, Runnable onChange) {
    return records.prefetchRecords(offset, maxBytes, onChange);
  }

  @Override
  public void findOffsetByTimestamp(long timestampMillis, LongConsumer callback) {
    records.findOffsetByTimestamp(
        timestampMillis,
        offset -> callback.accept(offset >= getCommitOffset() ? OFFSET_NOT_FOUND : offset));
  }

  private void startRead(
      long offset,
      int maxBytes,
      IoClass ioClass,
      @Nullable FoundMarkers found,
      ReadListener listener) {
    EntryFilter filter = new EntryFilter(offset, found, listener);
    Consumer<@Nullable FoundMarkers> onSearchResult =
        result -> {
          if (result == null) {
            listener.onReadFailed();
          } else {
            startRead(offset, maxBytes, ioClass, result, listener);
          }
        };
    records.readRecords(
        offset,
        maxBytes,
        ioClass,
        new ReadListener() {
          @Override
          public boolean visitEntry(Entry entry) {
            return filter.visitEntry(entry);
          }

          @Override
          public void onReadCompleted(long nextOffset) {
            if (!filter.isBlockedAtStart()) {
              listener.onReadCompleted(filter.limitNextOffset(nextOffset));
            } else if (filter.obstacle == BatchOutcome.Plain.UNLISTED && found == null) {
              transactions.searchMarkers(filter.stopOffset, ioClass, onSearchResult);
            } else {
              listener.onReadFailed();
            }
          }

          @Override
          public void onReadFailed() {
            listener.onReadFailed();
          }
        });
  }

  /** Passes the entries of one read on, up to the first that cannot be shown. */
  private final class EntryFilter implements EntryVisitor {
    private final long startOffset;
    private final @Nullable FoundMarkers found;
    private final EntryVisitor visitor;
    private boolean hasVisitedEntry;

    /** Why the read has stopped at {@link #stopOffset}, unless that is the stable offset. */
    private @Nullable BatchOutcome obstacle;

    private long stopOffset = Long.MAX_VALUE;

    EntryFilter(long startOffset, @Nullable FoundMarkers found, EntryVisitor visitor) {
      this.startOffset = startOffset;
      this.found = found;
      this.visitor = visitor;
    }

    /** Returns whether the read has stopped at its first entry, although that is stable. */
    boolean isBlockedAtStart() {
      return !hasVisitedEntry && obstacle != null;
    }

    long limitNextOffset(long nextOffset) {
      return Math.min(nextOffset, stopOffset);
    }

    @Override
    public boolean visitEntry(Entry entry) {
      Entry visible = transactions.mayHideBatches(startOffset) ? filterEntry(entry) : entry;
      if (visible == null) {
        stopOffset = Math.max(startOffset, entry.getBaseOffset());
        return false;
      }
      hasVisitedEntry = true;
      return visitor.visitEntry(visible);
    }

    /** Returns null if the read must stop before {@code entry}. */
    private @Nullable Entry filterEntry(Entry entry) {
      if (!(isolation instanceof ReadIsolation.Annotated)
          && entry.getBaseOffset() >= transactions.getStableOffset()) {
        return null;
      }
      SortedMap<Long, BatchOutcome> outcomesByOffset = new TreeMap<>();
      ByteBuffer batches = entry.sliceRecords();
      RecordBatch batch = new RecordBatch();
      for (int start = 0; start < batches.limit(); start += batch.getSizeBytes()) {
        BatchOutcome outcome =
            batch.wrap(batches, start).getEndOffset() > startOffset
                ? transactions.findOutcome(batch, found)
                : BatchOutcome.Plain.COMMITTED;
        if (!(outcome instanceof BatchOutcome.Plain)) {
          outcomesByOffset.put(batch.getBaseOffset(), outcome);
        } else if (outcome != BatchOutcome.Plain.COMMITTED) {
          obstacle = outcome;
          return null;
        }
      }
      outcomesByOffset.forEach(IsolatedRecords.this::reportBatch);
      return outcomesByOffset.isEmpty() || !(isolation instanceof ReadIsolation.Committed)
          ? entry
          : copyEntry(entry, outcomesByOffset.keySet());
    }
  }

  /** Tells the listener of {@link #isolation} about a batch that is aborted or undecided. */
  private void reportBatch(long offset, BatchOutcome outcome) {
    if (isolation instanceof ReadIsolation.Annotated(ReadIsolation.BatchListener listener)) {
      if (outcome instanceof BatchOutcome.Aborted(TransactionRange range)) {
        listener.onUncommittedBatch(offset, range.firstOffset(), true);
      } else if (outcome instanceof BatchOutcome.Undecided(long firstOffset)) {
        listener.onUncommittedBatch(offset, firstOffset, false);
      }
      return;
    }
    checkInvariant(
        outcome instanceof BatchOutcome.Aborted,
        "the batch at offset=%d is stable and undecided",
        offset);
    if (isolation instanceof ReadIsolation.Stable stable) {
      stable.abortListener().accept(((BatchOutcome.Aborted) outcome).range());
    }
  }

  /** Returns a copy of {@code entry} in which the batches at {@code emptiedOffsets} are empty. */
  private static Entry copyEntry(Entry entry, Set<Long> emptiedOffsets) {
    ByteBuffer batches = entry.sliceRecords();
    WireWriter kept = new WireWriter();
    RecordBatch batch = new RecordBatch();
    for (int start = 0; start < batches.limit(); start += batch.getSizeBytes()) {
      long offset = batch.wrap(batches, start).getBaseOffset();
      if (emptiedOffsets.contains(offset)) {
        kept.writeRaw(
            RecordBatch.encodeEmptyBatch(offset, batch.getRecordCount(), batch.getLeaderEpoch()));
      } else {
        kept.writeRaw(batches, start, batch.getSizeBytes());
      }
    }
    return new Entry()
        .encode(
            ByteBuffer.allocate(Entry.computeLength(entry.getStateLength(), kept.getSize())),
            entry.getType(),
            entry.getEpoch(),
            entry.getIndex(),
            entry.getBaseOffset(),
            entry.getRecordCount(),
            entry.getMaxTimestamp(),
            entry.getAppendTime(),
            entry.sliceState(),
            kept.getView());
  }
}

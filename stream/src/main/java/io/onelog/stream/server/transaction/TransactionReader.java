package io.onelog.stream.server.transaction;

import io.micrometer.core.instrument.Counter;
import io.onelog.replication.ReadIsolation;
import io.onelog.replication.RecordSource;
import io.onelog.replication.Replica;
import io.onelog.replication.TransactionRange;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.RecordBatch;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the questions of one replica's readers about transactions. */
public final class TransactionReader {
  private final Replica replica;
  private final Supplier<TransactionTable> table;
  private final MarkerCache cache;
  private final Counter searchCounter;

  /** {@code table} supplies the replica's present table. */
  public TransactionReader(
      Replica replica, Supplier<TransactionTable> table, MarkerCache cache, Counter searchCounter) {
    this.replica = replica;
    this.table = table;
    this.cache = cache;
    this.searchCounter = searchCounter;
  }

  /** See {@link io.onelog.replication.ShardStateMachine#isolateRecords}. */
  public RecordSource isolateRecords(RecordSource records, ReadIsolation isolation) {
    return new IsolatedRecords(this, records, isolation);
  }

  /**
   * Returns the first offset of the oldest transaction without a committed marker, or else the
   * commit offset. While the state is being replayed, it returns the commit offset too, and reads
   * stop at the first transactional batch.
   */
  long getStableOffset() {
    long commitOffset = replica.getCommitOffset();
    long unstableOffset = table.get().findUnstableOffset(commitOffset);
    return unstableOffset < commitOffset && replica.isStateCurrent()
        ? unstableOffset
        : commitOffset;
  }

  /** Returns false if each transactional batch that ends after {@code offset} is committed. */
  boolean mayHideBatches(long offset) {
    return table.get().mayHaveHiddenBatches(offset) || !replica.isStateCurrent();
  }

  /** {@code found} is the result of a search that the cache may have dropped. */
  BatchOutcome findOutcome(RecordBatch batch, @Nullable FoundMarkers found) {
    if (!batch.isTransactional() || batch.isControl()) {
      return BatchOutcome.Plain.COMMITTED;
    }
    long producerId = batch.getProducerId();
    long offset = batch.getBaseOffset();
    BatchOutcome outcome = findListedOutcome(producerId, offset);
    if (outcome == BatchOutcome.Plain.UNLISTED && found != null) {
      outcome = found.findOutcome(producerId, offset);
    }
    return outcome == BatchOutcome.Plain.UNLISTED
        ? cache.findOutcome(table.get().getCacheKey(), producerId, offset)
        : outcome;
  }

  /** Returns the table's outcome for the batch of {@code producerId} at {@code offset}. */
  BatchOutcome findListedOutcome(long producerId, long offset) {
    TransactionTable current = table.get();
    if (!replica.isStateCurrent() || current.isDiscarded()) {
      return BatchOutcome.Plain.UNAVAILABLE;
    }
    BatchOutcome undecided = current.findUndecided(producerId, offset, replica.getCommitOffset());
    if (undecided != null) {
      return undecided;
    }
    TransactionRange aborted = current.getAbortedRanges().findRange(producerId, offset);
    if (aborted != null) {
      return new BatchOutcome.Aborted(aborted);
    }
    return offset < current.getListedStartOffset()
        ? BatchOutcome.Plain.UNLISTED
        : BatchOutcome.Plain.COMMITTED;
  }

  /** Runs a {@link MarkerSearch} from the entry that holds {@code offset}. */
  void searchMarkers(long offset, IoClass ioClass, Consumer<@Nullable FoundMarkers> callback) {
    searchCounter.increment();
    Object cacheKey = table.get().getCacheKey();
    Consumer<@Nullable FoundMarkers> onResult =
        found -> {
          if (found != null) {
            cache.addMarkers(cacheKey, found);
          }
          callback.accept(found);
        };
    new MarkerSearch(this, replica, offset, ioClass, onResult).startSearch();
  }
}

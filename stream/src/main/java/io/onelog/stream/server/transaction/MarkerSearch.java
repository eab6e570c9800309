package io.onelog.stream.server.transaction;

import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.replication.TransactionRange;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.MarkerBatch;
import io.onelog.stream.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads ahead for the markers of the transactions that the {@link TransactionTable} no longer
 * lists. Once it has those of its first entry, it reads as far again, so that a sequential reader's
 * searches together read the log at most twice.
 */
final class MarkerSearch implements ReadListener {
  private static final int READ_BYTES = 512 << 10;

  /** Beyond this many results, it keeps only those of the first entry. */
  private static final int MAX_RANGE_COUNT = 4_096;

  private record Start(long offset, int producerEpoch) {}

  private final TransactionReader transactions;
  private final Replica replica;
  private final long startOffset;
  private final IoClass ioClass;
  private final Consumer<@Nullable FoundMarkers> callback;
  private final RecordBatch batch = new RecordBatch();
  private final FoundMarkers found = new FoundMarkers();
  private final Map<Long, Start> unendedByProducer = new LinkedHashMap<>();

  /** The transactions that start below it are required. */
  private long firstEntryEndOffset = Long.MAX_VALUE;

  private int unendedRequiredCount;
  private long stopOffset = Long.MAX_VALUE;
  private boolean isStateUnavailable;

  /** {@code callback} gets null if the log cannot be read at present. */
  MarkerSearch(
      TransactionReader transactions,
      Replica replica,
      long startOffset,
      IoClass ioClass,
      Consumer<@Nullable FoundMarkers> callback) {
    this.transactions = transactions;
    this.replica = replica;
    this.startOffset = startOffset;
    this.ioClass = ioClass;
    this.callback = callback;
  }

  void startSearch() {
    replica.readRecords(startOffset, READ_BYTES, ioClass, this);
  }

  @Override
  public boolean visitEntry(Entry entry) {
    firstEntryEndOffset = Math.min(firstEntryEndOffset, entry.getEndOffset());
    ByteBuffer batches = entry.sliceRecords();
    for (int start = 0; start < batches.limit(); start += batch.getSizeBytes()) {
      if (batch.wrap(batches, start).isTransactional()) {
        visitBatch();
      }
    }
    if (unendedRequiredCount == 0) {
      stopOffset = Math.min(stopOffset, 2 * entry.getEndOffset() - startOffset);
    }
    return true;
  }

  @Override
  public void onReadCompleted(long nextOffset) {
    if (isStateUnavailable) {
      callback.accept(null);
    } else if (nextOffset >= replica.getCommitOffset()) {
      // The table has seen these end, so an accepted loss has removed their markers.
      List.copyOf(unendedByProducer.keySet())
          .forEach(producerId -> endTransaction(producerId, nextOffset - 1, false));
      callback.accept(found);
    } else if (nextOffset >= stopOffset
        || (unendedRequiredCount == 0 && found.getRangeCount() >= MAX_RANGE_COUNT)) {
      callback.accept(found);
    } else {
      replica.readRecords(nextOffset, READ_BYTES, ioClass, this);
    }
  }

  @Override
  public void onReadFailed() {
    callback.accept(unendedRequiredCount == 0 && found.getRangeCount() > 0 ? found : null);
  }

  private void visitBatch() {
    long producerId = batch.getProducerId();
    long offset = batch.getBaseOffset();
    if (batch.isControl()) {
      endTransaction(producerId, offset, MarkerBatch.isCommit(batch));
      return;
    }
    Start unended = unendedByProducer.get(producerId);
    if (unended != null && unended.producerEpoch() == batch.getProducerEpoch()) {
      return;
    }
    // Another epoch without a marker in between follows an accepted loss.
    endTransaction(producerId, offset - 1, false);
    BatchOutcome listed = transactions.findListedOutcome(producerId, offset);
    isStateUnavailable |= listed == BatchOutcome.Plain.UNAVAILABLE;
    boolean isRequired = offset < firstEntryEndOffset;
    if (listed == BatchOutcome.Plain.UNLISTED
        && (isRequired || found.getRangeCount() < MAX_RANGE_COUNT)) {
      unendedByProducer.put(producerId, new Start(offset, batch.getProducerEpoch()));
      unendedRequiredCount += isRequired ? 1 : 0;
    }
  }

  private void endTransaction(long producerId, long lastOffset, boolean isCommit) {
    Start start = unendedByProducer.remove(producerId);
    if (start != null) {
      (isCommit ? found.committed() : found.aborted())
          .addRange(new TransactionRange(producerId, start.offset(), lastOffset));
      unendedRequiredCount -= start.offset() < firstEntryEndOffset ? 1 : 0;
    }
  }
}

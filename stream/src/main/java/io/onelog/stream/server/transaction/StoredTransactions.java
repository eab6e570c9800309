package io.onelog.stream.server.transaction;

import io.onelog.replication.TransactionRange;
import io.onelog.storage.Entry;
import io.onelog.stream.record.MarkerBatch;
import io.onelog.stream.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** The outcomes of the transactions in a stopped node's log, by their markers. */
public final class StoredTransactions {
  private final TransactionRanges aborted = new TransactionRanges();
  private final Map<Long, Long> openOffsetsByProducer = new HashMap<>();
  private final RecordBatch batch = new RecordBatch();

  /** Takes the next entry of the log. */
  public void addEntry(Entry entry) {
    ByteBuffer batches = entry.sliceRecords();
    for (int start = 0; start < batches.limit(); start += batch.getSizeBytes()) {
      long producerId = batch.wrap(batches, start).getProducerId();
      if (batch.isControl()) {
        Long firstOffset = openOffsetsByProducer.remove(producerId);
        if (firstOffset != null && !MarkerBatch.isCommit(batch)) {
          aborted.addRange(new TransactionRange(producerId, firstOffset, batch.getBaseOffset()));
        }
      } else if (batch.isTransactional()) {
        openOffsetsByProducer.putIfAbsent(producerId, batch.getBaseOffset());
      }
    }
  }

  public boolean isAborted(RecordBatch stored) {
    return stored.isTransactional()
        && aborted.findRange(stored.getProducerId(), stored.getBaseOffset()) != null;
  }

  /** Returns whether the log ends before the marker of the transaction of {@code stored}. */
  public boolean isUndecided(RecordBatch stored) {
    return stored.isTransactional()
        && stored.getBaseOffset()
            >= openOffsetsByProducer.getOrDefault(stored.getProducerId(), Long.MAX_VALUE);
  }
}

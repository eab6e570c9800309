package io.onelog.kafka.fetch;

import io.onelog.replication.TransactionRange;
import io.onelog.stream.record.MarkerBatch;
import io.onelog.stream.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.jspecify.annotations.Nullable;

/**
 * The aborted transactions that have a batch or their marker in one partition of a {@code
 * read_committed} Fetch. Some clients crash at an abort marker whose producer is not listed.
 */
final class AbortedTransactions {
  /**
   * Lists each transaction once, because librdkafka removes one element per marker. They are in the
   * order in which the response reaches them, because KafkaJS takes only the next one per record.
   */
  private final List<AbortedTransaction> listed = new ArrayList<>(0);

  /** The transactions that the read has reported, until their markers. */
  private final Map<Long, Deque<TransactionRange>> reportedByProducer = new HashMap<>();

  /** The marker's offset in each producer's last listed transaction that has batches here. */
  private final Map<Long, Long> listedLastOffsetsByProducer = new HashMap<>();

  /** Must precede {@link #addBatches} for each aborted batch, in log order. */
  void addTransaction(TransactionRange range) {
    Deque<TransactionRange> reported =
        reportedByProducer.computeIfAbsent(range.producerId(), _ -> new ArrayDeque<>(1));
    if (reported.isEmpty() || reported.getLast().lastOffset() != range.lastOffset()) {
      reported.add(range);
    }
  }

  /** Lists the aborted transactions of the response's next {@code batches}. */
  void addBatches(ByteBuffer batches) {
    RecordBatch batch = new RecordBatch();
    for (int start = batches.position(); start < batches.limit(); start += batch.getSizeBytes()) {
      if (!batch.wrap(batches, start).isTransactional()) {
        continue;
      }
      long producerId = batch.getProducerId();
      long offset = batch.getBaseOffset();
      if (!batch.isControl()) {
        TransactionRange range = findReported(producerId, offset);
        if (range != null) {
          Long previous = listedLastOffsetsByProducer.put(producerId, range.lastOffset());
          if (previous == null || previous != range.lastOffset()) {
            listTransaction(producerId, range.firstOffset());
          }
        }
      } else if (!MarkerBatch.isCommit(batch)
          && !listedLastOffsetsByProducer.containsKey(producerId)) {
        // Its batches precede the response, if it has any. It must not follow a transaction of its
        // producer that has batches here, which a client with one range per producer would forget.
        listTransaction(producerId, offset);
      }
    }
  }

  boolean isEmpty() {
    return listed.isEmpty();
  }

  void clear() {
    listed.clear();
    reportedByProducer.clear();
    listedLastOffsetsByProducer.clear();
  }

  List<AbortedTransaction> listTransactions() {
    return List.copyOf(listed);
  }

  private @Nullable TransactionRange findReported(long producerId, long offset) {
    Deque<TransactionRange> reported =
        reportedByProducer.isEmpty() ? null : reportedByProducer.get(producerId);
    if (reported == null) {
      return null;
    }
    while (!reported.isEmpty() && reported.getFirst().lastOffset() < offset) {
      reported.removeFirst();
    }
    return !reported.isEmpty() && reported.getFirst().firstOffset() <= offset
        ? reported.getFirst()
        : null;
  }

  private void listTransaction(long producerId, long firstOffset) {
    listed.add(new AbortedTransaction().setProducerId(producerId).setFirstOffset(firstOffset));
  }
}

package io.onelog.kafka.fetch;

import io.onelog.replication.TransactionRange;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;

/**
 * The aborted transactions that have batches in one partition of a {@code read_committed} Fetch.
 */
final class AbortedTransactions {
  /** Lists each transaction once, because librdkafka removes one element per marker. */
  private final Map<Key, AbortedTransaction> transactionsByKey = new LinkedHashMap<>();

  private record Key(long producerId, long lastOffset) {}

  /** The batches of a transaction must be added in log order. */
  void addTransaction(TransactionRange range) {
    transactionsByKey.computeIfAbsent(
        new Key(range.producerId(), range.lastOffset()),
        _ ->
            new AbortedTransaction()
                .setProducerId(range.producerId())
                .setFirstOffset(range.firstOffset()));
  }

  boolean isEmpty() {
    return transactionsByKey.isEmpty();
  }

  void clear() {
    transactionsByKey.clear();
  }

  /** KafkaJS needs the order of first offsets. */
  List<AbortedTransaction> listTransactions() {
    return transactionsByKey.values().stream()
        .sorted(Comparator.comparingLong(AbortedTransaction::firstOffset))
        .toList();
  }
}

package io.onelog.simulation;

import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.history.SensorHistory;
import io.onelog.simulation.history.TransactionHistory;
import io.onelog.simulation.history.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads all committed records of a stream through Kafka, and checks them against the history. */
final class StreamAudit {
  private final String name;
  private final boolean isSplit;
  private final Map<String, NavigableSet<Integer>> sequencesByKey = new TreeMap<>();
  private final List<String> transactionalValues = new ArrayList<>();

  /**
   * Requires that each key's sequences rise from a parent to its children. No client may write to
   * the stream. {@code name} starts the description of a violation.
   */
  StreamAudit(String name, ScriptedKafkaClient kafka, StreamInfo stream) {
    this.name = name;
    isSplit = stream.getRouting().isParent(0);
    for (int index = 0; index < stream.getShardCount(); index++) {
      TopicPartition partition = new TopicPartition(stream.name(), index);
      kafka.readCommittedRecords(partition, (key, value) -> addRecord(partition, key, value));
    }
    kafka.closeConnections();
  }

  /**
   * Returns the least sequence that each key's retained message may have, which is its last
   * record's. A restore without a cut may repeat the hand-off of a child whose backup began before
   * it. That takes back later messages, so only the {@code promised} sequences count after a split.
   */
  Map<String, Integer> listMinRetainedSequences(
      boolean isCut, Map<String, List<Integer>> promised) {
    Map<String, Integer> sequences = new TreeMap<>();
    sequencesByKey.forEach(
        (key, stored) ->
            stored.descendingSet().stream()
                .filter(
                    each ->
                        isCut || !isSplit || promised.getOrDefault(key, List.of()).contains(each))
                .findFirst()
                .ifPresent(last -> sequences.put(key, last)));
    return sequences;
  }

  /** Returns the number of {@code expected} sequences. */
  int requireSequences(Map<String, List<Integer>> expected) {
    expected.forEach(
        (key, sequences) -> {
          Set<Integer> missing = new TreeSet<>(sequences);
          missing.removeAll(sequencesByKey.getOrDefault(key, new TreeSet<>()));
          if (!missing.isEmpty()) {
            throw new Violation(name, "key=" + key + " lacks the acknowledged " + missing);
          }
        });
    return expected.values().stream().mapToInt(List::size).sum();
  }

  void requireNoAbortedRead(TransactionHistory transactions) {
    requireNoProblem(transactions.findAbortedRead(transactionalValues));
  }

  /** Returns the number of records. See {@link TransactionHistory#findIncompleteTransaction}. */
  int requireWholeTransactions(TransactionHistory transactions, long endNanos) {
    requireNoProblem(transactions.findIncompleteTransaction(transactionalValues, endNanos));
    return transactionalValues.size();
  }

  private void addRecord(TopicPartition partition, String key, String value) {
    if (value.contains("/")) {
      transactionalValues.add(value);
    } else if (Character.isDigit(value.charAt(0))) {
      int sequence = Integer.parseInt(value);
      NavigableSet<Integer> stored = sequencesByKey.computeIfAbsent(key, _ -> new TreeSet<>());
      if (!stored.isEmpty() && SensorHistory.isRepeated(key, stored.last(), sequence)) {
        throw new Violation(
            name,
            "sequence=%d of key=%s in %s follows %d"
                .formatted(sequence, key, partition, stored.last()));
      }
      stored.add(sequence);
    }
  }

  private void requireNoProblem(@Nullable String problem) {
    if (problem != null) {
      throw new Violation(name, problem);
    }
  }
}

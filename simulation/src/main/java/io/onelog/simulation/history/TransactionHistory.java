package io.onelog.simulation.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one stream, against which all its committed values can be checked at once.
 */
public final class TransactionHistory {
  private static final class Transaction {
    final List<String> values = new ArrayList<>();
    boolean isCommitSent;
    long acknowledgedNanos = SimulatedMessage.NEVER;

    /** The deletion of the stream may have removed any of its records. */
    boolean isOptional;
  }

  private final Map<String, Transaction> transactionsByName = new TreeMap<>();

  public void recordEvent(Event event, long nowNanos) {
    if (event instanceof TransactionEvent.RecordStored record) {
      findTransaction(record.value()).values.add(record.value());
    } else if (event instanceof TransactionEvent.StageReached reached) {
      Transaction transaction = getTransaction(reached.transaction());
      transaction.isCommitSent = true;
      if (reached.stage() == TransactionEvent.Stage.COMMIT_ACKNOWLEDGED) {
        transaction.acknowledgedNanos = nowNanos;
      }
    }
  }

  public void markAllOptional() {
    transactionsByName.values().forEach(transaction -> transaction.isOptional = true);
  }

  /** Returns one of {@code values} whose producer has never asked for its commit, or null. */
  public @Nullable String findAbortedRead(Collection<String> values) {
    return values.stream()
        .filter(value -> !findTransaction(value).isCommitSent)
        .map(value -> "aborted read: " + value)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns a transaction of which {@code values} has only a part, or no part although its commit
   * was acknowledged before {@code endNanos}; or null.
   */
  public @Nullable String findIncompleteTransaction(Collection<String> values, long endNanos) {
    Set<String> present = new HashSet<>(values);
    for (Transaction transaction : transactionsByName.values()) {
      if (!transaction.isOptional && !present.containsAll(transaction.values)) {
        List<String> found = transaction.values.stream().filter(present::contains).toList();
        if (!found.isEmpty()) {
          return "torn transaction: only " + found + " of " + transaction.values;
        }
        if (transaction.acknowledgedNanos < endNanos) {
          return "lost commit: " + transaction.values;
        }
      }
    }
    return null;
  }

  private Transaction findTransaction(String value) {
    return getTransaction(value.substring(0, value.indexOf('/')));
  }

  private Transaction getTransaction(String name) {
    return transactionsByName.computeIfAbsent(name, _ -> new Transaction());
  }
}

package io.onelog.systemtests.fault.check;

import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.History.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Checks for aborted reads, torn transactions, lost commits and hanging transactions. */
final class TransactionChecker {
  private final Violations violations;
  private final Map<String, Integer> recordCountsByTransaction = new HashMap<>();
  private final Map<String, List<Integer>> finalIndexesByTransaction = new HashMap<>();
  private final boolean hasFinalScan;

  TransactionChecker(List<Entry> entries, Violations violations) {
    this.violations = violations;
    for (Entry entry : entries) {
      if (entry.event() instanceof Event.TransactionRead read
          && read.reader().equals(Event.FINAL_READER)) {
        finalIndexesByTransaction
            .computeIfAbsent(read.transaction(), _ -> new ArrayList<>())
            .add(read.recordIndex());
      }
    }
    hasFinalScan =
        entries.stream().anyMatch(entry -> entry.event() instanceof Event.StableScanEnded);
  }

  void checkEntry(Entry entry) {
    switch (entry.event()) {
      case Event.CommitRequested commit ->
          recordCountsByTransaction.put(commit.transaction(), commit.recordCount());
      case Event.TransactionCommitted(String transaction) ->
          checkFinalRecords(transaction, Rule.TRANSACTIONS_ACKNOWLEDGED_COMMIT_IS_READ, entry);
      case Event.TransactionRead read
          when !recordCountsByTransaction.containsKey(read.transaction()) ->
          violations.add(
              Rule.TRANSACTIONS_ONLY_COMMITTED_RECORDS_ARE_READ, entry, "no commit was requested");
      case Event.TransactionRead read ->
          checkFinalRecords(read.transaction(), Rule.TRANSACTIONS_ARE_READ_WHOLE_AND_ONCE, entry);
      case Event.StableScanEnded scan ->
          violations.require(
              scan.position() >= scan.highWatermark(),
              Rule.TRANSACTIONS_END,
              entry,
              "a transaction is still open");
      default -> {}
    }
  }

  /** A final scan that has failed is reported as a stall. */
  private void checkFinalRecords(String transaction, Rule rule, Entry entry) {
    List<Integer> indexes =
        finalIndexesByTransaction.getOrDefault(transaction, List.of()).stream().sorted().toList();
    int recordCount = recordCountsByTransaction.get(transaction);
    violations.require(
        !hasFinalScan || indexes.equals(IntStream.range(0, recordCount).boxed().toList()),
        rule,
        entry,
        "the final scan has the records %s of %d",
        indexes,
        recordCount);
  }
}

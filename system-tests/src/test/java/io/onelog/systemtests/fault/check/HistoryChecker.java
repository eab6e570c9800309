package io.onelog.systemtests.fault.check;

import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.History.Entry;
import java.util.List;
import java.util.function.Consumer;

/** Checks every {@link Rule}. Each part sees the entries in order, and knows the final log. */
public final class HistoryChecker {
  private HistoryChecker() {}

  public static Violations checkHistory(List<Entry> entries) {
    FinalLog log = new FinalLog(entries);
    Violations violations = new Violations();
    if (log.isEmpty()
        && entries.stream().anyMatch(entry -> entry.event() instanceof Event.Stalled)) {
      // The final read failed, which the stall reports. Whether messages were lost is unknown.
      entries.forEach(new AvailabilityChecker(violations)::checkEntry);
      return violations;
    }
    List<Consumer<Entry>> checkers =
        List.of(
            new WriteChecker(log, violations)::checkEntry,
            new ReadChecker(log, violations)::checkEntry,
            new DeliveryChecker(log, violations)::checkEntry,
            new CompletenessChecker(entries, violations)::checkEntry,
            new StoppedGroupChecker(violations)::checkEntry,
            new ConnectionOrderChecker(violations)::checkEntry,
            new CredentialChecker(violations)::checkEntry,
            new TransactionChecker(entries, violations)::checkEntry,
            new EventChecker(entries, log, violations)::checkEntry,
            new AvailabilityChecker(violations)::checkEntry);
    checkers.forEach(entries::forEach);
    return violations;
  }
}

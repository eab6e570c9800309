package io.onelog.systemtests.fault.check;

import io.onelog.systemtests.fault.history.Event.Acknowledged;
import io.onelog.systemtests.fault.history.Event.Disconnected;
import io.onelog.systemtests.fault.history.Event.FaultEnded;
import io.onelog.systemtests.fault.history.Event.FaultStarted;
import io.onelog.systemtests.fault.history.Event.OutageEnded;
import io.onelog.systemtests.fault.history.Event.OutageStarted;
import io.onelog.systemtests.fault.history.Event.Produced;
import io.onelog.systemtests.fault.history.Event.Refused;
import io.onelog.systemtests.fault.history.Event.Sent;
import io.onelog.systemtests.fault.history.Event.Stalled;
import io.onelog.systemtests.fault.history.History.Entry;
import io.onelog.systemtests.fault.history.MessageId;
import java.util.HashSet;
import java.util.Set;

/** Checks what clients may and may not observe while a fault is active. */
final class AvailabilityChecker {
  private final Violations violations;
  private final Set<MessageId> sent = new HashSet<>();
  private final Set<MessageId> firstSentDuringOutage = new HashSet<>();
  private Set<Integer> faultyNodeIds = Set.of();
  private boolean isOutage;

  AvailabilityChecker(Violations violations) {
    this.violations = violations;
  }

  void checkEntry(Entry entry) {
    switch (entry.event()) {
      case FaultStarted fault -> faultyNodeIds = fault.nodeIds();
      case FaultEnded _ -> faultyNodeIds = Set.of();
      case OutageStarted _ -> isOutage = true;
      case OutageEnded _ -> {
        isOutage = false;
        firstSentDuringOutage.clear();
      }
      case Sent transmission -> {
        if (sent.add(transmission.message()) && isOutage) {
          firstSentDuringOutage.add(transmission.message());
        }
      }
      case Acknowledged(MessageId message) -> checkAcknowledgment(entry, message);
      case Produced produced -> checkAcknowledgment(entry, produced.message());
      case Refused refused ->
          violations.require(
              refused.isRetriable(),
              Rule.P5_ERRORS_ARE_RETRIABLE,
              entry,
              "a fault must not cause a final error");
      case Stalled _ -> violations.add(Rule.P5_CLUSTER_RECOVERS, entry, "the run ended here");
      case Disconnected disconnected ->
          violations.require(
              disconnected.isInjected() || faultyNodeIds.contains(disconnected.nodeId()),
              Rule.P6_OTHER_DEVICES_STAY_CONNECTED,
              entry,
              "faulty nodes: %s",
              faultyNodeIds);
      default -> {}
    }
  }

  private void checkAcknowledgment(Entry entry, MessageId message) {
    violations.require(
        !firstSentDuringOutage.contains(message),
        Rule.P5_OUTAGE_ACKNOWLEDGES_NOTHING,
        entry,
        "first sent during the outage");
  }
}

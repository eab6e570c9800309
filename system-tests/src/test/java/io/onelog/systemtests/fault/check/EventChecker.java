package io.onelog.systemtests.fault.check;

import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.History.Entry;
import io.onelog.systemtests.fault.history.MessageId;
import io.onelog.systemtests.fault.load.Load;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares the two event streams with what the devices saw. */
final class EventChecker {
  private final FinalLog log;
  private final Violations violations;
  private final boolean hasScan;
  private final Set<MessageId> reportedCommands = new HashSet<>();
  private final Map<String, Deque<Integer>> reportedGatewayIds = new HashMap<>();
  private final Map<String, Integer> outcomeCounts = new HashMap<>();
  private final Map<String, Integer> unreportedConnectCounts = new HashMap<>();
  private final Map<String, Event.PresenceRead> lastPresence = new HashMap<>();
  private final Set<MessageId> deliveredMessages = new HashSet<>();

  /** The event of a later connection may follow the end of the scan. */
  private boolean isLoadStopped;

  EventChecker(List<Entry> entries, FinalLog log, Violations violations) {
    this.log = log;
    this.violations = violations;
    hasScan = entries.stream().anyMatch(entry -> entry.event() instanceof Event.EventScanStarted);
    for (Entry entry : entries) {
      if (entry.event() instanceof Event.OutcomeRead read) {
        reportedCommands.add(log.getMessage(read.shard(), read.offset()));
      } else if (entry.event() instanceof Event.PresenceRead read
          && read.name().equals("connected")) {
        reportedGatewayIds
            .computeIfAbsent(read.device(), _ -> new ArrayDeque<>())
            .add(read.nodeId());
      }
    }
  }

  void checkEntry(Entry entry) {
    switch (entry.event()) {
      case Event.Packet packet when packet.isFromDevice() && packet.type().equals("CONNECT") ->
          unreportedConnectCounts.merge(packet.device(), 1, Integer::sum);
      case Event.Connected connected when hasScan && !isLoadStopped ->
          checkConnection(entry, connected);
      case Event.Delivered delivered -> deliveredMessages.add(delivered.message());
      case Event.Produced produced when hasScan && produced.shard().topic().equals(Load.COMMANDS) ->
          violations.require(
              reportedCommands.contains(produced.message()),
              Rule.EVENTS_OUTCOMES_MATCH_DELIVERIES,
              entry,
              "has no outcome");
      case Event.LoadStopped _ -> isLoadStopped = true;
      case Event.OutcomeRead read -> checkOutcome(entry, read);
      case Event.PresenceRead read -> checkPresence(entry, read);
      default -> {}
    }
  }

  /** A CONNECT whose CONNACK was lost has an event too. */
  private void checkConnection(Entry entry, Event.Connected connected) {
    Deque<Integer> gatewayIds =
        reportedGatewayIds.getOrDefault(connected.device(), new ArrayDeque<>());
    while (!gatewayIds.isEmpty() && gatewayIds.element() != connected.nodeId()) {
      gatewayIds.remove();
    }
    violations.require(
        gatewayIds.poll() != null, Rule.EVENTS_PRESENCE_MATCHES_CONNECTIONS, entry, "has no event");
  }

  private void checkOutcome(Entry entry, Event.OutcomeRead read) {
    int index = outcomeCounts.merge(read.device(), 1, Integer::sum) - 1;
    MessageId expected = log.getMessage(new MessageId.Series(Load.COMMANDS, read.device()), index);
    violations.require(
        read.outcome().equals("delivered")
            && deliveredMessages.contains(expected)
            && expected.equals(log.getMessage(read.shard(), read.offset())),
        Rule.EVENTS_OUTCOMES_MATCH_DELIVERIES,
        entry,
        "expected the delivery of %s",
        expected);
  }

  private void checkPresence(Entry entry, Event.PresenceRead read) {
    Event.PresenceRead previous = lastPresence.put(read.device(), read);
    boolean isExpected =
        switch (read.name()) {
          case "connected" ->
              unreportedConnectCounts.merge(read.device(), -1, Integer::sum) >= 0
                  && (previous == null
                      || (!previous.name().equals("connected")
                          && previous.connectionId() < read.connectionId()));
          case "disconnected" -> isPredecessor(previous, "connected", read);
          case "session_ended" -> isPredecessor(previous, "disconnected", read);
          default -> false;
        };
    violations.require(
        isExpected,
        Rule.EVENTS_PRESENCE_MATCHES_CONNECTIONS,
        entry,
        "exceeds the CONNECT packets, or cannot follow %s",
        previous);
  }

  private static boolean isPredecessor(
      Event.PresenceRead previous, String name, Event.PresenceRead read) {
    return previous != null
        && previous.name().equals(name)
        && previous.connectionId() == read.connectionId();
  }
}

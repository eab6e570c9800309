package io.onelog.session.server.shard.outbox;

import io.onelog.session.server.state.EventQueue;
import io.onelog.session.server.state.OutboxEvent;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the outcomes that need a read of their command out of {@link EventQueue.Id#DELIVERIES}, so
 * that an unreadable command does not stop that queue. A client's later outcomes follow them into
 * {@link EventQueue.Id#LOOKUPS}. See journal/3805-unreadable-command-blocks-outcomes.md.
 */
final class OutcomeQueueSelector {
  private final EventQueue lookups;

  /** The index of each client's last event in {@link #lookups}, in ascending order. */
  private final SequencedMap<String, Long> lastIndexesByClientId = new LinkedHashMap<>();

  OutcomeQueueSelector(EventQueue lookups) {
    this.lookups = lookups;
    long index = lookups.getStartIndex();
    for (EventQueue.Element element :
        lookups.readElements(index, lookups.getEndIndex(), Long.MAX_VALUE)) {
      recordEvent(element.event(), index++);
    }
  }

  /** Returns whether {@code event} lacks the details of its command. */
  static boolean needsLookup(OutboxEvent event) {
    OutboxEvent.CommandReference command = EventEncoder.findCommand(event);
    return command != null && command.details() == null;
  }

  EventQueue.Id selectQueue(OutboxEvent event) {
    while (!lastIndexesByClientId.isEmpty()
        && lastIndexesByClientId.firstEntry().getValue() < lookups.getStartIndex()) {
      lastIndexesByClientId.pollFirstEntry();
    }
    return needsLookup(event) || lastIndexesByClientId.containsKey(findClientId(event))
        ? EventQueue.Id.LOOKUPS
        : EventQueue.Id.DELIVERIES;
  }

  /** Takes the {@code event} at {@code index} of {@link EventQueue.Id#LOOKUPS}. */
  void recordEvent(OutboxEvent event, long index) {
    String clientId = findClientId(event);
    if (clientId != null) {
      lastIndexesByClientId.putLast(clientId, index);
    }
  }

  private static @Nullable String findClientId(OutboxEvent event) {
    return switch (event) {
      case OutboxEvent.Outcome outcome -> outcome.clientId();
      case OutboxEvent.RangeOutcome range -> range.clientId();
      default -> null;
    };
  }
}

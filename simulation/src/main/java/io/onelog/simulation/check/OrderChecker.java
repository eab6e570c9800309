package io.onelog.simulation.check;

import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.ObservedSubscription;
import io.onelog.simulation.history.SimulatedMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;

/**
 * P2: each shard has one order, which every reader sees without gaps, and nothing in it vanishes.
 */
final class OrderChecker extends Checker {
  private record GroupPartition(String group, TopicPartition partition) {}

  private final History history;
  private final boolean hasRetention;
  private final Map<GroupPartition, Long> maxSentCommits = new HashMap<>();

  OrderChecker(History history, boolean hasRetention) {
    super("P2");
    this.history = history;
    this.hasRetention = hasRetention;
  }

  @Override
  public void onEvent(Event event) {
    switch (event) {
      case Event.RecordSeen seen -> {
        SimulatedMessage first = history.getLog(seen.partition()).get(seen.offset());
        require(seen.message().equals(first), seen, " contradicts ", first);
        require(
            seen.partition().equals(seen.message().getOrigin().partition()),
            seen,
            " is in the wrong partition");
      }
      case Event.Consumed consumed ->
          require(consumed.offset() == consumed.position(), consumed, " skips records");
      case Event.LatestOffsetListed listed ->
          require(listed.offset() >= listed.knownEndOffset(), listed, " goes backwards");
      case Event.CommitSent sent ->
          sent.offsets()
              .forEach(
                  (partition, offset) ->
                      maxSentCommits.merge(
                          new GroupPartition(sent.group(), partition), offset, Math::max));
      case Event.MemberReset(String group, Event.ConsumerReset reset) ->
          require(
              hasRetention
                  && reset.position()
                      < maxSentCommits.getOrDefault(
                          new GroupPartition(group, reset.partition()), -1L),
              reset,
              " is not explained by retention behind a later commit of ",
              group);
      default -> require(!(event instanceof Event.ConsumerReset), event);
    }
  }

  @Override
  public void checkHistory() {
    checkOrder(
        "the order of sending",
        history.getMessages().stream().filter(SimulatedMessage::isAcknowledged).toList(),
        SimulatedMessage::getOrigin);
    for (ObservedSubscription subscription : history.getSubscriptions()) {
      Set<SimulatedMessage> delivered = subscription.getDeliveryCounts().keySet();
      delivered.forEach(
          message ->
              require(
                  !message.getOffsets().isEmpty(),
                  subscription,
                  " received ",
                  message,
                  ", which is not in the log"));
      if (subscription.isShared()) {
        continue;
      }
      // Which copy of a duplicate was delivered is unknown. MQTT orders each QoS by itself.
      checkOrder(
          "the deliveries to " + subscription,
          delivered.stream().filter(message -> message.getOffsets().size() == 1).toList(),
          message ->
              List.of(message.getOrigin().partition(), subscription.getDeliveryQos(message)));
    }
  }

  /** Requires that messages with equal keys first appear in the log in the given order. */
  private void checkOrder(
      String description,
      List<SimulatedMessage> messages,
      Function<SimulatedMessage, Object> keyFunction) {
    Map<Object, SimulatedMessage> latest = new HashMap<>();
    for (SimulatedMessage message : messages) {
      SimulatedMessage previous = latest.put(keyFunction.apply(message), message);
      require(
          previous == null || previous.getOffsets().getFirst() < message.getOffsets().getFirst(),
          previous,
          " precedes ",
          message,
          " in ",
          description);
    }
  }
}

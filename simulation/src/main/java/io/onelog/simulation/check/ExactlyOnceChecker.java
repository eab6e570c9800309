package io.onelog.simulation.check;

import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.ObservedSubscription;
import io.onelog.simulation.history.SimulatedMessage;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * P3: QoS 2 and idempotent Produce yield one record and one delivery, and no delivery is skipped.
 */
final class ExactlyOnceChecker extends Checker {
  private final History history;

  ExactlyOnceChecker(History history) {
    super("P3");
    this.history = history;
  }

  @Override
  public void onEvent(Event event) {
    if (event instanceof Event.RecordSeen seen) {
      SimulatedMessage message = seen.message();
      require(
          message.getOrigin().qos() < 2 || message.getOffsets().size() <= 1,
          message,
          " is in the log twice");
    } else if (event
        instanceof
        Event.Delivered(ObservedSubscription subscription, SimulatedMessage message, int qos, _)) {
      int deliveryCount = subscription.getDeliveryCounts().getOrDefault(message, 0);
      require(qos < 2 || deliveryCount == 1, subscription, " received ", message, " twice");
    }
  }

  @Override
  public @Nullable String findObligation() {
    for (ObservedSubscription subscription : history.getSubscriptions()) {
      Map<TopicPartition, Long> deliveredOffsets = findLastDeliveredOffsets(subscription);
      for (SimulatedMessage message : history.getMessages()) {
        if (isSkipped(subscription, message, deliveredOffsets)) {
          // The count shows progress: a returned shared message waits behind the whole backlog.
          return "%s has received messageCount=%d, but not %s"
              .formatted(subscription, subscription.getDeliveryCounts().size(), message);
        }
      }
    }
    return null;
  }

  /** A session that has ended is owed only what precedes its last delivery in each shard. */
  private static boolean isSkipped(
      ObservedSubscription subscription,
      SimulatedMessage message,
      Map<TopicPartition, Long> deliveredOffsets) {
    return !message.getOffsets().isEmpty()
        && message.getSentNanos() > subscription.getConfirmedNanos()
        && subscription.matches(message)
        && subscription.getDeliveryQos(message) > 0
        && !subscription.getDeliveryCounts().containsKey(message)
        && (!subscription.isEnded()
            || message.getOffsets().getFirst()
                < deliveredOffsets.getOrDefault(message.getOrigin().partition(), 0L));
  }

  private static Map<TopicPartition, Long> findLastDeliveredOffsets(
      ObservedSubscription subscription) {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    for (SimulatedMessage message : subscription.getDeliveryCounts().keySet()) {
      if (!message.getOffsets().isEmpty()) {
        offsets.merge(message.getOrigin().partition(), message.getOffsets().getFirst(), Math::max);
      }
    }
    return offsets;
  }
}

package io.onelog.simulation.check;

import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.ObservedSubscription;
import io.onelog.simulation.history.SimulatedMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A new subscription gets the retained message of each topic, and it is no older than the last one
 * that was acknowledged before SUBSCRIBE.
 */
final class RetainedChecker extends Checker {
  private record Receipt(ObservedSubscription subscription, String key) {}

  private final History history;
  private final Set<Receipt> receipts = new HashSet<>();
  private final List<Event.RetainedDelivered> deliveries = new ArrayList<>();

  RetainedChecker(History history) {
    super("retained");
    this.history = history;
  }

  @Override
  public void onEvent(Event event) {
    if (event instanceof Event.RetainedDelivered delivered) {
      require(
          delivered.message().isRetained() && !delivered.subscription().isShared(),
          delivered,
          " is not due");
      receipts.add(new Receipt(delivered.subscription(), delivered.message().getOrigin().key()));
      deliveries.add(delivered);
    }
  }

  @Override
  public @Nullable String findObligation() {
    for (ObservedSubscription subscription : history.getSubscriptions()) {
      if (subscription.isEnded() || subscription.isShared() || !subscription.isConfirmed()) {
        continue;
      }
      for (SimulatedMessage message : findEarlierRetained(subscription)) {
        if (subscription.getDeliveryQos(message) > 0
            && !receipts.contains(new Receipt(subscription, message.getOrigin().key()))
            && !isReplacedByLiveDelivery(subscription, message)) {
          return subscription + " has not received the retained " + message + " or a later one";
        }
      }
    }
    return null;
  }

  @Override
  public void checkHistory() {
    for (Event.RetainedDelivered delivered : deliveries) {
      SimulatedMessage received = delivered.message();
      require(!received.getOffsets().isEmpty(), delivered, " is not in the log");
      for (SimulatedMessage earlier : findEarlierRetained(delivered.subscription())) {
        require(
            !earlier.getOrigin().key().equals(received.getOrigin().key())
                || earlier.getOffsets().getFirst() <= received.getOffsets().getLast(),
            delivered,
            " was replaced by ",
            earlier);
      }
    }
  }

  /**
   * A retained message that is replaced after SUBSCRIBE may be left out, as its successor arrives
   * live.
   */
  private static boolean isReplacedByLiveDelivery(
      ObservedSubscription subscription, SimulatedMessage message) {
    return subscription.getDeliveryCounts().keySet().stream()
        .anyMatch(
            live -> live.isRetained() && live.getOrigin().key().equals(message.getOrigin().key()));
  }

  private List<SimulatedMessage> findEarlierRetained(ObservedSubscription subscription) {
    return history.getMessages().stream()
        .filter(
            message ->
                message.isRetained()
                    && subscription.matches(message)
                    && message.getAcknowledgedNanos() < subscription.getRequestedNanos())
        .toList();
  }
}

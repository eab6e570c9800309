package io.onelog.simulation.check;

import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.ObservedSubscription;
import io.onelog.simulation.history.SimulatedMessage;

/** A subscription gets no message that was acknowledged before its SUBSCRIBE. */
final class SubscriptionStartChecker extends Checker {
  SubscriptionStartChecker() {
    super("subscription-start");
  }

  @Override
  public void onEvent(Event event) {

    if (event
            instanceof
            Event.Delivered(ObservedSubscription subscription, SimulatedMessage message, _, _)
        && message.getTransmissionCount() <= 1) {
      require(
          message.getAcknowledgedNanos() > subscription.getRequestedNanos(),
          subscription,
          " received ",
          message,
          ", which was acknowledged before SUBSCRIBE");
    }
  }
}

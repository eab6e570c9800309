package io.onelog.simulation.client.mqtt;

import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.history.TransactionEvent;

/** A device with a persistent session, whose commands are written in transactions. */
public final class TransactionSubscriber extends SessionEndpoint {
  public TransactionSubscriber(ClientContext context) {
    super(context, true, TransactionEvent.TOPIC + "/" + TransactionEvent.SUBSCRIBED_KEY);
  }

  public boolean hasSubscription() {
    return isSubscribed();
  }

  @Override
  void onMessage(Text message) {
    context.recordEvent(new TransactionEvent.CommandReceived(message.payload()));
  }
}

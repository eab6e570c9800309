package io.onelog.session.server.state;

import io.onelog.session.Subscription;
import io.onelog.session.protocol.ClientKeys;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The properties of a message that, with a session's subscriptions, decide how it is delivered. */
public record PublishOptions(int qos, boolean retain, long publisherId) {
  /** Returns the options of {@code message}. */
  public static PublishOptions of(MqttMessage message) {
    return new PublishOptions(message.qos(), message.retain(), message.properties().publisherId());
  }

  /**
   * Merges one session's {@code matches} into a single delivery, or returns null if none applies.
   */
  public @Nullable DeliveryOptions mergeSubscriptions(List<ActiveSubscription> matches) {
    return mergeSubscriptions(matches, ActiveSubscription::getOptions);
  }

  /** Merges {@code matches} with the options that {@code optionsLookup} gives for each. */
  public @Nullable DeliveryOptions mergeSubscriptions(
      List<ActiveSubscription> matches, Function<ActiveSubscription, Subscription> optionsLookup) {
    int deliveryQos = -1;
    boolean keepsRetain = false;
    List<Integer> identifiers = List.of();
    for (ActiveSubscription match : matches) {
      Subscription options = optionsLookup.apply(match);
      if (options.noLocal() && isPublishedBy(match.getSession())) {
        continue;
      }
      deliveryQos = Math.max(deliveryQos, Math.min(options.qos(), qos));
      keepsRetain |= options.retainAsPublished() && retain;
      if (options.identifier() != 0) {
        identifiers = identifiers.isEmpty() ? new ArrayList<>() : identifiers;
        identifiers.add(options.identifier());
      }
    }
    if (identifiers.size() > 1) {
      identifiers.sort(null);
    }
    return deliveryQos < 0
        ? null
        : new DeliveryOptions(deliveryQos, keepsRetain, List.copyOf(identifiers));
  }

  /**
   * A message from a retained table names its publisher by client key, and any other by session.
   */
  private boolean isPublishedBy(Session session) {
    return publisherId == session.getSessionId()
        || (retain
            && publisherId != MessageProperties.NO_PUBLISHER
            && publisherId == ClientKeys.computeClientKey(session.getClientId()));
  }
}

package io.onelog.session.server.state;

import java.util.List;
import java.util.stream.IntStream;

/**
 * How a message is delivered to one session. It is fixed when the message is routed, so a later
 * change of subscriptions cannot alter an exchange that has started.
 */
public record DeliveryOptions(int qos, boolean retain, List<Integer> subscriptionIds) {
  /** Those without identifiers, by QoS and then by RETAIN flag. */
  private static final DeliveryOptions[] COMMON =
      IntStream.range(0, 6)
          .mapToObj(index -> new DeliveryOptions(index / 2, index % 2 == 1, List.of()))
          .toArray(DeliveryOptions[]::new);

  /** Returns the shared options without subscription identifiers. */
  static DeliveryOptions of(int qos, boolean retain) {
    return COMMON[2 * qos + (retain ? 1 : 0)];
  }

  /** Returns equal options, which all inbox entries share if they have no identifiers. */
  DeliveryOptions intern() {
    return subscriptionIds.isEmpty() ? of(qos, retain) : this;
  }
}

package io.onelog.session.server.state;

import java.util.List;

/**
 * How a message is delivered to one session. It is fixed when the message is routed, so a later
 * change of subscriptions cannot alter an exchange that has started.
 */
public record DeliveryOptions(int qos, boolean retain, List<Integer> subscriptionIds) {}

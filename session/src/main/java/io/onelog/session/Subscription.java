package io.onelog.session;

/**
 * A topic filter with its options.
 *
 * @param qos the maximum QoS of deliveries
 * @param noLocal whether the session's own publishes are withheld
 * @param retainAsPublished whether deliveries keep the RETAIN flag of the publish
 * @param retainHandling the MQTT 5 Retain Handling option, 0 to 2
 * @param identifier the MQTT 5 Subscription Identifier, or 0 if there is none
 */
public record Subscription(
    String filter,
    int qos,
    boolean noLocal,
    boolean retainAsPublished,
    int retainHandling,
    int identifier) {
  /** Returns a subscription with the options that MQTT 3.1.1 implies. */
  public static Subscription of(String filter, int qos) {
    return new Subscription(filter, qos, false, false, 0, 0);
  }
}

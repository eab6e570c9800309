package io.onelog.simulation.history;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One topic filter of one MQTT session, or of all members of a shared subscription, with what the
 * application received through it.
 */
public final class ObservedSubscription {
  private final String device;
  private final Filter filter;
  private final long requestedNanos;
  private final Map<SimulatedMessage, Integer> deliveryCounts = new LinkedHashMap<>();
  private long confirmedNanos = SimulatedMessage.NEVER;
  private boolean ended;

  /** The records of {@code topic} with {@code key}, or with any key if that is {@code "+"}. */
  public record Filter(String topic, String key, int qos, boolean isShared) {
    public static final String ANY_KEY = "+";

    public Filter(String topic, String key, int qos) {
      this(topic, key, qos, false);
    }
  }

  ObservedSubscription(String device, Filter filter, long requestedNanos) {
    this.device = device;
    this.filter = filter;
    this.requestedNanos = requestedNanos;
  }

  public String getDevice() {
    return device;
  }

  public boolean isShared() {
    return filter.isShared();
  }

  public boolean matches(SimulatedMessage message) {
    SimulatedMessage.Origin origin = message.getOrigin();
    return origin.partition().topic().equals(filter.topic())
        && (filter.key().equals(Filter.ANY_KEY) || filter.key().equals(origin.key()));
  }

  public int getDeliveryQos(SimulatedMessage message) {
    return Math.min(filter.qos(), message.getOrigin().qos());
  }

  /** Returns when SUBSCRIBE was first sent. */
  public long getRequestedNanos() {
    return requestedNanos;
  }

  /** Returns when SUBACK first arrived, or {@link SimulatedMessage#NEVER}. */
  public long getConfirmedNanos() {
    return confirmedNanos;
  }

  public boolean isConfirmed() {
    return confirmedNanos != SimulatedMessage.NEVER;
  }

  public void markConfirmed(long nowNanos) {
    confirmedNanos = Math.min(confirmedNanos, nowNanos);
  }

  /** Returns whether the session is over, so that nothing more is due. */
  public boolean isEnded() {
    return ended;
  }

  public void markEnded() {
    ended = true;
  }

  /** Returns how often each message was delivered, in the order of first delivery. */
  public Map<SimulatedMessage, Integer> getDeliveryCounts() {
    return deliveryCounts;
  }

  @Override
  public String toString() {
    return device + " on " + filter;
  }
}

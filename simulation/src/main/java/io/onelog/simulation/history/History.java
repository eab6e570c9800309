package io.onelog.simulation.history;

import io.onelog.testkit.Simulator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The messages, subscriptions and committed records of one run. It passes events to listeners. */
public final class History {
  private static final Logger LOG = LoggerFactory.getLogger(History.class);

  private final Simulator simulator;
  private final List<SimulatedMessage> messages = new ArrayList<>();
  private final List<ObservedSubscription> subscriptions = new ArrayList<>();
  private final Map<TopicPartition, NavigableMap<Long, SimulatedMessage>> logs =
      new LinkedHashMap<>();
  private final List<Consumer<Event>> listeners = new ArrayList<>();

  private long digest;

  public History(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Calls {@code listener} with each event, after the event has been applied to this history. */
  public void addListener(Consumer<Event> listener) {
    listeners.add(listener);
  }

  public long getNowNanos() {
    return simulator.getNowNanos();
  }

  public SimulatedMessage createMessage(SimulatedMessage.Origin origin, int payloadBytes) {
    messages.add(new SimulatedMessage(messages.size(), origin, payloadBytes));
    return messages.getLast();
  }

  /**
   * Returns a subscription whose first SUBSCRIBE is about to be sent. There is one shared
   * subscription, which all its members get.
   */
  public ObservedSubscription createSubscription(
      String device, ObservedSubscription.Filter filter) {
    for (ObservedSubscription existing : subscriptions) {
      if (filter.isShared() && existing.isShared()) {
        return existing;
      }
    }
    subscriptions.add(new ObservedSubscription(device, filter, getNowNanos()));
    return subscriptions.getLast();
  }

  /** Returns the message with exactly this payload. Any other payload is a violation. */
  public SimulatedMessage findMessage(String reader, ByteBuffer payload) {
    int id = SimulatedMessage.readId(payload);
    if (id < 0
        || id >= messages.size()
        || !payload.equals(ByteBuffer.wrap(messages.get(id).createPayload()))) {
      throw new Violation(
          "P2",
          reader
              + " read a payload that nobody sent: id="
              + id
              + ", length="
              + payload.remaining());
    }
    return messages.get(id);
  }

  public void recordEvent(Event event) {
    LOG.debug("{}", event);
    digest = 31 * digest + getNowNanos() + event.getClass().getName().hashCode();
    switch (event) {
      case Event.Sent(SimulatedMessage message) -> message.addTransmission(getNowNanos());
      case Event.Acknowledged(SimulatedMessage message) -> message.markAcknowledged(getNowNanos());
      case Event.RecordSeen seen -> {
        if (getLog(seen.partition()).putIfAbsent(seen.offset(), seen.message()) == null) {
          seen.message().addOffset(seen.offset());
        }
      }
      case Event.Delivered delivered ->
          delivered.subscription().getDeliveryCounts().merge(delivered.message(), 1, Integer::sum);
      default -> {}
    }
    listeners.forEach(listener -> listener.accept(event));
  }

  /** Returns all messages, in the order of their creation. */
  public List<SimulatedMessage> getMessages() {
    return messages;
  }

  public List<ObservedSubscription> getSubscriptions() {
    return subscriptions;
  }

  /** Returns the first message that was seen at each offset. */
  public NavigableMap<Long, SimulatedMessage> getLog(TopicPartition partition) {
    return logs.computeIfAbsent(partition, _ -> new TreeMap<>());
  }

  /** Returns the offset after the last record that was seen. */
  public long getEndOffset(TopicPartition partition) {
    NavigableMap<Long, SimulatedMessage> log = getLog(partition);
    return log.isEmpty() ? 0 : log.lastKey() + 1;
  }

  /** Returns a hash of the kind and time of every event so far. */
  public long getDigest() {
    return digest;
  }
}

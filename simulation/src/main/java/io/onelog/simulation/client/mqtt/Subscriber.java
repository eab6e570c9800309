package io.onelog.simulation.client.mqtt;

import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.ObservedSubscription;
import io.onelog.simulation.history.SimulatedMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The receiver's half of a device's session. A QoS 2 message is handed over when PUBLISH arrives.
 */
final class Subscriber {
  private static final int STATUS_PACKET_ID = Publisher.FIRST_SUBSCRIBE_ID + 9;
  private static final String STATUS_FILTER = Packets.STATUS_PREFIX + "#";

  private record Receipt(SimulatedMessage message, long receivedNanos) {}

  private final ClientContext context;
  private final DeviceProfile profile;

  /** By the index of the filter in the profile. */
  private final List<ObservedSubscription> subscriptions = new ArrayList<>();

  private final BitSet confirmedIndexes = new BitSet();

  /** The QoS 2 messages that await PUBREL, by packet id. */
  private final Map<Integer, Receipt> unreleased = new TreeMap<>();

  /** When each unanswered SUBSCRIBE or UNSUBSCRIBE was sent, by packet id. */
  private final Map<Integer, Long> unansweredCalls = new TreeMap<>();

  Subscriber(ClientContext context, DeviceProfile profile) {
    this.context = context;
    this.profile = profile;
  }

  /** Sends every unconfirmed SUBSCRIBE, and sometimes repeats a confirmed one. */
  void subscribe(DeviceConnection connection) {
    for (int index = 0; index < profile.filters().size(); index++) {
      ObservedSubscription.Filter filter = profile.filters().get(index);
      if (index == subscriptions.size()) {
        subscriptions.add(context.history().createSubscription(context.name(), filter));
      }
      int packetId = Publisher.FIRST_SUBSCRIBE_ID + index;
      boolean isDue = !confirmedIndexes.get(index) || Draws.drawChance(context.getRandom(), 30);
      if (isDue && startCall(packetId)) {
        connection.sendPacket(
            Packets.encodeSubscribe(
                profile.isVersion5(), Packets.formatFilter(filter), filter.qos(), packetId));
      }
    }
  }

  /**
   * Subscribes to the wills or unsubscribes from them, which must not disturb the other filters.
   */
  void toggleStatusSubscription(DeviceConnection connection) {
    if (startCall(STATUS_PACKET_ID)) {
      connection.sendPacket(
          context.getRandom().nextBoolean()
              ? Packets.encodeSubscribe(profile.isVersion5(), STATUS_FILTER, 1, STATUS_PACKET_ID)
              : Packets.encodeUnsubscribe(profile.isVersion5(), STATUS_FILTER, STATUS_PACKET_ID));
    }
  }

  void onDisconnected() {
    unansweredCalls.clear();
    if (!profile.isPersistent()) {
      subscriptions.forEach(ObservedSubscription::markEnded);
      subscriptions.clear();
      confirmedIndexes.clear();
      unreleased.clear();
    }
  }

  /** Handles SUBACK or UNSUBACK. */
  void onSubscribeAcknowledgment(ByteBuffer body) {
    int packetId = Packets.readUnsignedShort(body);
    if (packetId == STATUS_PACKET_ID && unansweredCalls.remove(packetId) != null) {
      return;
    }
    int index = packetId - Publisher.FIRST_SUBSCRIBE_ID;
    int grantedQos = body.get(body.limit() - 1);
    if (unansweredCalls.remove(packetId) == null
        || grantedQos != profile.filters().get(index).qos()) {
      context.reportInvalidResponse(
          "unexpected SUBACK with packetId=" + packetId + ", code=" + grantedQos);
    }
    confirmedIndexes.set(index);
    subscriptions.get(index).markConfirmed(context.getNowNanos());
  }

  void onPublish(DeviceConnection connection, int flags, ByteBuffer body) {
    int qos = (flags >> 1) & 0b11;
    String topic = Packets.readString(body);
    int packetId = qos == 0 ? 0 : Packets.readUnsignedShort(body);
    if (topic.startsWith(Packets.STATUS_PREFIX)) {
      connection.sendPacket(Packets.encodeAcknowledgment(Packets.PUBACK, packetId));
      return;
    }
    int propertiesLength = profile.isVersion5() ? Packets.readVariableInteger(body) : 0;
    SimulatedMessage message =
        context
            .history()
            .findMessage(context.name(), body.position(body.position() + propertiesLength));
    Receipt previous =
        qos == 2 ? unreleased.put(packetId, new Receipt(message, context.getNowNanos())) : null;
    if (previous == null) {
      deliverMessage(connection, topic, message, qos, (flags & Packets.RETAIN_FLAG) != 0);
    } else if (previous.message().equals(message)) {
      context.coverage().increment("mqtt.qos2_delivery_deduplicated");
    } else {
      context.reportInvalidResponse(
          "packetId=" + packetId + " of unreleased " + previous + " was reused for " + message);
    }
    if (profile.isVersion5() && unreleased.size() > profile.receiveMaximum()) {
      context.reportInvalidResponse(
          "unreleased ids "
              + unreleased.keySet()
              + " exceed receiveMaximum="
              + profile.receiveMaximum());
    }
    if (qos > 0) {
      connection.sendPacket(
          Packets.encodeAcknowledgment(qos == 1 ? Packets.PUBACK : Packets.PUBREC, packetId));
    }
  }

  void onRelease(DeviceConnection connection, int packetId) {
    if (unreleased.remove(packetId) == null) {
      context.coverage().increment("mqtt.pubrel_received_again");
    }
    connection.sendPacket(Packets.encodeAcknowledgment(Packets.PUBCOMP, packetId));
  }

  @Nullable String findPendingWork(long sinceNanos) {
    if (unansweredCalls.values().stream().anyMatch(sentNanos -> sentNanos < sinceNanos)) {
      return "awaits SUBACK";
    }
    for (Receipt receipt : unreleased.values()) {
      if (receipt.receivedNanos() < sinceNanos) {
        return "awaits PUBREL for " + receipt.message();
      }
    }
    return null;
  }

  private boolean startCall(int packetId) {
    return unansweredCalls.putIfAbsent(packetId, context.getNowNanos()) == null;
  }

  private void deliverMessage(
      DeviceConnection connection,
      String topic,
      SimulatedMessage message,
      int qos,
      boolean isRetained) {
    SimulatedMessage.Origin origin = message.getOrigin();
    for (ObservedSubscription subscription : subscriptions) {
      if (subscription.matches(message)
          && subscription.getDeliveryQos(message) == qos
          && topic.equals(Packets.formatTopic(origin.partition().topic(), origin.key()))) {
        context.recordEvent(
            isRetained
                ? new Event.RetainedDelivered(subscription, message)
                : new Event.Delivered(subscription, message, qos, connection.getId()));
        return;
      }
    }
    context.reportInvalidResponse(
        "no subscription explains " + message + " with qos=" + qos + " on topic=" + topic);
  }
}

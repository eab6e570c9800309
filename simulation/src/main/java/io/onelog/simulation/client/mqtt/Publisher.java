package io.onelog.simulation.client.mqtt;

import static java.util.Objects.requireNonNull;

import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.SimulatedMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The sender's half of a device's session. */
final class Publisher {
  /** Packet ids from here up are those of SUBSCRIBE. */
  static final int FIRST_SUBSCRIBE_ID = 30_000;

  private static final int MAX_PACKET_ID = 65_535;

  private final ClientContext context;
  private final DeviceProfile profile;
  private final Deque<SimulatedMessage> unsent = new ArrayDeque<>();

  /** The unfinished exchanges by packet id, in the order of first transmission. */
  private final Map<Integer, SimulatedMessage> exchanges = new LinkedHashMap<>();

  /** The ids of exchanges that have yet to be resumed on the current connection. */
  private final Deque<Integer> unresumedIds = new ArrayDeque<>();

  private @Nullable DeviceConnection connection;
  private int windowSize;

  /** As Paho Python can, this connection sends a new message before its resends, which lack DUP. */
  private boolean overtakesResends;

  private int lastPacketId = MAX_PACKET_ID - 10;

  Publisher(ClientContext context, DeviceProfile profile) {
    this.context = context;
    this.profile = profile;
  }

  int getBacklogSize() {
    return unsent.size();
  }

  void publish(SimulatedMessage message) {
    unsent.add(message);
    sendPackets();
  }

  void onConnected(DeviceConnection established, int serverReceiveMaximum) {
    connection = established;
    windowSize = Math.min(profile.maxInFlight(), serverReceiveMaximum);
    unresumedIds.addAll(exchanges.keySet());
    overtakesResends = Draws.drawChance(context.getRandom(), 30);
    // Overtaking a message that is already stored keeps the order of the log.
    if (overtakesResends
        && !unsent.isEmpty()
        && !exchanges.isEmpty()
        && exchanges.size() < serverReceiveMaximum
        && exchanges.values().stream()
            .allMatch(
                message -> message.getOrigin().qos() == 2 && !message.getOffsets().isEmpty())) {
      context.coverage().increment("mqtt.qos2_resend_overtaken");
      sendNewMessage(established);
    }
    sendPackets();
  }

  void onDisconnected() {
    connection = null;
    unresumedIds.clear();
    if (!profile.isPersistent()) {
      exchanges.clear();
    }
  }

  /** Handles PUBACK, PUBREC or PUBCOMP. */
  void onAcknowledgment(DeviceConnection source, int type, int packetId) {
    SimulatedMessage message = exchanges.get(packetId);
    if (message == null || unresumedIds.contains(packetId) || type != getExpectedType(message)) {
      context.reportInvalidResponse(
          "unexpected packet type=" + type + " for packetId=" + packetId + " and " + message);
      return;
    }
    if (type != Packets.PUBCOMP) {
      context.recordEvent(new Event.Acknowledged(message));
    }
    if (type == Packets.PUBREC) {
      source.sendPacket(Packets.encodeAcknowledgment(Packets.PUBREL, packetId));
    } else {
      exchanges.remove(packetId);
      sendPackets();
    }
  }

  @Nullable String findPendingWork(long sinceNanos) {
    for (SimulatedMessage message : exchanges.values()) {
      if (message.getSentNanos() < sinceNanos) {
        return "awaits packet type=" + getExpectedType(message) + " for " + message;
      }
    }
    return null;
  }

  private static int getExpectedType(SimulatedMessage message) {
    if (message.getOrigin().qos() == 1) {
      return Packets.PUBACK;
    }
    return message.isAcknowledged() ? Packets.PUBCOMP : Packets.PUBREC;
  }

  private void sendPackets() {
    while (connection != null && exchanges.size() - unresumedIds.size() < windowSize) {
      if (!unresumedIds.isEmpty()) {
        int packetId = unresumedIds.remove();
        resumeExchange(connection, requireNonNull(exchanges.get(packetId)), packetId);
      } else if (!unsent.isEmpty()) {
        sendNewMessage(connection);
      } else {
        return;
      }
    }
  }

  private void sendNewMessage(DeviceConnection target) {
    SimulatedMessage message = unsent.remove();
    sendPublish(target, message, message.getOrigin().qos() == 0 ? 0 : startExchange(message));
  }

  private void resumeExchange(DeviceConnection target, SimulatedMessage message, int packetId) {
    if (message.isAcknowledged()) {
      context.coverage().increment("mqtt.pubrel_resent");
      target.sendPacket(Packets.encodeAcknowledgment(Packets.PUBREL, packetId));
    } else {
      String outcome = message.getOffsets().isEmpty() ? "" : "_after_commit";
      context
          .coverage()
          .increment("mqtt.qos" + message.getOrigin().qos() + "_publish_resent" + outcome);
      sendPublish(target, message, packetId);
    }
  }

  private int startExchange(SimulatedMessage message) {
    int packetId = profile.reusesPacketIds() ? 0 : lastPacketId;
    do {
      packetId = packetId % MAX_PACKET_ID + 1;
    } while (exchanges.containsKey(packetId) || packetId / 10 == FIRST_SUBSCRIBE_ID / 10);
    lastPacketId = packetId;
    exchanges.put(packetId, message);
    return packetId;
  }

  private void sendPublish(DeviceConnection target, SimulatedMessage message, int packetId) {
    target.sendPacket(
        Packets.encodePublish(profile.isVersion5(), message, packetId, overtakesResends));
    context.recordEvent(new Event.Sent(message));
  }
}

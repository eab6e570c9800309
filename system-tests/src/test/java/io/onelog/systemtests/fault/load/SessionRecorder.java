package io.onelog.systemtests.fault.load;

import io.onelog.systemtests.fault.history.Event.Acknowledged;
import io.onelog.systemtests.fault.history.Event.Connected;
import io.onelog.systemtests.fault.history.Event.Delivered;
import io.onelog.systemtests.fault.history.Event.Disconnected;
import io.onelog.systemtests.fault.history.Event.Packet;
import io.onelog.systemtests.fault.history.Event.Refused;
import io.onelog.systemtests.fault.history.Event.Sent;
import io.onelog.systemtests.fault.history.History;
import io.onelog.systemtests.fault.history.MessageId;
import io.onelog.systemtests.fault.history.MessageId.Series;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Turns the packets of one device's connections into events. It keeps the packet id state that the
 * specification requires of a client, so a defect in a client library is not attributed to the
 * broker.
 */
final class SessionRecorder {
  private static final int FIRST_ERROR_CODE = 0x80;

  /** Server unavailable (3.1.1 and 5), busy, shutting down, keep-alive timeout. */
  private static final Set<Integer> RETRIABLE_CODES = Set.of(0x03, 0x88, 0x89, 0x8B, 0x8D);

  private final String stream;
  private final String device;
  private final boolean isMqtt5;
  private final History history;

  /** The device's publishes until their PUBACK or PUBREL. */
  private final Map<Integer, MessageId> outbound = new HashMap<>();

  /** The packet ids of QoS 2 deliveries until their PUBREL. */
  private final Set<Integer> inboundPacketIds = new HashSet<>();

  private volatile int outboundCount;
  private volatile boolean isEstablished;

  /** The device publishes to {@code stream}, whose name is part of each payload. */
  SessionRecorder(String stream, String device, boolean isMqtt5, History history) {
    this.stream = stream;
    this.device = device;
    this.isMqtt5 = isMqtt5;
    this.history = history;
  }

  /** Returns whether the device is connected and has fewer than {@code window} open publishes. */
  boolean canPublish(int window) {
    return isEstablished && outboundCount < window;
  }

  void recordDevicePacket(MqttPacket packet) throws IOException {
    history.record(new Packet(device, true, packet.getType().name(), packet.getPacketId()));
    if (packet.getType() == MqttPacket.Type.PUBLISH) {
      MessageId message = packet.decodeMessage(new Series(stream, device), isMqtt5);
      boolean isOpen = message.equals(outbound.put(packet.getPacketId(), message));
      history.record(new Sent(message, isOpen && packet.getQos() == 2));
    } else if (packet.getType() == MqttPacket.Type.PUBREL) {
      outbound.remove(packet.getPacketId());
    }
    outboundCount = outbound.size();
  }

  void recordBrokerPacket(MqttPacket packet, int nodeId) throws IOException {
    int packetId = packet.getPacketId();
    history.record(new Packet(device, false, packet.getType().name(), packetId));
    switch (packet.getType()) {
      case CONNACK -> {
        if (packet.getBodyByte(1) == 0) {
          isEstablished = true;
          history.record(new Connected(device, nodeId, packet.getBodyByte(0) == 1));
        } else {
          recordRefusal(packet, packet.getBodyByte(1));
        }
      }
      case PUBLISH -> {
        if (packet.getQos() < 2 || inboundPacketIds.add(packetId)) {
          history.record(
              new Delivered(
                  device,
                  packet.decodeMessage(Series.parseTopic(packet.getTopic()), isMqtt5),
                  packet.getQos()));
        }
      }
      case PUBACK -> recordAcknowledgment(packet, outbound.remove(packetId));
      case PUBREC -> recordAcknowledgment(packet, outbound.get(packetId));
      case PUBREL -> inboundPacketIds.remove(packetId);
      case DISCONNECT -> recordRefusal(packet, packet.getBodyByte(0));
      default -> {}
    }
    outboundCount = outbound.size();
  }

  void recordClose(int nodeId, boolean isInjected, String cause) {
    if (isEstablished) {
      isEstablished = false;
      history.record(new Disconnected(device, nodeId, isInjected, cause));
    }
  }

  private void recordAcknowledgment(MqttPacket packet, MessageId message) {
    int reasonCode = packet.getBodyByte(2);
    if (reasonCode >= FIRST_ERROR_CODE) {
      history.record(
          new Refused(
              device, false, "%s 0x%02X for %s".formatted(packet.getType(), reasonCode, message)));
    } else if (message != null) {
      history.record(new Acknowledged(message));
    }
  }

  private void recordRefusal(MqttPacket packet, int reasonCode) {
    history.record(
        new Refused(
            device,
            RETRIABLE_CODES.contains(reasonCode),
            "%s 0x%02X".formatted(packet.getType(), reasonCode)));
  }
}

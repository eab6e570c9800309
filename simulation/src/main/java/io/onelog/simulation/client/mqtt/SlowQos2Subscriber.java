package io.onelog.simulation.client.mqtt;

import io.onelog.core.codec.WireWriter;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.history.Event;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An MQTT 5 device with a Receive Maximum of 1, which sends itself expiring QoS 2 messages and
 * delays each PUBREC by more than their lifetime. Its inbox therefore has unsent, expired entries
 * at most faults.
 */
public final class SlowQos2Subscriber implements Client {
  private static final Duration LIFETIME = Duration.ofSeconds(2);
  private static final Duration PUBREC_DELAY = Duration.ofSeconds(12);
  private static final Duration PUBLISH_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofMillis(400);
  private static final String TOPIC = "expiry/slow";
  private static final int MESSAGE_EXPIRY_PROPERTY = 0x02;
  private static final int KEEP_ALIVE_SECONDS = 10;
  private static final int MESSAGES_PER_BURST = 5;
  private static final int QOS_2_FLAG = 0b100;
  private static final int PUBLISH_ID = 1;
  private static final int SUBSCRIBE_ID = 2;
  private static final long WINDOW_FULL = Long.MAX_VALUE;

  private final ClientContext context;

  /** By message number, an upper bound on its expiry. */
  private final Map<Integer, Long> deadlinesNanos = new HashMap<>();

  private final Set<Integer> heldPacketIds = new HashSet<>();
  private @Nullable DeviceConnection connection;
  private boolean isSubscribed;

  /** The PUBLISH or PUBREL of the message {@link #publishedCount}, until its answer. */
  private @Nullable ByteBuffer unansweredPacket;

  private int remainingPublishCount;
  private int publishedCount;
  private int lastReceivedNumber;
  private int lastReceivedPacketId;
  private long pubRecDueNanos;

  /** When the first PUBCOMP of the message {@link #lastReceivedNumber} was sent. */
  private long windowFreeNanos;

  public SlowQos2Subscriber(ClientContext context) {
    this.context = context;
    reconnect();
    context.process().schedulePeriodic(PUBLISH_INTERVAL, this::publishMessage);
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    remainingPublishCount = MESSAGES_PER_BURST;
  }

  @Override
  public void injectFault() {
    if (connection != null) {
      reconnect();
    }
  }

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return isSubscribed ? null : "awaits CONNACK or SUBACK";
  }

  private void reconnect() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    isSubscribed = false;
    context.scheduleWithin(
        MAX_RECONNECT_DELAY,
        () ->
            DeviceConnection.connect(
                context,
                this::onPacket,
                _ -> reconnect(),
                RESPONSE_TIMEOUT,
                this::sendConnect,
                this::reconnect));
  }

  private void sendConnect(DeviceConnection opened) {
    connection = opened;
    WireWriter properties =
        new WireWriter()
            .writeByte(Packets.SESSION_EXPIRY_PROPERTY)
            .writeInt(DeviceProfile.ONE_DAY_SECONDS)
            .writeByte(Packets.RECEIVE_MAXIMUM_PROPERTY)
            .writeShort(1);
    WireWriter body =
        Packets.writeString(new WireWriter(), "MQTT")
            .writeByte(5)
            .writeByte(0)
            .writeShort(KEEP_ALIVE_SECONDS)
            .writeBytes(properties.getView());
    opened.sendPacket(
        Packets.encodePacket(Packets.CONNECT, 0, Packets.writeString(body, context.name())));
  }

  private void publishMessage() {
    if (connection == null
        || !isSubscribed
        || unansweredPacket != null
        || remainingPublishCount == 0) {
      return;
    }
    remainingPublishCount--;
    WireWriter properties =
        new WireWriter().writeByte(MESSAGE_EXPIRY_PROPERTY).writeInt((int) LIFETIME.toSeconds());
    WireWriter body =
        Packets.writeString(new WireWriter(), TOPIC)
            .writeShort(PUBLISH_ID)
            .writeBytes(properties.getView())
            .writeInt(++publishedCount);
    sendUntilAnswered(connection, Packets.encodePacket(Packets.PUBLISH, QOS_2_FLAG, body));
  }

  private void sendUntilAnswered(DeviceConnection target, ByteBuffer packet) {
    unansweredPacket = packet;
    target.sendPacket(packet.duplicate());
  }

  private void onPacket(DeviceConnection source, int type, int flags, ByteBuffer body) {
    switch (type) {
      case Packets.CONNACK -> {
        if (body.get(1) == 0) {
          source.sendPacket(Packets.encodeSubscribe(true, TOPIC, 2, SUBSCRIBE_ID));
        } else {
          reconnect();
        }
      }
      case Packets.SUBACK -> {
        isSubscribed = true;
        if (unansweredPacket != null) {
          sendUntilAnswered(source, unansweredPacket);
        }
      }
      case Packets.PUBREC -> {
        deadlinesNanos.put(publishedCount, context.getNowNanos() + LIFETIME.toNanos());
        sendUntilAnswered(source, Packets.encodeAcknowledgment(Packets.PUBREL, PUBLISH_ID));
      }
      case Packets.PUBCOMP -> unansweredPacket = null;
      case Packets.PUBLISH -> onDelivery(source, body);
      case Packets.PUBREL -> onRelease(source, Packets.readUnsignedShort(body));
      default -> {}
    }
  }

  private void onDelivery(DeviceConnection source, ByteBuffer body) {
    Packets.readString(body);
    int packetId = Packets.readUnsignedShort(body);
    // The expiry interval is the only property, and the number is the payload.
    int remainingSeconds = body.getInt(body.limit() - 2 * Integer.BYTES);
    int number = body.getInt(body.limit() - Integer.BYTES);
    if (heldPacketIds.add(packetId)) {
      if (number <= lastReceivedNumber) {
        context.reportInvalidResponse(
            "message number=" + number + " follows number=" + lastReceivedNumber);
      }
      Long deadlineNanos = deadlinesNanos.get(number);
      if (remainingSeconds == 0 && deadlineNanos != null) {
        context.recordEvent(
            new Event.ExpiredMessageDelivered(number, deadlineNanos, windowFreeNanos));
      }
      lastReceivedNumber = number;
      lastReceivedPacketId = packetId;
      windowFreeNanos = WINDOW_FULL;
      pubRecDueNanos = context.getNowNanos() + PUBREC_DELAY.toNanos();
    }
    context
        .process()
        .schedule(
            Duration.ofNanos(Math.max(0, pubRecDueNanos - context.getNowNanos())),
            () -> {
              if (source.equals(connection)) {
                source.sendPacket(Packets.encodeAcknowledgment(Packets.PUBREC, packetId));
              }
            });
  }

  private void onRelease(DeviceConnection source, int packetId) {
    if (!heldPacketIds.remove(packetId)) {
      context.coverage().increment("mqtt.pubrel_without_publish");
    } else if (packetId == lastReceivedPacketId) {
      windowFreeNanos = context.getNowNanos();
    }
    source.sendPacket(Packets.encodeAcknowledgment(Packets.PUBCOMP, packetId));
  }
}

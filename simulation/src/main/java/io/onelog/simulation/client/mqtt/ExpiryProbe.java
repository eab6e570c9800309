package io.onelog.simulation.client.mqtt;

import io.onelog.core.codec.WireWriter;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.client.kafka.SkewedProducer;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.Event;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An MQTT 5 device with a short session expiry, which sends itself one message with a short expiry
 * per connection and leaves without acknowledging it. Half of the messages come from a {@link
 * SkewedProducer}. It records every expiry and delivery that it observes.
 */
public final class ExpiryProbe implements Client {
  private static final Duration LIFETIME = Duration.ofSeconds(12);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);
  private static final String TOPIC = "expiry/probe";
  private static final int MESSAGE_EXPIRY_PROPERTY = 0x02;
  private static final int KEEP_ALIVE_SECONDS = 10;
  private static final int PACKET_ID = 1;
  private static final int QOS_1_FLAG = 0b10;
  private static final long NO_SESSION = -1;

  private final ClientContext context;

  private final SkewedProducer producer;

  /**
   * The acknowledgment times of the messages in the inbox, by send time, which is also the payload.
   */
  private final NavigableMap<Long, Long> pendingMessages = new TreeMap<>();

  private @Nullable DeviceConnection connection;
  private boolean isBusy;
  private boolean isProducing;
  private long connectNanos;
  private long publishNanos;
  private long lastAcceptedConnectNanos = NO_SESSION;

  public ExpiryProbe(ClientContext context) {
    this.context = context;
    producer = new SkewedProducer(context);
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    if (!isBusy && !isProducing && Draws.drawChance(context.getRandom(), 50)) {
      isBusy = true;
      DeviceConnection.connect(
          context,
          this::onPacket,
          _ -> closeConnection(),
          RESPONSE_TIMEOUT,
          this::sendConnect,
          this::closeConnection);
    }
  }

  @Override
  public void injectFault() {
    if (connection != null) {
      closeConnection();
    }
  }

  /** An interrupted exchange is not repeated, so nothing is ever pending. */
  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return null;
  }

  private void sendConnect(DeviceConnection opened) {
    connection = opened;
    connectNanos = context.getNowNanos();
    WireWriter body =
        Packets.writeString(new WireWriter(), "MQTT")
            .writeByte(5)
            .writeByte(0)
            .writeShort(KEEP_ALIVE_SECONDS)
            .writeBytes(encodeLifetime(Packets.SESSION_EXPIRY_PROPERTY));
    opened.sendPacket(
        Packets.encodePacket(Packets.CONNECT, 0, Packets.writeString(body, context.name())));
  }

  private void onPacket(DeviceConnection source, int type, int flags, ByteBuffer body) {
    switch (type) {
      case Packets.CONNACK -> onConnAck(source, body.get() != 0, body.get());
      case Packets.SUBACK -> {
        if (context.getRandom().nextBoolean()) {
          sendMessage(source);
        } else {
          produceMessage();
        }
      }
      case Packets.PUBLISH -> onDelivery(source, body);
      case Packets.PUBACK -> {
        if (body.remaining() == Short.BYTES || body.get(Short.BYTES) >= 0) {
          pendingMessages.put(publishNanos, context.getNowNanos());
        }
        closeConnection();
      }
      default -> {}
    }
  }

  private void onConnAck(DeviceConnection source, boolean isSessionPresent, int reasonCode) {
    if (reasonCode != 0) {
      closeConnection();
      return;
    }
    if (!isSessionPresent && lastAcceptedConnectNanos != NO_SESSION) {
      context.recordEvent(new Event.Expired("a session", lastAcceptedConnectNanos, LIFETIME));
      pendingMessages.clear();
    }
    lastAcceptedConnectNanos = connectNanos;
    source.sendPacket(Packets.encodeSubscribe(true, TOPIC, 1, PACKET_ID));
  }

  private void sendMessage(DeviceConnection source) {
    publishNanos = context.getNowNanos();
    WireWriter body =
        Packets.writeString(new WireWriter(), TOPIC)
            .writeShort(PACKET_ID)
            .writeBytes(encodeLifetime(MESSAGE_EXPIRY_PROPERTY))
            .writeLong(publishNanos);
    source.sendPacket(Packets.encodePacket(Packets.PUBLISH, QOS_1_FLAG, body));
  }

  /** The next connection waits for the outcome, so that acknowledged messages are in send order. */
  private void produceMessage() {
    closeConnection();
    isProducing = true;
    long sentNanos = context.getNowNanos();
    producer.produceCommand(
        TOPIC,
        new WireWriter().writeLong(sentNanos).toByteArray(),
        LIFETIME,
        isAcknowledged -> {
          isProducing = false;
          if (isAcknowledged) {
            pendingMessages.put(sentNanos, context.getNowNanos());
          }
        });
  }

  /** Deliveries are in order, so a pending message that a later one has passed was dropped. */
  private void onDelivery(DeviceConnection source, ByteBuffer body) {
    Packets.readString(body);
    int packetId = Packets.readUnsignedShort(body);
    long sentNanos = body.getLong(body.limit() - Long.BYTES);
    for (long droppedNanos : pendingMessages.headMap(sentNanos).keySet()) {
      context.recordEvent(new Event.Expired("a message", droppedNanos, LIFETIME));
    }
    Long acknowledgedNanos = pendingMessages.get(sentNanos);
    if (acknowledgedNanos != null) {
      context.recordEvent(
          new Event.AgedMessageDelivered(
              Duration.ofNanos(connectNanos - acknowledgedNanos), LIFETIME));
    }
    pendingMessages.headMap(sentNanos, true).clear();
    if (sentNanos < connectNanos) {
      source.sendPacket(Packets.encodeAcknowledgment(Packets.PUBACK, packetId));
    }
  }

  private void closeConnection() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    isBusy = false;
  }

  private static ByteBuffer encodeLifetime(int property) {
    return new WireWriter().writeByte(property).writeInt((int) LIFETIME.toSeconds()).getView();
  }
}

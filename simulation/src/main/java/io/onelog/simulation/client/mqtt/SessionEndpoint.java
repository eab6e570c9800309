package io.onelog.simulation.client.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.WireWriter;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An MQTT 3.1.1 client that reconnects to a random gateway, sends text at QoS 2, and receives it at
 * QoS 1 or 2.
 */
abstract class SessionEndpoint implements Client {
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofMillis(400);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(1_500);
  private static final int KEEP_ALIVE_SECONDS = 10;
  private static final int CLEAN_SESSION_FLAG = 0x02;
  private static final int QOS_2_WILL_FLAGS = 0x14;
  private static final int PUBLISH_ID = 1;
  private static final int SUBSCRIBE_ID = 2;

  /** An application message. */
  record Text(String topic, String payload, boolean retain) {}

  final ClientContext context;
  private final boolean isPersistent;
  private final @Nullable String filter;
  private final Set<Integer> unreleasedIds = new TreeSet<>();
  private @Nullable DeviceConnection connection;
  private @Nullable Text unfinishedPublish;
  private boolean isPublishReceived;
  private boolean isEstablished;
  private boolean isSubscribed;

  /** Starts to connect, and subscribes to {@code filter}, if any, in each new session. */
  SessionEndpoint(ClientContext context, boolean isPersistent, @Nullable String filter) {
    this.context = context;
    this.isPersistent = isPersistent;
    this.filter = filter;
    context.scheduleWithin(MAX_RECONNECT_DELAY, this::connect);
  }

  /** Returns the will of the connection that is being opened. */
  @Nullable Text createWill() {
    return null;
  }

  Duration getMaxReconnectDelay() {
    return MAX_RECONNECT_DELAY;
  }

  /** CONNACK has arrived, and SUBSCRIBE is about to be sent. */
  void onConnected() {}

  void onMessage(Text message) {
    context.reportInvalidResponse("unexpected " + message);
  }

  /** PUBCOMP has arrived. */
  void onPublished(Text message) {}

  final boolean isSubscribed() {
    return isSubscribed;
  }

  final boolean hasUnfinishedPublish() {
    return unfinishedPublish != null;
  }

  /** Returns the packet ids of the QoS 2 messages that it has received and not seen released. */
  final Set<Integer> getUnreleasedIds() {
    return unreleasedIds;
  }

  final boolean canPublish() {
    return isEstablished && unfinishedPublish == null;
  }

  final void publish(Text message) {
    unfinishedPublish = message;
    isPublishReceived = false;
    sendPublishStep();
  }

  @Override
  public final ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {}

  @Override
  public final void injectFault() {
    if (connection != null) {
      if (context.getRandom().nextBoolean()) {
        connection.close();
      } else {
        connection.abandon();
      }
      reconnect();
    }
  }

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return isEstablished && (isSubscribed || filter == null) ? null : "awaits CONNACK or SUBACK";
  }

  private void onPacket(DeviceConnection source, int type, int flags, ByteBuffer body) {
    switch (type) {
      case Packets.CONNACK -> onConnectAcknowledgment(source, body.get(1));
      case Packets.SUBACK -> {
        isSubscribed = true;
      }
      case Packets.PUBLISH -> {
        String topic = Packets.readString(body);
        int packetId = Packets.readUnsignedShort(body);
        if ((flags & 0b100) == 0) {
          onMessage(new Text(topic, UTF_8.decode(body).toString(), (flags & 1) != 0));
          source.sendPacket(Packets.encodeAcknowledgment(Packets.PUBACK, packetId));
          return;
        }
        if (unreleasedIds.add(packetId)) {
          onMessage(new Text(topic, UTF_8.decode(body).toString(), (flags & 1) != 0));
        }
        source.sendPacket(Packets.encodeAcknowledgment(Packets.PUBREC, packetId));
      }
      case Packets.PUBREL -> {
        int packetId = Packets.readUnsignedShort(body);
        unreleasedIds.remove(packetId);
        source.sendPacket(Packets.encodeAcknowledgment(Packets.PUBCOMP, packetId));
      }
      case Packets.PUBREC -> {
        isPublishReceived = true;
        sendPublishStep();
      }
      case Packets.PUBCOMP -> {
        Text published = requireNonNull(unfinishedPublish);
        unfinishedPublish = null;
        onPublished(published);
      }
      case Packets.PINGRESP -> {}
      default -> context.reportInvalidResponse("unknown packet type=" + type);
    }
  }

  private void onConnectAcknowledgment(DeviceConnection source, int returnCode) {
    if (returnCode != 0) {
      onConnectionLost();
      return;
    }
    isEstablished = true;
    sendPublishStep();
    onConnected();
    if (filter != null && !isSubscribed) {
      source.sendPacket(
          Packets.encodePacket(
              Packets.SUBSCRIBE,
              0b10,
              Packets.writeString(new WireWriter().writeShort(SUBSCRIBE_ID), filter).writeByte(2)));
    }
  }

  private void sendPublishStep() {
    Text message = unfinishedPublish;
    if (message != null && isPublishReceived) {
      requireNonNull(connection)
          .sendPacket(Packets.encodeAcknowledgment(Packets.PUBREL, PUBLISH_ID));
    } else if (message != null) {
      WireWriter body =
          Packets.writeString(new WireWriter(), message.topic())
              .writeShort(PUBLISH_ID)
              .writeRaw(message.payload().getBytes(UTF_8));
      requireNonNull(connection)
          .sendPacket(
              Packets.encodePacket(Packets.PUBLISH, message.retain() ? 0b101 : 0b100, body));
    }
  }

  private void onConnectionLost() {
    requireNonNull(connection).close();
    reconnect();
  }

  private void reconnect() {
    connection = null;
    isEstablished = false;
    if (!isPersistent) {
      isSubscribed = false;
      unreleasedIds.clear();
    }
    context.scheduleWithin(getMaxReconnectDelay(), this::connect);
  }

  private void connect() {
    DeviceConnection.connect(
        context,
        this::onPacket,
        _ -> onConnectionLost(),
        RESPONSE_TIMEOUT,
        opened -> {
          connection = opened;
          opened.sendPacket(encodeConnect(createWill()));
        },
        this::reconnect);
  }

  private ByteBuffer encodeConnect(@Nullable Text will) {
    WireWriter body =
        Packets.writeString(new WireWriter(), "MQTT")
            .writeByte(4)
            .writeByte(
                (isPersistent ? 0 : CLEAN_SESSION_FLAG) | (will == null ? 0 : QOS_2_WILL_FLAGS))
            .writeShort(KEEP_ALIVE_SECONDS);
    Packets.writeString(body, context.name());
    if (will != null) {
      Packets.writeString(Packets.writeString(body, will.topic()), will.payload());
    }
    return Packets.encodePacket(Packets.CONNECT, 0, body);
  }
}

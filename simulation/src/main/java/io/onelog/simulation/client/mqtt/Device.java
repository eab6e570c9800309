package io.onelog.simulation.client.mqtt;

import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.SimulatedMessage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** An MQTT client that reconnects to a random gateway and resumes its session. */
public final class Device implements Client {
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofMillis(400);
  private static final Duration MAX_ABSENCE = Duration.ofSeconds(8);
  private static final int LONG_ABSENCE_PERCENT = 20;
  private static final int MAX_BACKLOG_SIZE = 20;
  private static final int FIRST_ERROR_CODE = 0x80;

  /** Server unavailable in 3.1.1 and 5; busy; shutting down; keep-alive timeout; taken over. */
  private static final List<Integer> RETRIABLE_CODES = List.of(3, 0x88, 0x89, 0x8B, 0x8D, 0x8E);

  private final ClientContext context;
  private final DeviceProfile profile;
  private final Publisher publisher;
  private final Subscriber subscriber;
  private @Nullable DeviceConnection connection;
  private boolean isEstablished;
  private boolean isSubscribing;

  /** Starts to connect. The device subscribes once {@link #startSubscribing} has been called. */
  public Device(ClientContext context, DeviceProfile profile) {
    this.context = context;
    this.profile = profile;
    this.publisher = new Publisher(context, profile);
    this.subscriber = new Subscriber(context, profile);
    scheduleConnect();
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  /** Returns the node that holds the established connection, or {@link ShardInfo#NO_NODE}. */
  public int getGatewayId() {
    return connection != null && isEstablished ? connection.getNodeId() : ShardInfo.NO_NODE;
  }

  public void startSubscribing() {
    isSubscribing = true;
    if (connection != null && isEstablished) {
      subscriber.subscribe(connection);
    }
  }

  /** Publishes one reading, and sometimes changes a subscription. */
  @Override
  public void generateLoad() {
    if (profile.usesStatus()
        && connection != null
        && isEstablished
        && Draws.drawChance(context.getRandom(), 10)) {
      subscriber.toggleStatusSubscription(connection);
    }
    if (publisher.getBacklogSize() < MAX_BACKLOG_SIZE) {
      RandomGenerator random = context.getRandom();
      String key = Draws.drawElement(random, profile.publishKeys());
      TopicPartition partition = context.shape().computePartition(ClusterShape.READINGS, key);
      publisher.publish(
          context.createMessage(
              new SimulatedMessage.Origin(
                  context.name(),
                  partition,
                  key,
                  Draws.drawElement(random, profile.publishQos()),
                  true)));
    }
  }

  /** Ends the connection: with DISCONNECT, by closing the socket, or silently. */
  @Override
  public void injectFault() {
    if (connection != null) {
      switch (context.getRandom().nextInt(3)) {
        case 0 -> {
          connection.sendPacket(Packets.encodeEmpty(Packets.DISCONNECT));
          connection.close();
        }
        case 1 -> connection.close();
        default -> connection.abandon();
      }
      clearConnection();
    }
  }

  @Override
  public void checkConnection() {
    if (connection != null && isEstablished) {
      connection.sendPacket(Packets.encodeEmpty(Packets.PINGREQ));
    }
  }

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    if (connection == null || !isEstablished) {
      return "is not connected";
    }
    String pending = publisher.findPendingWork(sinceNanos);
    return pending != null ? pending : subscriber.findPendingWork(sinceNanos);
  }

  void onPacket(DeviceConnection source, int type, int flags, ByteBuffer body) {
    if (isEstablished == (type == Packets.CONNACK)) {
      context.reportInvalidResponse(
          "packet type=" + type + " arrived with isEstablished=" + isEstablished);
    }
    switch (type) {
      case Packets.CONNACK -> onConnectAcknowledgment(source, body);
      case Packets.PUBLISH -> subscriber.onPublish(source, flags, body);
      case Packets.PUBREL -> subscriber.onRelease(source, Packets.readUnsignedShort(body));
      case Packets.SUBACK, Packets.UNSUBACK -> subscriber.onSubscribeAcknowledgment(body);
      case Packets.PUBACK, Packets.PUBREC, Packets.PUBCOMP -> {
        int packetId = Packets.readUnsignedShort(body);
        // PUBCOMP may say that the id is unknown, which is normal after a reconnect.
        if (type != Packets.PUBCOMP
            && body.hasRemaining()
            && Byte.toUnsignedInt(body.get()) >= FIRST_ERROR_CODE) {
          context.reportInvalidResponse("negative acknowledgment of packetId=" + packetId);
        }
        publisher.onAcknowledgment(source, type, packetId);
      }
      case Packets.DISCONNECT -> onRefusal(Byte.toUnsignedInt(body.get()));
      case Packets.PINGRESP -> {}
      default -> context.reportInvalidResponse("unknown packet type=" + type);
    }
  }

  void onConnectionLost(String reason) {
    DeviceConnection lost = requireNonNull(connection);
    if (isEstablished) {
      context.recordEvent(new Event.Disconnected(context.name(), lost.getNodeId(), reason));
    }
    lost.close();
    clearConnection();
  }

  private void onConnectAcknowledgment(DeviceConnection source, ByteBuffer body) {
    boolean isSessionPresent = body.get() == 1;
    int code = Byte.toUnsignedInt(body.get());
    if (code != 0) {
      onRefusal(code);
      return;
    }
    isEstablished = true;
    context.recordEvent(
        new Event.Connected(
            context.name(), source.getNodeId(), profile.isPersistent(), isSessionPresent));
    publisher.onConnected(
        source, profile.isVersion5() ? Packets.readReceiveMaximum(body) : Integer.MAX_VALUE);
    if (isSubscribing) {
      subscriber.subscribe(source);
    }
  }

  private void onRefusal(int code) {
    if (!RETRIABLE_CODES.contains(code)) {
      context.reportInvalidResponse("refused with the final reason code=" + code);
    }
    onConnectionLost("code 0x" + Integer.toHexString(code));
  }

  private void clearConnection() {
    connection = null;
    isEstablished = false;
    publisher.onDisconnected();
    subscriber.onDisconnected();
    scheduleConnect();
  }

  private void scheduleConnect() {
    RandomGenerator random = context.getRandom();
    Duration maxDelay =
        Draws.drawChance(random, LONG_ABSENCE_PERCENT) ? MAX_ABSENCE : MAX_RECONNECT_DELAY;
    context
        .process()
        .schedule(Draws.drawDuration(random, maxDelay.dividedBy(64), maxDelay), this::connect);
  }

  private void connect() {
    int nodeId = context.drawNodeId(NodeRole.GATEWAY);
    context
        .process()
        .getNetwork()
        .connect(
            new HostPort(ClusterShape.getHostName(nodeId), ClusterShape.MQTT_PORT),
            socket -> {
              connection =
                  new DeviceConnection(
                      context,
                      this::onPacket,
                      this::onConnectionLost,
                      nodeId,
                      socket,
                      profile.responseTimeout());
              context.recordEvent(new Event.ConnectSent(context.name()));
              connection.sendPacket(Packets.encodeConnect(context.name(), profile));
              return connection;
            },
            _ -> scheduleConnect());
  }
}

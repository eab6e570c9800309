package io.onelog.simulation.client.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.testkit.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One MQTT 5 connection that a scenario drives. A request runs the simulator up to the instant of
 * its response, and returns the reason code or {@link #CLOSED}. Deliveries are acknowledged at
 * once.
 */
public final class ScriptedDevice implements ConnectionHandler {
  public static final int CLOSED = -1;

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int WILL_DELAY_PROPERTY = 0x18;

  /** A will at QoS 1. */
  public record Will(String topic, int delaySeconds, String payload, boolean isRetained) {
    public Will(String topic, int delaySeconds) {
      this(topic, delaySeconds, "offline", false);
    }
  }

  private final Simulator simulator;
  private final Deque<Integer> reasonCodes = new ArrayDeque<>();
  private final List<String> payloads = new ArrayList<>();
  private final Set<Integer> heldPacketIds = new HashSet<>();
  private @Nullable Connection socket;
  private int nextPacketId = 1;
  private int releaseCount;
  private int expirySeconds = 3_600;
  private boolean isSessionPresent;
  private boolean isClosed;

  /** Opens a socket to {@code address}. */
  public ScriptedDevice(Simulator simulator, HostPort address) {
    this.simulator = simulator;
    simulator
        .getHost("scripted-device-" + simulator.getEventCount())
        .startProcess()
        .getNetwork()
        .connect(
            address,
            connected -> {
              socket = connected;
              return this;
            },
            _ -> isClosed = true);
    runUntil(() -> socket != null);
  }

  /** Starts a persistent session, whose user name and password are {@code clientId}. */
  public int connect(String clientId, boolean isCleanStart, @Nullable Will will) {
    return exchangePacket(encodeConnect(clientId, isCleanStart, will));
  }

  /** As {@link #connect}, without waiting. */
  public void sendConnect(String clientId, boolean isCleanStart, @Nullable Will will) {
    requireNonNull(socket).write(encodeConnect(clientId, isCleanStart, will));
  }

  private ByteBuffer encodeConnect(String clientId, boolean isCleanStart, @Nullable Will will) {
    WireWriter body = Packets.writeString(new WireWriter(), "MQTT").writeByte(5);
    int willFlags = will == null ? 0 : 0b1100 | (will.isRetained() ? 0b10_0000 : 0);
    body.writeByte(0b1100_0000 | (isCleanStart ? 0b10 : 0) | willFlags).writeShort(0);
    writeProperty(body, Packets.SESSION_EXPIRY_PROPERTY, expirySeconds);
    Packets.writeString(body, clientId);
    if (will != null) {
      writeProperty(body, WILL_DELAY_PROPERTY, will.delaySeconds());
      Packets.writeString(Packets.writeString(body, will.topic()), will.payload());
    }
    Packets.writeString(Packets.writeString(body, clientId), clientId);
    return Packets.encodePacket(Packets.CONNECT, 0, body);
  }

  /** Subscribes at QoS 2. */
  public int subscribe(String filter) {
    return exchangePacket(Packets.encodeSubscribe(true, filter, 2, nextPacketId++));
  }

  public int unsubscribe(String filter) {
    return exchangePacket(Packets.encodeUnsubscribe(true, filter, nextPacketId++));
  }

  /** Publishes at QoS 1. */
  public int publish(String topic, String payload, boolean isRetained) {
    return sendPublish(
        topic, payload, 0b10 | (isRetained ? Packets.RETAIN_FLAG : 0), nextPacketId++);
  }

  /**
   * Publishes a retained message at QoS 1, without waiting. No other request may follow but
   * DISCONNECT.
   */
  public void sendRetained(String topic, String payload) {
    requireNonNull(socket)
        .write(encodePublish(topic, payload, 0b10 | Packets.RETAIN_FLAG, nextPacketId++));
  }

  /** As {@link #sendRetained}, for a message that is not retained. */
  public void publishWithoutWaiting(String topic, String payload) {
    requireNonNull(socket).write(encodePublish(topic, payload, 0b10, nextPacketId++));
  }

  /** Sends the PUBLISH of a QoS 2 exchange. */
  public int startExchange(String topic, String payload, int packetId, boolean isResent) {
    return sendPublish(topic, payload, isResent ? 0b1100 : 0b100, packetId);
  }

  /** Sends the first PUBLISH of a QoS 2 exchange, and closes the socket without awaiting PUBREC. */
  public void publishAndClose(String topic, String payload, int packetId) {
    requireNonNull(socket).write(encodePublish(topic, payload, 0b100, packetId));
    isClosed = true;
    socket.close();
  }

  /** Publishes at QoS 0, and closes the socket. */
  public void publishQos0AndClose(String topic, String payload) {
    WireWriter body = Packets.writeString(new WireWriter(), topic).writeByte(0);
    body.writeRaw(payload.getBytes(UTF_8));
    requireNonNull(socket).write(Packets.encodePacket(Packets.PUBLISH, 0, body));
    isClosed = true;
    socket.close();
  }

  /** Sends the PUBREL of a QoS 2 exchange. */
  public int finishExchange(int packetId) {
    return exchangePacket(Packets.encodeAcknowledgment(Packets.PUBREL, packetId));
  }

  /** Sends DISCONNECT, and runs until the gateway has closed the socket. */
  public void disconnect(boolean endsSession) {
    WireWriter body = new WireWriter().writeByte(0);
    writeProperty(body, Packets.SESSION_EXPIRY_PROPERTY, endsSession ? 0 : expirySeconds);
    exchangePacket(Packets.encodePacket(Packets.DISCONNECT, 0, body));
  }

  public void abort() {
    isClosed = true;
    requireNonNull(socket).abort();
  }

  /** Runs until the PUBREL of a delivery has arrived. */
  public void awaitRelease() {
    simulator.runUntil(() -> releaseCount > 0, TIMEOUT);
  }

  /** Takes each QoS 2 PUBLISH with {@code packetId} for a resend, until a PUBREL releases it. */
  public void holdPacketId(int packetId) {
    heldPacketIds.add(packetId);
  }

  /** Returns whether the response to a request that did not wait has arrived. */
  public boolean hasResponse() {
    return !reasonCodes.isEmpty();
  }

  public boolean isSessionPresent() {
    return isSessionPresent;
  }

  public void setExpirySeconds(int expirySeconds) {
    this.expirySeconds = expirySeconds;
  }

  public boolean isClosed() {
    return isClosed;
  }

  public List<String> getPayloads() {
    return List.copyOf(payloads);
  }

  @Override
  public void onData(ByteBuffer data) {
    while (data.hasRemaining()) {
      int start = data.position();
      int header = Byte.toUnsignedInt(data.get());
      int length = Packets.readVariableInteger(data);
      if (length < 0 || length > data.remaining()) {
        data.position(start);
        return;
      }
      handlePacket(header, data.slice(data.position(), length));
      data.position(data.position() + length);
    }
  }

  @Override
  public void onClosed() {
    isClosed = true;
  }

  private void handlePacket(int header, ByteBuffer body) {
    switch (header >> 4) {
      case Packets.CONNACK -> {
        isSessionPresent = body.get() == 1;
        reasonCodes.add(Byte.toUnsignedInt(body.get()));
      }
      case Packets.SUBACK, Packets.UNSUBACK ->
          reasonCodes.add(Byte.toUnsignedInt(body.get(body.limit() - 1)));
      case Packets.PUBACK, Packets.PUBREC, Packets.PUBCOMP ->
          reasonCodes.add(body.limit() > 2 ? Byte.toUnsignedInt(body.get(2)) : 0);
      case Packets.PUBLISH -> receiveDelivery(header >> 1 & 0b11, body);
      case Packets.PUBREL -> {
        releaseCount++;
        int packetId = Packets.readUnsignedShort(body);
        heldPacketIds.remove(packetId);
        sendAcknowledgment(Packets.PUBCOMP, packetId);
      }
      default -> {}
    }
  }

  private void receiveDelivery(int qos, ByteBuffer body) {
    Packets.readString(body);
    if (qos > 0) {
      int packetId = Packets.readUnsignedShort(body);
      sendAcknowledgment(qos == 1 ? Packets.PUBACK : Packets.PUBREC, packetId);
      if (qos == 2 && heldPacketIds.contains(packetId)) {
        return;
      }
    }
    int propertyBytes = Packets.readVariableInteger(body);
    payloads.add(UTF_8.decode(body.position(body.position() + propertyBytes)).toString());
  }

  private void sendAcknowledgment(int type, int packetId) {
    requireNonNull(socket).write(Packets.encodeAcknowledgment(type, packetId));
  }

  private int sendPublish(String topic, String payload, int flags, int packetId) {
    return exchangePacket(encodePublish(topic, payload, flags, packetId));
  }

  private static ByteBuffer encodePublish(String topic, String payload, int flags, int packetId) {
    WireWriter body = Packets.writeString(new WireWriter(), topic).writeShort(packetId);
    body.writeByte(0).writeRaw(payload.getBytes(UTF_8));
    return Packets.encodePacket(Packets.PUBLISH, flags, body);
  }

  private int exchangePacket(ByteBuffer packet) {
    if (socket != null) {
      socket.write(packet);
    }
    runUntil(() -> !reasonCodes.isEmpty());
    return reasonCodes.isEmpty() ? CLOSED : reasonCodes.remove();
  }

  private void runUntil(BooleanSupplier condition) {
    simulator.runUntil(() -> isClosed || condition.getAsBoolean(), TIMEOUT);
  }

  private static void writeProperty(WireWriter body, int propertyId, int value) {
    body.writeBytes(new WireWriter().writeByte(propertyId).writeInt(value).getView());
  }
}

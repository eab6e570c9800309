package io.onelog.simulation.client.mqtt;

import io.onelog.core.codec.WireWriter;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An MQTT 5 device that closes each connection after a short random time, answered or not, and
 * opens the next at once. Its messages and wills carry a rank: twice the number of their
 * connection, plus 1 for the will. It checks that a second client receives the ranks in order, and
 * that no connection is displaced by one whose close had arrived before its own CONNECT was sent.
 */
public final class AbandoningClient implements Client {
  private static final String TOPIC = "abandoned";
  private static final int SESSION_TAKEN_OVER = 0x8E;
  private static final int CLEAN_START_FLAG = 0b10;
  private static final int WILL_FLAG = 0b100;
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(200);

  private final ClientContext context;
  private final List<DeviceConnection> closingConnections = new ArrayList<>();

  /** The unanswered connections whose close was late. A gateway may take them for new ones. */
  private final BitSet unorderedNumbers = new BitSet();

  private final BitSet establishedNumbers = new BitSet();
  private final List<DeviceConnection> connections = new ArrayList<>();
  private @Nullable DeviceConnection connection;
  private int lastReceivedRank;

  public AbandoningClient(ClientContext context) {
    this.context = context;
    connectDevice();
    connectObserver();
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    if (connection != null && establishedNumbers.get(connections.size() - 1)) {
      int qos = context.getRandom().nextInt(2);
      WireWriter body = Packets.writeString(new WireWriter(), TOPIC);
      if (qos > 0) {
        body.writeShort(1);
      }
      connection.sendPacket(
          Packets.encodePacket(
              Packets.PUBLISH, qos << 1, body.writeByte(0).writeInt(2 * (connections.size() - 1))));
    }
  }

  @Override
  public void injectFault() {
    if (connection != null) {
      generateLoad();
      connection.close();
      closingConnections.add(connection);
      connection = null;
      context.scheduleWithin(Duration.ofMillis(20), this::connectDevice);
    }
  }

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return null;
  }

  private void connectDevice() {
    DeviceConnection.connect(
        context,
        this::onDevicePacket,
        _ -> injectFault(),
        RESPONSE_TIMEOUT,
        this::sendConnect,
        () -> context.scheduleWithin(MAX_RETRY_DELAY, this::connectDevice));
  }

  private void sendConnect(DeviceConnection opened) {
    closingConnections.removeIf(DeviceConnection::hasCloseArrived);
    closingConnections.stream()
        .mapToInt(connections::lastIndexOf)
        .filter(number -> !establishedNumbers.get(number))
        .forEach(unorderedNumbers::set);
    int flags = WILL_FLAG | (context.getRandom().nextBoolean() ? CLEAN_START_FLAG : 0);
    WireWriter body =
        Packets.startConnect(context.name(), flags, Draws.drawValue(context.getRandom(), 0, 60));
    Packets.writeString(body.writeByte(0), TOPIC)
        .writeShort(Integer.BYTES)
        .writeInt(2 * connections.size() + 1);
    opened.sendPacket(Packets.encodePacket(Packets.CONNECT, 0, body));
    connection = opened;
    connections.add(opened);
    context.scheduleWithin(
        Duration.ofMillis(Draws.drawValue(context.getRandom(), 20, 300, 1_500)),
        () -> {
          if (opened.equals(connection)) {
            injectFault();
          }
        });
  }

  private void onDevicePacket(
      DeviceConnection unusedSource, int type, int unusedFlags, ByteBuffer body) {
    if (type == Packets.CONNACK && body.get(1) == 0) {
      establishedNumbers.set(connections.size() - 1);
      generateLoad();
    } else if (type == Packets.DISCONNECT || type == Packets.CONNACK) {
      int reasonCode = Byte.toUnsignedInt(body.get(type == Packets.CONNACK ? 1 : 0));
      if (reasonCode == SESSION_TAKEN_OVER && closingConnections.isEmpty()) {
        context.reportInvalidResponse(
            "connection=" + (connections.size() - 1) + " was displaced by a closed connection");
      }
    }
  }

  private void connectObserver() {
    List<DeviceConnection> opened = new ArrayList<>();
    Runnable reconnect =
        () -> {
          opened.forEach(DeviceConnection::close);
          context.scheduleWithin(MAX_RETRY_DELAY, this::connectObserver);
        };
    DeviceConnection.connect(
        context,
        this::onObserverPacket,
        _ -> reconnect.run(),
        RESPONSE_TIMEOUT,
        observer -> {
          opened.add(observer);

          observer.sendPacket(
              Packets.encodePacket(
                  Packets.CONNECT, 0, Packets.startConnect("", CLEAN_START_FLAG, 0)));
          observer.sendPacket(Packets.encodeSubscribe(true, TOPIC, 0, 1));
        },
        reconnect);
  }

  private void onObserverPacket(
      DeviceConnection unusedSource, int type, int unusedFlags, ByteBuffer body) {

    if (type != Packets.PUBLISH) {
      return;
    }
    int rank = body.getInt(body.limit() - Integer.BYTES);
    if (!unorderedNumbers.get(rank / 2)) {
      context.coverage().increment("mqtt.connection_order_checked");
      if (rank < lastReceivedRank) {
        context.reportInvalidResponse("rank=" + rank + " follows rank=" + lastReceivedRank);
      }
      lastReceivedRank = rank;
    }
  }
}

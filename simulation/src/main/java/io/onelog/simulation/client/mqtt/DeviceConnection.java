package io.onelog.simulation.client.mqtt;

import io.onelog.core.HostPort;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.metadata.NodeRole;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.testkit.SimulatedNetwork;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;

/** One TCP connection of a device: framing, pings and the timeout. */
final class DeviceConnection implements ConnectionHandler {

  /** Receives each whole packet. */
  interface PacketHandler {
    void onPacket(DeviceConnection source, int type, int flags, ByteBuffer body);
  }

  private final PacketHandler packetHandler;
  private final Consumer<String> onConnectionLost;
  private final int nodeId;
  private final long id;
  private final Connection socket;
  private final Cancellable pingTimer;
  private boolean isAwaitingResponse = true;
  private boolean isReleased;

  DeviceConnection(
      ClientContext context,
      PacketHandler packetHandler,
      Consumer<String> onConnectionLost,
      int nodeId,
      Connection socket,
      Duration responseTimeout) {

    this.packetHandler = packetHandler;
    this.onConnectionLost = onConnectionLost;
    this.nodeId = nodeId;
    this.id = context.getNowNanos();
    this.socket = socket;
    this.pingTimer = context.process().schedulePeriodic(responseTimeout, this::checkLiveness);
  }

  /** Connects to a random gateway, and runs {@code onOpened} or {@code onFailed}. */
  static void connect(
      ClientContext context,
      PacketHandler packetHandler,
      Consumer<String> onConnectionLost,
      Duration responseTimeout,
      Consumer<DeviceConnection> onOpened,
      Runnable onFailed) {
    connect(
        context,
        ClusterShape.MQTT_PORT,
        packetHandler,
        onConnectionLost,
        responseTimeout,
        onOpened,
        onFailed);
  }

  /** Connects to {@code port} of a random gateway. */
  static void connect(
      ClientContext context,
      int port,
      PacketHandler packetHandler,
      Consumer<String> onConnectionLost,
      Duration responseTimeout,
      Consumer<DeviceConnection> onOpened,
      Runnable onFailed) {
    int nodeId = context.drawNodeId(NodeRole.GATEWAY);
    context
        .process()
        .getNetwork()
        .connect(
            new HostPort(ClusterShape.getHostName(nodeId), port),
            socket -> {
              DeviceConnection connection =
                  new DeviceConnection(
                      context, packetHandler, onConnectionLost, nodeId, socket, responseTimeout);
              onOpened.accept(connection);
              return connection;
            },
            _ -> onFailed.run());
  }

  int getNodeId() {
    return nodeId;
  }

  /** Returns a number that no other connection of this device has. */
  long getId() {
    return id;
  }

  void sendPacket(ByteBuffer packet) {
    if (!isReleased) {
      socket.write(packet);
    }
  }

  /** Sends the queued packets and closes. */
  void close() {
    abandon();
    socket.close();
  }

  boolean hasCloseArrived() {
    return SimulatedNetwork.hasCloseArrived(socket);
  }

  /** Stops using the socket without telling the gateway, as when a modem loses its signal. */
  void abandon() {
    isReleased = true;
    pingTimer.cancel();
  }

  @Override
  public void onData(ByteBuffer data) {
    while (data.hasRemaining() && !isReleased) {
      int start = data.position();
      int header = Byte.toUnsignedInt(data.get());
      int length = Packets.readVariableInteger(data);
      if (length < 0 || length > data.remaining()) {
        data.position(start);
        return;
      }
      ByteBuffer body = data.slice(data.position(), length);
      data.position(data.position() + length);
      isAwaitingResponse = false;
      packetHandler.onPacket(this, header >> 4, header & 0xF, body);
    }
    data.position(data.limit());
  }

  @Override
  public void onClosed() {
    if (!isReleased) {
      onConnectionLost.accept("closed");
    }
  }

  private void checkLiveness() {
    if (isAwaitingResponse) {
      onConnectionLost.accept("timeout");
    } else {
      isAwaitingResponse = true;
      sendPacket(Packets.encodeEmpty(Packets.PINGREQ));
    }
  }
}

package io.onelog.simulation.client.mqtt;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Event;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An MQTT 5 device that switches the events of the catch-all stream on, and sends itself commands
 * with a short expiry. It acknowledges, rejects or ignores them, and some exceed its packet size.
 */
public final class OutcomeProbe implements Client {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MAX_CONNECTION_TIME = Duration.ofSeconds(8);
  private static final String TOPIC = "outcomes/probe";
  private static final int MESSAGE_EXPIRY_PROPERTY = 0x02;
  private static final int CORRELATION_DATA_PROPERTY = 0x09;
  private static final int RECEIVE_MAXIMUM_PROPERTY = 0x21;
  private static final int MAXIMUM_PACKET_SIZE_PROPERTY = 0x27;
  private static final int MAX_PACKET_BYTES = 200;
  private static final int MAX_UNACKNOWLEDGED_COUNT = 8;
  private static final int SUBSCRIBE_ID = 0xFFFF;

  private final ClientContext context;
  private final SimulatedCluster cluster;
  private @Nullable DeviceConnection connection;
  private boolean isBusy;
  private boolean isSubscribed;
  private int unacknowledgedCount;
  private int lastNumber;

  public OutcomeProbe(ClientContext context, SimulatedCluster cluster) {
    this.context = context;
    this.cluster = cluster;
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    if (!isBusy) {
      isBusy = true;
      requestEvents();
      DeviceConnection.connect(
          context,
          this::onPacket,
          _ -> closeConnection(),
          RESPONSE_TIMEOUT,
          this::sendConnect,
          this::closeConnection);
    } else if (connection != null && isSubscribed) {
      sendCommands(connection);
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

  private void requestEvents() {
    ClusterMetadata metadata = cluster.getMetadata();
    StreamInfo stream = metadata.getStream(metadata.getCatchAllStreamId());
    if (stream != null && !stream.areEventsEnabled()) {
      cluster
          .followRedirect(Draws.drawElement(context.getRandom(), cluster.getNodes()))
          .submitCommand(
              new Command.UpdateStreamConfig(
                  stream.id(), stream.config(), stream.config().withEvents(EventSetting.ON)),
              _ -> {});
    }
  }

  private void sendConnect(DeviceConnection opened) {
    connection = opened;
    WireWriter properties =
        new WireWriter()
            .writeByte(Packets.SESSION_EXPIRY_PROPERTY)
            .writeInt(DeviceProfile.ONE_DAY_SECONDS)
            .writeByte(RECEIVE_MAXIMUM_PROPERTY)
            .writeShort(2)
            .writeByte(MAXIMUM_PACKET_SIZE_PROPERTY)
            .writeInt(MAX_PACKET_BYTES);
    WireWriter body =
        Packets.writeString(new WireWriter(), "MQTT")
            .writeByte(5)
            .writeByte(0)
            .writeShort(10)
            .writeBytes(properties.getView());
    opened.sendPacket(
        Packets.encodePacket(Packets.CONNECT, 0, Packets.writeString(body, context.name())));
    context.scheduleWithin(
        MAX_CONNECTION_TIME,
        () -> {
          if (opened.equals(connection)) {
            closeConnection();
          }
        });
  }

  private void onPacket(DeviceConnection source, int type, int flags, ByteBuffer body) {
    switch (type) {
      case Packets.CONNACK -> {
        if (body.get(body.position() + 1) == 0) {
          source.sendPacket(Packets.encodeSubscribe(true, TOPIC, 1, SUBSCRIBE_ID));
        } else {
          closeConnection();
        }
      }
      case Packets.SUBACK -> {
        isSubscribed = body.get(body.limit() - 1) == 1;
        if (isSubscribed) {
          sendCommands(source);
        }
      }
      case Packets.PUBACK -> {
        unacknowledgedCount--;
        int number = Packets.readUnsignedShort(body);
        if (!body.hasRemaining() || body.get() >= 0) {
          recordStage(number, Event.ProbeCommandSeen.Stage.STORED);
        }
      }
      case Packets.PUBLISH -> onCommand(source, flags, body);
      default -> {}
    }
  }

  private void sendCommands(DeviceConnection source) {
    RandomGenerator random = context.getRandom();
    for (int count = random.nextInt(1, 5);
        count > 0
            && unacknowledgedCount < MAX_UNACKNOWLEDGED_COUNT
            && lastNumber < SUBSCRIBE_ID - 1;
        count--) {
      int number = ++lastNumber;
      int qos = Draws.drawValue(random, 0, 1, 1, 1, 1);
      WireWriter body = Packets.writeString(new WireWriter(), TOPIC);
      if (qos == 1) {
        body.writeShort(number);
        unacknowledgedCount++;
      }
      WireWriter properties =
          new WireWriter()
              .writeByte(MESSAGE_EXPIRY_PROPERTY)
              .writeInt(random.nextInt(1, 5))
              .writeByte(CORRELATION_DATA_PROPERTY);
      body.writeBytes(Packets.writeString(properties, Integer.toString(number)).getView())
          .writeRaw(new byte[Draws.drawChance(random, 10) ? MAX_PACKET_BYTES : 0])
          .writeInt(number);
      source.sendPacket(Packets.encodePacket(Packets.PUBLISH, qos << 1, body));
    }
  }

  /** A late answer holds the next commands back until some have expired. */
  private void onCommand(DeviceConnection source, int flags, ByteBuffer body) {
    int number = body.getInt(body.limit() - Integer.BYTES);
    recordStage(number, Event.ProbeCommandSeen.Stage.RECEIVED);
    if ((flags & 0b110) == 0) {
      return;
    }
    Packets.readString(body);
    WireWriter answer = new WireWriter().writeShort(Packets.readUnsignedShort(body));
    boolean isRejected = Draws.drawChance(context.getRandom(), 30);
    context.scheduleWithin(
        Duration.ofMillis(Draws.drawValue(context.getRandom(), 1, 1, 100, 4_000)),
        () -> {
          if (source.equals(connection)) {
            recordStage(
                number,
                isRejected
                    ? Event.ProbeCommandSeen.Stage.REJECTED
                    : Event.ProbeCommandSeen.Stage.ACKNOWLEDGED);
            source.sendPacket(
                Packets.encodePacket(
                    Packets.PUBACK,
                    0,
                    answer.writeByte(isRejected ? Event.ProbeCommandSeen.REJECTION_CODE : 0)));
          }
        });
  }

  private void recordStage(int number, Event.ProbeCommandSeen.Stage stage) {
    context.recordEvent(new Event.ProbeCommandSeen(number, stage));
  }

  private void closeConnection() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    isBusy = false;
    isSubscribed = false;
    unacknowledgedCount = 0;
  }
}

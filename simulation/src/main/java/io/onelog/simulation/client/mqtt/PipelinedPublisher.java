package io.onelog.simulation.client.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.WireWriter;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.history.SensorHistory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A persistent MQTT 3.1.1 device that publishes 1, 2, 3 and so on, with several in flight. */
final class PipelinedPublisher implements Client {
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofMillis(100);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(1_500);
  private static final int KEEP_ALIVE_SECONDS = 10;
  private static final int WINDOW_SIZE = 6;
  private static final int DUP_FLAG = 0b1000;

  private final ClientContext context;
  private final String topic;
  private final int qos;
  private final BooleanSupplier mayPublish;
  private final SensorHistory history;
  private final Runnable onConnectionLost;

  /** Whether PUBREC has arrived, by the sequence of each unfinished exchange. */
  private final SortedMap<Integer, Boolean> exchanges = new TreeMap<>();

  private @Nullable DeviceConnection connection;
  private boolean isEstablished;

  PipelinedPublisher(
      ClientContext context,
      String topic,
      int qos,
      BooleanSupplier mayPublish,
      SensorHistory history,
      Runnable onConnectionLost) {
    this.context = context;
    this.topic = topic;
    this.qos = qos;
    this.mayPublish = mayPublish;
    this.history = history;
    this.onConnectionLost = onConnectionLost;
    reconnect();
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    if (isEstablished
        && mayPublish.getAsBoolean()
        && (exchanges.isEmpty()
            || history.getSentSequence(context.name()) + 1 - exchanges.firstKey() < WINDOW_SIZE)) {
      int sequence = history.createSequence(context.name());
      exchanges.put(sequence, false);
      sendPublish(sequence, 0);
    }
  }

  @Override
  public void injectFault() {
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
    return isEstablished ? null : "awaits CONNACK";
  }

  boolean hasUnfinishedExchange() {
    return !exchanges.isEmpty();
  }

  private static int getPacketId(int sequence) {
    return sequence % WINDOW_SIZE + 1;
  }

  private void sendPublish(int sequence, int flags) {
    WireWriter body =
        Packets.writeString(new WireWriter(), topic)
            .writeShort(getPacketId(sequence))
            .writeRaw(Integer.toString(sequence).getBytes(UTF_8));
    requireNonNull(connection)
        .sendPacket(Packets.encodePacket(Packets.PUBLISH, qos << 1 | flags, body));
  }

  private void onPacket(DeviceConnection source, int type, int flags, ByteBuffer body) {
    if (type == Packets.CONNACK && body.get(1) == 0) {
      isEstablished = true;
      int resendFlags = context.getRandom().nextBoolean() ? DUP_FLAG : 0;
      exchanges.forEach(
          (sequence, isReceived) -> {
            if (isReceived) {
              source.sendPacket(
                  Packets.encodeAcknowledgment(Packets.PUBREL, getPacketId(sequence)));
            } else {
              sendPublish(sequence, resendFlags);
            }
          });
    } else if (type == Packets.PUBACK || type == Packets.PUBREC || type == Packets.PUBCOMP) {
      int packetId = Packets.readUnsignedShort(body);
      int sequence =
          exchanges.keySet().stream()
              .filter(each -> getPacketId(each) == packetId)
              .findFirst()
              .orElseThrow();
      if (type == Packets.PUBREC) {
        exchanges.put(sequence, true);
        source.sendPacket(Packets.encodeAcknowledgment(Packets.PUBREL, packetId));
      } else {
        exchanges.remove(sequence);
      }
      history.recordAcknowledgment(context.name(), sequence, context.getNowNanos());
    }
  }

  private void reconnect() {
    connection = null;
    isEstablished = false;
    context.scheduleWithin(MAX_RECONNECT_DELAY, this::connect);
  }

  private void connect() {
    DeviceConnection.connect(
        context,
        this::onPacket,
        _ -> {
          requireNonNull(connection).close();
          onConnectionLost.run();
          reconnect();
        },
        RESPONSE_TIMEOUT,
        opened -> {
          connection = opened;
          WireWriter body =
              Packets.writeString(new WireWriter(), "MQTT")
                  .writeByte(4)
                  .writeByte(0)
                  .writeShort(KEEP_ALIVE_SECONDS);
          opened.sendPacket(
              Packets.encodePacket(Packets.CONNECT, 0, Packets.writeString(body, context.name())));
        },
        this::reconnect);
  }
}

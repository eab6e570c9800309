package io.onelog.simulation.client.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.codec.WireWriter;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link Lifecycle} after another, each under a new client id. All messages and wills go
 * to one shard, whose log {@link #findProblem} compares with what the connections saw.
 */
public final class ConnectionProbe implements Client {
  public static final String STREAM = "presence";

  private static final int MAX_OPEN_COUNT = 4;
  private static final int MAX_LIFECYCLE_COUNT = 300;
  private static final int QOS_1_WILL_FLAGS = 0b1100;
  private static final int SESSION_TAKEN_OVER = 0x8E;
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(4);

  private enum Ending {
    CLOSE,
    DISCONNECT,
    TAKEOVER
  }

  private final ClientContext context;
  private final List<Lifecycle> lifecycles = new ArrayList<>();

  public ConnectionProbe(ClientContext context) {
    this.context = context;
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    if (lifecycles.size() < MAX_LIFECYCLE_COUNT
        && lifecycles.stream().filter(each -> !each.isFinished).count() < MAX_OPEN_COUNT) {
      lifecycles.add(new Lifecycle(context.name() + "-" + lifecycles.size()));
      lifecycles.getLast().openConnection(true);
    }
  }

  @Override
  public void injectFault() {
    generateLoad();
  }

  /** {@link #findProblem} waits for what is owed. */
  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return null;
  }

  /**
   * Returns what is wrong with or still missing from {@code log}, or null.
   *
   * @param isFaultless whether no fault has happened yet, so that no packet can have been lost
   */
  public @Nullable String findProblem(Collection<String> log, boolean isFaultless) {
    return lifecycles.stream()
        .flatMap(lifecycle -> Stream.ofNullable(lifecycle.findProblem(log, isFaultless)))
        .findFirst()
        .orElse(null);
  }

  /**
   * A connection with a will sends messages at QoS 0, and then ends without waiting. After a
   * takeover, its successor sends one message and disconnects.
   */
  private final class Lifecycle {
    private final String clientId;
    private final Ending ending = Draws.drawElement(context.getRandom(), List.of(Ending.values()));
    private final int messageCount = Draws.drawValue(context.getRandom(), 0, 3, 3, 80);
    private final int expirySeconds = Draws.drawValue(context.getRandom(), 0, 60);
    private final List<DeviceConnection> connections = new ArrayList<>();
    private int closedCount;
    private boolean isAccepted;
    private boolean isTakenOver;
    private boolean isFinished;

    Lifecycle(String clientId) {
      this.clientId = clientId;
    }

    void openConnection(boolean isFirst) {
      DeviceConnection.connect(
          context,
          (source, type, _, body) -> onPacket(source, type, body),
          _ -> finish(),
          RESPONSE_TIMEOUT,
          opened -> sendConnect(opened, isFirst),
          this::finish);
    }

    private void sendConnect(DeviceConnection opened, boolean isFirst) {
      connections.add(opened);
      WireWriter body =
          Packets.startConnect(clientId, isFirst ? QOS_1_WILL_FLAGS : 0, expirySeconds);
      if (isFirst) {
        Packets.writeString(
            Packets.writeString(body.writeByte(0), formatTopic()), formatValue("will"));
      }
      opened.sendPacket(Packets.encodePacket(Packets.CONNECT, 0, body));
      if (isFinished) {
        opened.close();
      }
    }

    private void onPacket(DeviceConnection source, int type, ByteBuffer body) {
      boolean isFirst = source.equals(connections.getFirst());
      if (type == Packets.CONNACK && body.get(1) != 0) {
        context.reportInvalidResponse(
            clientId + " got CONNACK reasonCode=" + Byte.toUnsignedInt(body.get(1)));
      } else if (type == Packets.CONNACK && isFirst) {
        isAccepted = true;
        IntStream.range(0, messageCount)
            .forEach(index -> sendMessage(source, Integer.toString(index)));
        endFirstConnection(source);
      } else if (type == Packets.CONNACK) {
        sendMessage(source, "successor");
        source.sendPacket(Packets.encodeEmpty(Packets.DISCONNECT));
        closeConnection(source);
      } else if (type == Packets.DISCONNECT && isFirst) {
        isTakenOver = Byte.toUnsignedInt(body.get(0)) == SESSION_TAKEN_OVER;
        closeConnection(source);
      } else if (type == Packets.PINGRESP && !isAccepted) {
        context.reportInvalidResponse(clientId + " got PINGRESP before CONNACK");
      }
    }

    private void closeConnection(DeviceConnection connection) {
      connection.close();
      isFinished |= ++closedCount == 2;
    }

    private void endFirstConnection(DeviceConnection first) {
      if (ending == Ending.TAKEOVER) {
        openConnection(false);
        return;
      }
      if (ending == Ending.DISCONNECT) {
        first.sendPacket(Packets.encodeEmpty(Packets.DISCONNECT));
      }
      finish();
    }

    private void sendMessage(DeviceConnection connection, String name) {
      WireWriter body = Packets.writeString(new WireWriter(), formatTopic()).writeByte(0);
      connection.sendPacket(
          Packets.encodePacket(
              Packets.PUBLISH, 0, body.writeRaw(formatValue(name).getBytes(UTF_8))));
    }

    private void finish() {
      isFinished = true;
      connections.forEach(DeviceConnection::close);
    }

    @Nullable String findProblem(Collection<String> log, boolean isFaultless) {
      List<String> stored =
          log.stream().filter(value -> value.startsWith(formatValue(""))).toList();
      List<String> expected = new ArrayList<>();
      IntStream.range(0, messageCount)
          .forEach(index -> expected.add(formatValue(Integer.toString(index))));
      // A fault can lose the DISCONNECT.
      if (ending != Ending.DISCONNECT || !isFaultless) {
        expected.add(formatValue("will"));
      }
      if (ending == Ending.TAKEOVER) {
        expected.add(formatValue("successor"));
      }
      boolean isRight =
          isFaultless
              ? stored.equals(expected) && isTakenOver == (ending == Ending.TAKEOVER)
              : stored.equals(expected.stream().filter(stored::contains).toList())
                  && (!isAccepted
                      || ending != Ending.CLOSE
                      || stored.contains(formatValue("will")));
      return isFinished && isRight
          ? null
          : "%s has ending=%s, isFinished=%s and isTakenOver=%s; stored=%s, expected=%s"
              .formatted(clientId, ending, isFinished, isTakenOver, stored, expected);
    }

    private String formatTopic() {
      return "$streams/" + STREAM + "/" + clientId;
    }

    private String formatValue(String name) {
      return clientId + ":" + name;
    }
  }
}

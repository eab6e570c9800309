package io.onelog.simulation.client.mqtt;

import io.onelog.core.codec.WireWriter;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.SimulatedLimits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Creates more persistent sessions than the smallest node has memory for. It checks that no leader
 * admits more than that, and that a session that was admitted always resumes. The other clients'
 * checkers show that it harms nobody.
 */
public final class SessionFloodClient implements Client {
  private static final int QUOTA_EXCEEDED = 0x97;
  private static final int USER_PROPERTY = 0x26;
  private static final int WILL_FLAG = 0b100;
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);

  /** A will with this many properties is small in the log, and costs 128 kB of the budget. */
  private static final int WILL_PROPERTY_COUNT = 1000;

  /** What these sessions leave of the budget holds the sessions of the other clients. */
  private static final int MAX_SESSION_COUNT = SimulatedLimits.SESSION_BYTES / 10 * 9 / 128_700;

  private final ClientContext context;
  private final BitSet admittedIndexes = new BitSet();
  private @Nullable DeviceConnection connection;
  private boolean isBusy;
  private int sessionIndex;

  public SessionFloodClient(ClientContext context) {
    this.context = context;
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    if (!isBusy) {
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

  /** Each connection is too short to be worth interrupting. */
  @Override
  public void injectFault() {}

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return null;
  }

  private void sendConnect(DeviceConnection opened) {
    connection = opened;
    sessionIndex = (sessionIndex + 1) % (MAX_SESSION_COUNT + 4);
    WireWriter properties =
        new WireWriter().writeByte(Packets.SESSION_EXPIRY_PROPERTY).writeInt(Integer.MAX_VALUE);
    WireWriter willProperties = new WireWriter();
    for (int count = 0; count < WILL_PROPERTY_COUNT; count++) {
      willProperties.writeByte(USER_PROPERTY).writeShort(0).writeShort(0);
    }
    WireWriter body = Packets.writeString(new WireWriter(), "MQTT");
    body.writeByte(5).writeByte(WILL_FLAG).writeShort(0).writeBytes(properties.getView());
    Packets.writeString(body, context.name() + sessionIndex).writeBytes(willProperties.getView());
    Packets.writeString(Packets.writeString(body, "flood"), "");
    opened.sendPacket(Packets.encodePacket(Packets.CONNECT, 0, body));
  }

  private void onPacket(DeviceConnection source, int type, int flags, ByteBuffer body) {
    if (type == Packets.CONNACK) {
      onConnAck(body.get() != 0, Byte.toUnsignedInt(body.get()));
      source.sendPacket(Packets.encodeEmpty(Packets.DISCONNECT));
    }
  }

  private void onConnAck(boolean isSessionPresent, int reasonCode) {
    boolean isRefused = reasonCode == QUOTA_EXCEEDED;
    if (admittedIndexes.get(sessionIndex)
        && (isRefused || (reasonCode == 0 && !isSessionPresent))) {
      context.reportInvalidResponse(
          "sessionIndex=%d did not resume: reasonCode=%d".formatted(sessionIndex, reasonCode));
    } else if (isRefused) {
      context.coverage().increment("mqtt.session_refused");
    } else if (reasonCode == 0) {
      admittedIndexes.set(sessionIndex);
      if (admittedIndexes.cardinality() > MAX_SESSION_COUNT) {
        context.reportInvalidResponse("admittedIndexes=" + admittedIndexes + " exceed the budget");
      }
    }
  }

  private void closeConnection() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    isBusy = false;
  }
}

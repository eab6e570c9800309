package io.onelog.simulation.client.mqtt;

import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.history.Event;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates MQTT 5 sessions under new client ids, and reports whether they still exist: a short one
 * after a random absence, and a long one after the refusal of a CONNECT that would have ended it.
 */
public final class SessionProbe implements Client {
  private static final Duration SHORT_EXPIRY = Duration.ofSeconds(6);
  private static final Duration LONG_EXPIRY = Duration.ofHours(1);

  /** Outlasts the time for which a gateway holds a CONNECT. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(40);

  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_SESSION_COUNT = 16;
  private static final int CLEAN_START_FLAG = 0b10;

  private enum Outcome {
    PRESENT,
    ABSENT,
    REFUSED,
    UNANSWERED
  }

  private final ClientContext context;
  private final Queue<String> longSessionIds = new ArrayDeque<>();
  private int startedCount;
  private int finishedCount;

  public SessionProbe(ClientContext context) {
    this.context = context;
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    if (!longSessionIds.isEmpty()) {
      sendCleanStart(longSessionIds.remove());
    }
    createSession(LONG_EXPIRY, MAX_SESSION_COUNT, longSessionIds::add);
    createSession(
        SHORT_EXPIRY,
        MAX_SESSION_COUNT / 2,
        clientId ->
            context.scheduleWithin(
                SHORT_EXPIRY.multipliedBy(2), () -> probeSession(clientId, SHORT_EXPIRY, false)));
  }

  @Override
  public void injectFault() {
    generateLoad();
  }

  /** An outcome that is still unknown at the end of a run is not checked. */
  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return null;
  }

  private void createSession(Duration expiry, int maxSessionCount, Consumer<String> onCreated) {
    if (startedCount - finishedCount >= maxSessionCount) {
      return;
    }
    String clientId = context.name() + startedCount++;
    context.recordEvent(new Event.SessionRequested(clientId));
    sendConnect(
        clientId,
        0,
        expiry,
        outcome -> {
          if (outcome == Outcome.ABSENT) {
            onCreated.accept(clientId);
          } else {
            finishSession(new Event.SessionAbandoned(clientId));
          }
        });
  }

  private void sendCleanStart(String clientId) {
    sendConnect(
        clientId,
        CLEAN_START_FLAG,
        Duration.ZERO,
        outcome -> {
          if (outcome == Outcome.REFUSED) {
            probeSession(clientId, LONG_EXPIRY, true);
          } else {
            finishSession(new Event.SessionAbandoned(clientId));
          }
        });
  }

  private void probeSession(String clientId, Duration expiry, boolean wasCleanStartRefused) {
    sendConnect(
        clientId,
        0,
        expiry,
        outcome -> {
          if (outcome == Outcome.PRESENT || outcome == Outcome.ABSENT) {
            finishSession(
                new Event.SessionProbed(
                    clientId, expiry, wasCleanStartRefused, outcome == Outcome.PRESENT));
          } else {
            context.scheduleWithin(
                MAX_RETRY_DELAY, () -> probeSession(clientId, expiry, wasCleanStartRefused));
          }
        });
  }

  private void finishSession(Event outcome) {
    finishedCount++;
    context.recordEvent(outcome);
  }

  /** Sends one CONNECT, and closes the socket at its outcome. */
  private void sendConnect(
      String clientId, int flags, Duration expiry, Consumer<Outcome> callback) {
    List<DeviceConnection> opened = new ArrayList<>(1);
    Consumer<Outcome> finish =
        outcome -> {
          opened.forEach(DeviceConnection::close);
          callback.accept(outcome);
        };
    DeviceConnection.connect(
        context,
        (_, _, _, connAck) -> finish.accept(decodeOutcome(connAck)),
        _ -> finish.accept(Outcome.UNANSWERED),
        RESPONSE_TIMEOUT,
        connection -> {
          opened.add(connection);
          connection.sendPacket(
              Packets.encodePacket(
                  Packets.CONNECT,
                  0,
                  Packets.startConnect(clientId, flags, (int) expiry.toSeconds())));
        },
        () -> finish.accept(Outcome.UNANSWERED));
  }

  private static Outcome decodeOutcome(ByteBuffer connAck) {
    if (connAck.get(1) != 0) {
      return Outcome.REFUSED;
    }
    return connAck.get(0) == 0 ? Outcome.ABSENT : Outcome.PRESENT;
  }
}

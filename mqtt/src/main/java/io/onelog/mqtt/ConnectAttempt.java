package io.onelog.mqtt;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.net.Connection;
import io.onelog.mqtt.codec.ConnectPacket;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.session.Login;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One CONNECT on its way through {@link ConnectSequencer}, {@link ConnectAdmission} and
 * authentication. It exists until CONNACK or the close.
 */
final class ConnectAttempt {
  /**
   * A wrong password is refused at a multiple of this time after its CONNECT. Users and devices are
   * checked in different ways, whose durations would reveal which user names exist.
   */
  private static final long REFUSAL_INTERVAL_NANOS = 250_000_000L;

  private final GatewayContext context;
  private final MqttConnection connection;
  private final Connection socket;
  private final ConnectRequest request;
  private final long arrivalNanos;
  private long turnStartNanos;
  private boolean isAdmitted;
  private boolean hasStaleRules;
  private boolean holdsSlot;
  private boolean isAuthenticated;
  private @Nullable Cancellable announcement;
  private @Nullable Cancellable queueReport;

  ConnectAttempt(
      GatewayContext context,
      MqttConnection connection,
      Connection socket,
      ConnectRequest request) {
    this.context = context;
    this.connection = connection;
    this.socket = socket;
    this.request = request;
    this.arrivalNanos = context.pauseDetector.getEarliestArrivalNanos(socket);
    this.turnStartNanos = arrivalNanos;
  }

  /** Decodes a CONNECT, and applies the client's version and limits to {@code output}. */
  static ConnectRequest decodeRequest(
      GatewayContext context, PacketOutput output, ByteBuffer data, int packetBytes) {
    ProtocolVersion version = context.connectDecoder.decodeVersion(data, packetBytes);
    output.setVersion(version);
    ConnectPacket packet = context.connectDecoder.decodeRemainder(version);
    output.setMaxPacketBytes(packet.maxPacketBytes());
    output.setTopicAliasMaximum(packet.topicAliasMaximum());
    return ConnectRequest.negotiate(
        version, packet, context.config.client(), context.loop.getRandom());
  }

  long getArrivalNanos() {
    return arrivalNanos;
  }

  long getTurnStartNanos() {
    return turnStartNanos;
  }

  void setTurnStartNanos(long turnStartNanos) {
    this.turnStartNanos = turnStartNanos;
  }

  /** Called by {@link ConnectSequencer} once the client id's earlier connects are answered. */
  void requestAdmission() {
    long delayNanos =
        context.clientHistory.hadBriefConnection(request.clientId())
            ? context.admission.reserveReconnectTurn(this)
            : 0;
    if (delayNanos > 0) {
      onQueued();
      context.loop.schedule(
          Duration.ofNanos(delayNanos),
          () -> {
            context.pauseDetector.check();
            enqueueIfOpen();
          });
    } else if (!enqueueIfOpen()) {
      return;
    }
    if (connection.hasPacketsBeforeSession()) {
      announcement = context.sessionClient.announceConnect(request.clientId(), turnStartNanos);
    }
  }

  /** Returns false if the queue has refused the CONNECT. */
  private boolean enqueueIfOpen() {
    boolean isRefused = !connection.isClosed() && !context.admission.enqueue(this);
    if (isRefused) {
      connection.close(CloseCause.CONNECT_OVERLOAD);
    }
    return !isRefused;
  }

  /** Called wherever the CONNECT has to wait, so that its session does not expire meanwhile. */
  void onQueued() {
    if (queueReport == null && !connection.isClosed()) {
      queueReport = context.sessionClient.reportQueuedConnect(request.clientId(), arrivalNanos);
    }
  }

  /** Lets another CONNECT be admitted, even if this one is unanswered. */
  void releaseSlot() {
    if (queueReport != null) {
      queueReport.cancel();
      queueReport = null;
    }
    if (holdsSlot) {
      holdsSlot = false;
      context.admission.releaseSlot();
    }
  }

  /** Called by {@link ConnectAdmission} when the CONNECT may go to its session shard. */
  void onAdmitted() {
    isAdmitted = true;
    holdsSlot = true;
    if (context.authenticator == null) {
      connection.startSession(request, Login.ANONYMOUS);
    } else {
      hasStaleRules = !context.authenticator.isUpToDate();
      if (context.authenticator.authenticate(request, socket, this::finishAuthentication)) {
        // Otherwise guesses at a user's password could take the slots of all devices.
        releaseSlot();
      }
      if (!isAuthenticated) {
        onQueued();
      }
    }
  }

  /** Returns {@code cause}, or a retriable cause if outdated users or rules may have led to it. */
  CloseCause adjustCloseCause(CloseCause cause) {
    return hasStaleRules && cause.dependsOnAccessControl() ? CloseCause.STALE_RULES : cause;
  }

  /** Runs {@code refusal} at the end of a refusal interval, counted from {@code startNanos}. */
  void delayRefusal(long startNanos, Runnable refusal) {
    long waitedNanos = context.loop.getMonotonicNanos() - startNanos;
    socket.setReadEnabled(false);
    context.loop.schedule(
        Duration.ofNanos(REFUSAL_INTERVAL_NANOS - waitedNanos % REFUSAL_INTERVAL_NANOS), refusal);
  }

  /** Called once, when the connection has been established or closed. */
  void leaveQueues() {
    if (announcement != null && connection.isClosed()) {
      announcement.cancel();
    }
    releaseSlot();
    if (!isAdmitted) {
      context.admission.cancel(this);
    }
    context.sequencer.removeAttempt(request.clientId(), this, connection.isEstablished());
  }

  private void finishAuthentication(ClientAuthenticator.Outcome outcome) {
    isAuthenticated = true;
    // The gateway may have been paused while a worker thread checked the credential.
    if (connection.isClosed() || context.pauseDetector.check()) {
      return;
    }
    switch (outcome) {
      case ClientAuthenticator.Refused refused -> connection.close(refused.cause());
      case ClientAuthenticator.Accepted accepted -> {
        connection.grantAccess(accepted);
        connection.startSession(request, accepted.login());
      }
    }
  }
}

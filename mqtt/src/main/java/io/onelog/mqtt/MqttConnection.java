package io.onelog.mqtt;

import static io.onelog.core.Invariants.checkInvariant;
import static io.onelog.mqtt.ProgressCheck.NO_DEADLINE;
import static java.util.Objects.requireNonNull;

import io.onelog.core.net.Connection;
import io.onelog.mqtt.ConnectionPhase.Event;
import io.onelog.mqtt.codec.DisconnectPacket;
import io.onelog.mqtt.codec.PacketType;
import io.onelog.mqtt.codec.ProtocolViolationException;
import io.onelog.mqtt.codec.ReasonCode;
import io.onelog.session.Login;
import io.onelog.session.PendingWork;
import io.onelog.stream.record.Slice;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of one client's connection: its {@link ConnectionPhase}, timeouts and close. */
final class MqttConnection extends PacketInput {
  private static final Logger LOG = LoggerFactory.getLogger(MqttConnection.class);

  /** A client is disconnected after one and a half keep-alive intervals. */
  private static final long KEEP_ALIVE_NANOS_PER_SECOND = 1_500_000_000L;

  /** The next CONNECT of a client whose connection was shorter may be paced. */
  private static final long BRIEF_CONNECTION_NANOS = 1_000_000_000L;

  /** Why the connection is closed, and what the client is told. */
  private record CloseRequest(
      CloseCause cause, @Nullable ReasonCode reason, @Nullable String description) {}

  private final PacketOutput output;
  private ConnectionPhase phase = ConnectionPhase.AWAITING_CONNECT;
  private ConnectionAccess access = ConnectionAccess.UNCHECKED;

  /** Set in {@link ConnectionPhase#CONNECTING}. */
  private @Nullable ConnectAttempt connectAttempt;

  /** Set once the CONNECT goes to its session shard. */
  private @Nullable ClientSession session;

  /** The session's publisher from CONNACK on, so that a reading does not load the session. */
  private @Nullable InboundPublisher publisher;

  /** Set in the phases that discard input. */
  private @Nullable CloseRequest deferredClose;

  private @Nullable ProgressCheck progressCheck;
  private int tableIndex;
  private int keepAliveSeconds;
  private long establishedNanos;

  /** The memory of the CONNECT, SUBSCRIBE or UNSUBSCRIBE that waits for its reply. */
  private int pendingRequestBytes;

  private boolean isWritable = true;

  MqttConnection(GatewayContext context, Connection socket) {
    super(context, socket);
    this.output = new PacketOutput(context, socket);
  }

  @Override
  ConnectionPhase getPhase() {
    return phase;
  }

  boolean isEstablished() {
    return phase.isEstablished();
  }

  int getTableIndex() {
    return tableIndex;
  }

  void setTableIndex(int tableIndex) {
    this.tableIndex = tableIndex;
  }

  long getUnsentOutputBytes() {
    return socket.getOutputMemoryBytes();
  }

  @Override
  long getUnhandledInputBytes() {
    return super.getUnhandledInputBytes() + pendingRequestBytes;
  }

  void setPendingRequestBytes(int sizeBytes) {
    pendingRequestBytes = sizeBytes;
    context.bufferBudget.addBytes(sizeBytes);
  }

  /** Requires an unanswered CONNECT. */
  ConnectAttempt getConnectAttempt() {
    return requireNonNull(connectAttempt);
  }

  boolean hasPacketsBeforeSession() {
    return session == null && hasDeferredPackets();
  }

  /** Returns whether a session shard may have accepted this connection for {@code clientId}. */
  boolean hasClientId(String clientId) {
    return session != null && session.getClientId().equals(clientId);
  }

  @Override
  public int prefetchState() {
    return super.prefetchState()
        + output.prefetchState()
        + (publisher == null ? 0 : publisher.prefetchInputState());
  }

  @Override
  public void onDrained() {
    if (output.isCongested()) {
      output.clearCongestion();
      updateFlowControl();
    }
  }

  @Override
  void handleFirstPacket(PacketType type, ByteBuffer packet, int packetBytes) {
    if (type != PacketType.CONNECT) {
      throw ProtocolViolationException.createProtocolError(type + " precedes CONNECT");
    }
    if (context.pauseDetector.check()) {
      return;
    }
    ConnectRequest request = ConnectAttempt.decodeRequest(context, output, packet, packetBytes);
    setProtocolVersion(output.getVersion());
    connectAttempt = new ConnectAttempt(context, this, socket, request);
    keepAliveSeconds = request.keepAliveSeconds();
    setPendingRequestBytes(request.estimateMemoryBytes(packetBytes));
    applyEvent(Event.CONNECT_RECEIVED);
    socket.setAwaitingServer(true);
    suspend(WaitReason.SESSION);
    context.connections.requestCheck(this);
    context.sequencer.addAttempt(request.clientId(), connectAttempt);
  }

  @Override
  WaitReason handlePacket(PacketType type, ByteBuffer packet, int packetBytes, long ageNanos) {
    if (type == PacketType.PUBLISH) {
      return requireNonNull(publisher).handlePublish(packet, packetBytes, ageNanos);
    }
    if (type == PacketType.PUBREL) {
      return requireNonNull(publisher).handleRelease(packet, packetBytes);
    }
    return requireNonNull(session).handlePacket(type, packet, packetBytes);
  }

  @Override
  void rejectPacket(ProtocolViolationException violation) {
    LOG.debug("Closing {}: {}", socket.getRemoteAddress(), violation.getMessage());
    ReasonCode reason = violation.getReasonCode();
    context.metrics.countInvalidPacket(reason);
    CloseRequest request =
        new CloseRequest(CloseCause.PROTOCOL_VIOLATION, reason, violation.getMessage());
    // Without its acknowledgments, the client would resend the same backlog on every connection.
    if (reason == ReasonCode.RECEIVE_MAXIMUM_EXCEEDED
        && tryApplyEvent(Event.RECEIVE_MAXIMUM_EXCEEDED)) {
      deferredClose = request;
      updateFlowControl();
      startPhaseTimeout(context.config.timeouts().holdTimeout());
    } else {
      close(request, null);
    }
  }

  /** Pauses or resumes reading and deliveries to match the connection's queues, rate and phase. */
  @Override
  void updateFlowControl() {
    if (isClosed()) {
      return;
    }
    boolean wasAwaitingPackets = isAwaitingPackets();
    updateReading(output.isReplyQueueFull());
    if (wasAwaitingPackets != isAwaitingPackets()) {
      context.connections.requestCheck(this);
    }
    boolean shouldWrite =
        phase == ConnectionPhase.ESTABLISHED && !output.isCongested() && !isSocketClosed();
    if (shouldWrite != isWritable && isEstablished()) {
      isWritable = shouldWrite;
      requireNonNull(session).setWritable(shouldWrite);
    }
  }

  @Override
  void onInputProgress() {
    if (isClosed()) {
      context.idleSockets.expediteClose(this);
    }
    requestProgressCheck();
  }

  @Override
  void onInputEnded() {
    long nowNanos = context.loop.getCycleNanos();
    context.resumePacer.recordClientClose(nowNanos, nowNanos - getHoldStartNanos(nowNanos));
    close(CloseCause.SOCKET_CLOSED);
  }

  /** Called by the publisher for each outcome, and if {@code isLast}, it has no write in flight. */
  void onWriteCompleted(boolean isLast) {
    if (isLast && getWaitReason() == WaitReason.EARLIER_WRITES) {
      context.loop.execute(() -> resume(WaitReason.EARLIER_WRITES));
    }
    requestProgressCheck();
  }

  void grantAccess(ClientAuthenticator.Accepted accepted) {
    access = new ConnectionAccess(accepted.permissions(), accepted.token());
    if (access.isDevice()) {
      rateLimiter.setShared(context.deviceRateLimiting);
    }
  }

  void startSession(ConnectRequest request, Login login) {
    session = new ClientSession(context, this, output, request, login);
  }

  /** Returns whether the client may publish to {@code topic}, which is in {@code streamId}. */
  boolean canPublish(int streamId, Slice topic) {
    return access.canPublish(streamId, topic);
  }

  void checkAccess() {
    access.checkLogin(context, this);
  }

  /** Closes the connection if a session shard may have accepted it for {@code revokedClientId}. */
  void revokeLogin(String revokedClientId) {
    if (hasClientId(revokedClientId)) {
      close(isEstablished() ? CloseCause.REVOKED : CloseCause.CREDENTIAL_CHANGED);
    }
  }

  /** No commit paces a refused publish, so each KiB of it counts as a control packet. */
  void countRefusedPublish(int sizeKib) {
    rateLimiter.countControlPackets(sizeKib);
  }

  /** Called after CONNACK has been sent. */
  void onEstablished(InboundPublisher sessionPublisher) {
    publisher = sessionPublisher;
    applyEvent(Event.SESSION_ACCEPTED);
    pendingRequestBytes = 0;
    establishedNanos = context.loop.getCycleNanos();
    socket.markAuthenticated();
    if (keepAliveSeconds == 0) {
      socket.enableTcpKeepAlive();
    }
    context.clientHistory.restoreUsage(getClientId(), rateLimiter);
    restartIdleTime();
    context.metrics.establishedConnections.increment();
    finishConnect();
    context.connections.requestCheck(this);
    resume(WaitReason.SESSION);
  }

  /** A client may publish, close and connect again before this gateway has read its publishes. */
  void onTakenOver() {
    saveRateUsage();
    if (!tryApplyEvent(Event.SESSION_TAKEN_OVER)) {
      return;
    }
    liftRateLimit();
    // The session shard answers no call of a displaced connection.
    if (getWaitReason() == WaitReason.SUBSCRIPTION) {
      requireNonNull(publisher).skipPublishesBehindLostCall();
      resume(WaitReason.SUBSCRIPTION);
    }
    resume(WaitReason.SHARD_OPENING);
    if (phase == ConnectionPhase.DRAINING_INPUT) {
      startPhaseTimeout(ClientSession.INPUT_DRAIN_TIMEOUT);
    }
  }

  /** Reads the backlog of a connection that is about to end, for a limited time. */
  void liftRateLimit() {
    if (isEstablished()) {
      exemptFromRateLimit(getClientId());
      context.loop.execute(() -> resume(WaitReason.PACING));
    }
  }

  /** Starts no further exchange, and returns whether a close would now interrupt none. */
  boolean finishExchanges() {
    if (session == null || !isEstablished()) {
      return session == null;
    }
    if (tryApplyEvent(Event.GATEWAY_STOPPING)) {
      updateFlowControl();
    }
    return requireNonNull(publisher).finishExchanges()
        && !session.hasOpenDelivery()
        && getWaitReason() == WaitReason.NONE
        && !hasUnhandledInput();
  }

  /**
   * Closes the connection if a timeout has expired, and otherwise returns the earliest time at
   * which one can. A timeout that is not running counts as if it started now. Time for which the
   * gateway was paused or did not read is not held against the client.
   */
  long checkTimeouts(long nowNanos) {
    if (deferredClose != null) {
      return access.checkToken(context, this, nowNanos);
    }
    MqttConfig.Timeouts timeouts = context.config.timeouts();
    if (phase == ConnectionPhase.AWAITING_CONNECT) {
      long timeoutNanos = timeouts.connectTimeout().toNanos();
      return checkTimeout(getLastPacketNanos(), timeoutNanos, nowNanos, CloseCause.CONNECT_TIMEOUT);
    }
    long loginExpiryNanos = access.checkToken(context, this, nowNanos);
    long holdStartNanos = getHoldStartNanos(nowNanos);
    long holdNanos = timeouts.holdTimeout().toNanos();
    long lastReadNanos = output.sampleLastReadNanos(nowNanos);
    long writeNanos = timeouts.writeTimeout().toNanos();
    long nextNanos =
        Math.min(
            checkTimeout(holdStartNanos, holdNanos, nowNanos, CloseCause.HOLD_TIMEOUT),
            checkTimeout(lastReadNanos, writeNanos, nowNanos, CloseCause.WRITE_TIMEOUT));
    nextNanos = Math.min(nextNanos, loginExpiryNanos);
    if (isEstablished() && keepAliveSeconds > 0 && isAwaitingPackets()) {
      long timeoutNanos = keepAliveSeconds * KEEP_ALIVE_NANOS_PER_SECOND;
      long activityNanos = getLastUploadNanos();
      if (activityNanos + timeoutNanos <= nowNanos) {
        activityNanos = Math.max(activityNanos, output.sampleLastDownloadNanos(nowNanos));
      }
      return Math.min(
          nextNanos,
          checkTimeout(activityNanos, timeoutNanos, nowNanos, CloseCause.KEEP_ALIVE_TIMEOUT));
    }
    return nextNanos;
  }

  /** Closes the connection, after a search of its unread input if {@code cause} allows one. */
  void closeOnTimeout(CloseCause cause) {
    if (deferredClose != null) {
      return;
    }
    if (cause.getInputDiscardTimeout().isPositive() && isEstablished() && hasUnreadInput()) {
      deferredClose = createCloseRequest(cause);
      startDiscardingInput(Event.CLOSE_DEFERRED);
    } else {
      close(cause);
    }
  }

  /** Closes the connection, unless it is closed already. */
  void close(CloseCause cause) {
    close(createCloseRequest(cause), null);
  }

  void closeOnDisconnect(DisconnectPacket packet) {
    close(createCloseRequest(CloseCause.CLIENT_DISCONNECT), packet);
  }

  /** Unless the result is empty, {@code observer} runs after the next event that may change it. */
  PendingWork watchPendingWork(Runnable observer) {
    long nowNanos = context.loop.getMonotonicNanos();
    PendingWork work =
        new PendingWork(
            hasUnhandledSessionPackets(),
            requireNonNull(publisher).getPendingWriteDeadlineNanos() > nowNanos
                || hasUnhandledInput());
    if (!work.isEmpty()) {
      getOrCreateProgressCheck().setObserver(observer);
      scheduleProgressCheck(nowNanos);
    }
    return work;
  }

  /** Returns since when the client has waited for the cluster, or {@code nowNanos}. */
  private long getHoldStartNanos(long nowNanos) {
    return Math.min(
        getWaitStartNanos(nowNanos),
        publisher == null ? nowNanos : publisher.getWaitStartNanos(nowNanos));
  }

  /** Returns whether the client awaits no answer, and its socket holds no bytes. */
  private boolean isIdle() {
    long nowNanos = context.loop.getMonotonicNanos();
    return isAwaitingPackets()
        && getHoldStartNanos(nowNanos) == nowNanos
        && getUnhandledInputBytes() == 0
        && getUnsentOutputBytes() == 0;
  }

  private String getClientId() {
    return requireNonNull(session).getClientId();
  }

  private boolean tryApplyEvent(Event event) {
    ConnectionPhase successor = phase.findSuccessor(event);
    if (successor == null) {
      return false;
    }
    phase = successor;
    if (progressCheck != null) {
      progressCheck.clearPhaseTimeout();
      progressCheck.requestCheck();
    }
    return true;
  }

  private void applyEvent(Event event) {
    checkInvariant(tryApplyEvent(event), "event=%s is invalid in phase=%s", event, phase);
  }

  private void startDiscardingInput(Event event) {
    applyEvent(event);
    restartIdleTime();
    liftRateLimit();
    startPhaseTimeout(requireNonNull(deferredClose).cause().getInputDiscardTimeout());
  }

  private void startPhaseTimeout(Duration timeout) {
    getOrCreateProgressCheck().setPhaseTimeout(timeout);
    requestProgressCheck();
    endPhaseIfDue();
  }

  private ProgressCheck getOrCreateProgressCheck() {
    if (progressCheck == null) {
      progressCheck = new ProgressCheck(context.loop, this::checkProgress);
    }
    return progressCheck;
  }

  private void requestProgressCheck() {
    if (progressCheck != null) {
      progressCheck.requestCheck();
    }
  }

  private void checkProgress() {
    long nowNanos = context.loop.getMonotonicNanos();
    endPhaseIfDue();
    if (phase == ConnectionPhase.ESTABLISHED || phase == ConnectionPhase.CLOSED) {
      // An observer that still waits creates another check.
      getOrCreateProgressCheck().scheduleCheck(NO_DEADLINE);
      progressCheck = null;
    } else {
      scheduleProgressCheck(nowNanos);
    }
  }

  /**
   * Covers the conditions that were evaluated at {@code checkedNanos} and change with time alone.
   */
  private void scheduleProgressCheck(long checkedNanos) {
    long idleNanos = getInputIdleDeadlineNanos();
    long writeNanos = requireNonNull(publisher).getPendingWriteDeadlineNanos();
    getOrCreateProgressCheck()
        .scheduleCheck(
            Math.min(
                idleNanos > checkedNanos ? idleNanos : NO_DEADLINE,
                writeNanos > checkedNanos ? writeNanos : NO_DEADLINE));
  }

  private void endPhaseIfDue() {
    boolean hasTimedOut = progressCheck != null && progressCheck.hasPhaseTimedOut();
    switch (phase) {
      case DRAINING_INPUT -> {
        if (hasTimedOut || !hasUnhandledInput()) {
          closeOnTimeout(CloseCause.TAKEN_OVER);
        }
      }
      case FLUSHING_ACKNOWLEDGMENTS -> {
        if (hasTimedOut || !requireNonNull(publisher).hasWritesInFlight()) {
          startDiscardingInput(Event.WRITES_COMPLETED);
        }
      }
      case DISCARDING_INPUT -> {
        if (hasTimedOut || hasReadLastPacket()) {
          close(requireNonNull(deferredClose), null);
        }
      }
      case DRAINING_WRITES -> {
        if (!requireNonNull(publisher).hasWritesInFlight()) {
          applyEvent(Event.WRITES_COMPLETED);
          context.drainingConnections.remove(this);
        }
      }
      case AWAITING_CONNECT, CONNECTING, ESTABLISHED, FINISHING_EXCHANGES, CLOSED -> {}
    }
  }

  /** Passes the use of the rate limits on to the client's next connection. */
  private void saveRateUsage() {
    context.clientHistory.saveUsage(getClientId(), rateLimiter);
  }

  private void finishConnect() {
    if (connectAttempt != null) {
      connectAttempt.leaveQueues();
      connectAttempt = null;
    }
  }

  private long checkTimeout(long startNanos, long timeoutNanos, long nowNanos, CloseCause cause) {
    long deadlineNanos =
        Math.max(startNanos, context.pauseDetector.getLastPauseEndNanos()) + timeoutNanos;
    if (deadlineNanos <= nowNanos) {
      closeOnTimeout(cause);
    }
    return deadlineNanos;
  }

  private CloseRequest createCloseRequest(CloseCause requestedCause) {
    CloseCause cause =
        connectAttempt == null ? requestedCause : connectAttempt.adjustCloseCause(requestedCause);
    ReasonCode reason = session == null ? cause.getRefusalCode() : session.selectReasonCode(cause);
    return new CloseRequest(cause, phase == ConnectionPhase.AWAITING_CONNECT ? null : reason, null);
  }

  private void close(CloseRequest request, @Nullable DisconnectPacket disconnect) {
    boolean wasEstablished = isEstablished();
    boolean mayDelayClose = wasEstablished && request.cause().isCausedByOutage() && isIdle();
    if (!tryApplyEvent(Event.SOCKET_RELEASED)) {
      return;
    }
    CloseCause cause = request.cause();
    if (cause.isBadSecret()) {
      long connectNanos = getWaitStartNanos(context.loop.getMonotonicNanos());
      getConnectAttempt().delayRefusal(connectNanos, () -> closeSocket(request, false));
    } else if (mayDelayClose) {
      context.idleSockets.addSocket(this, () -> closeSocket(request, true));
    } else {
      closeSocket(request, wasEstablished);
    }
    if (session != null) {
      ByteBuffer deferredDisconnect =
          wasEstablished && !cause.isCausedByPacket() ? findDeferredDisconnect() : null;
      session.detach(
          cause,
          deferredDisconnect == null
              ? disconnect
              : session.tryDecodeDisconnect(deferredDisconnect));
    }
    clearInput();
    finishConnect();
    context.connections.remove(this);
    context.metrics.countClosedConnection(cause);
    if (wasEstablished) {
      saveRateUsage();
      context.clientHistory.recordConnectionEnd(
          getClientId(), context.loop.getCycleNanos() - establishedNanos < BRIEF_CONNECTION_NANOS);
      endPhaseIfDue();
    }
    if (phase == ConnectionPhase.DRAINING_WRITES) {
      context.drainingConnections.add(this);
      getOrCreateProgressCheck().requestCheck();
    }
  }

  private void closeSocket(CloseRequest request, boolean wasEstablished) {
    ReasonCode reason = request.reason();
    if (reason != null) {
      output.sendCloseReason(wasEstablished, reason, request.description());
    }
    if (request.cause() == CloseCause.BUFFER_OVERLOAD || output.isCongested()) {
      socket.abort();
    } else if (!isSocketClosed()) {
      context.bufferBudget.closeSocket(socket);
    }
  }
}

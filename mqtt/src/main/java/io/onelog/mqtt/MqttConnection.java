package io.onelog.mqtt;

import static java.util.Objects.requireNonNull;

import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.IncompleteFrame;
import io.onelog.core.net.InputState;
import io.onelog.core.net.RateLimiter;
import io.onelog.mqtt.codec.FixedHeader;
import io.onelog.mqtt.codec.PacketType;
import io.onelog.mqtt.codec.ProtocolViolationException;
import io.onelog.mqtt.codec.ReasonCode;
import io.onelog.session.ClientState;
import io.onelog.session.Login;
import io.onelog.stream.record.Slice;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of one client's socket: framing, packet order, flow control and timeouts.
 *
 * <p>While the connection is <em>suspended</em>, exactly one callback is outstanding that will call
 * {@link #resume}, and packets are deferred, except those that {@link ClientSession#isUnordered}
 * allows. Deferred packets are handled even if the client has closed its socket meanwhile, since a
 * client may send PUBLISH and DISCONNECT and leave without waiting.
 */
final class MqttConnection implements ConnectionHandler {
  private static final Logger LOG = LoggerFactory.getLogger(MqttConnection.class);

  /** A client is disconnected after one and a half keep-alive intervals. */
  private static final long KEEP_ALIVE_NANOS_PER_SECOND = 1_500_000_000L;

  /** After this time without a packet, a client's send buffer counts as empty. */
  private static final long INPUT_IDLE_NANOS = Duration.ofMillis(500).toNanos();

  private enum State {
    AWAITING_CONNECT,
    AWAITING_SESSION,
    ESTABLISHED,
    CLOSED
  }

  private final GatewayContext context;
  private final Connection socket;
  private final PacketOutput output;
  private final RateLimiter rateLimiter;
  private State state = State.AWAITING_CONNECT;
  private ConnectionAccess access = ConnectionAccess.UNCHECKED;

  /** Set from CONNECT until CONNACK or the close. */
  private @Nullable ConnectAttempt connectAttempt;

  private @Nullable ClientSession session;
  private @Nullable DeferredPackets deferred;
  private @Nullable RateLimitExemption exemption;

  /** The session's publisher from CONNACK on, so that a reading does not load the session. */
  private @Nullable InboundPublisher publisher;

  /** Null until the CONNECT goes to its session shard. */
  private @Nullable String clientId;

  private int tableIndex;
  private int keepAliveSeconds;
  private int receiveBufferBytes;
  private @Nullable IncompleteFrame incompletePacket;

  /** The memory of the CONNECT, SUBSCRIBE or UNSUBSCRIBE that waits for its reply. */
  private int pendingRequestBytes;

  /** The pauses of reading whose buffered bytes the socket has not offered again. */
  private int unfinishedPauseCount;

  private long lastPacketNanos;
  private long suspendedSinceNanos;
  private boolean isSuspended;
  private boolean isWaitingForTurn;
  private boolean isReading = true;
  private boolean isWritable = true;
  private boolean isSocketClosed;
  private boolean hasDeferredDisconnect;
  private boolean hasDelayedInput;

  /** Set from {@link #closeWhen} on. */
  private boolean isClosing;

  MqttConnection(GatewayContext context, Connection socket) {
    this.context = context;
    this.socket = socket;
    this.output = new PacketOutput(context, socket);
    this.lastPacketNanos = context.loop.getMonotonicNanos();
    this.rateLimiter =
        new RateLimiter(context.rateLimiting, lastPacketNanos, this::updateFlowControl);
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

  long getPacketGrowingSinceNanos() {
    return IncompleteFrame.getGrowingSinceNanos(incompletePacket, context.loop.getCycleNanos());
  }

  long getUnhandledInputBytes() {
    return receiveBufferBytes
        + pendingRequestBytes
        + (deferred == null ? 0L : deferred.getSizeBytes());
  }

  void setPendingRequestBytes(int sizeBytes) {
    pendingRequestBytes = sizeBytes;
    context.bufferBudget.addBytes(sizeBytes);
  }

  /** Requires an unanswered CONNECT. */
  ConnectAttempt getConnectAttempt() {
    return requireNonNull(connectAttempt);
  }

  /** Returns whether the sender of the CONNECT is still there. */
  ClientState pollClientState() {
    ClientState openState = hasDeferredDisconnect ? ClientState.DISCONNECTING : ClientState.WAITING;
    return switch (isSocketClosed ? InputState.CLOSED : socket.pollInputState()) {
      case IDLE -> openState;
      case READABLE -> isReading ? ClientState.UNDETERMINED : openState;
      case CLOSED -> deferred == null ? ClientState.UNDETERMINED : ClientState.CLOSED;
    };
  }

  /** Returns whether packets that have reached this host may still be handled. */
  boolean hasUnhandledInput() {
    return !isClosed() && (deferred != null || hasUnreadInput());
  }

  /** As {@link #hasUnhandledInput}, without the deferred packets that need no session. */
  boolean hasUnhandledSessionPackets() {
    return isClosing
        || (deferred != null && deferred.hasSessionPacket())
        || (!isSocketClosed && hasUnreadInput());
  }

  /** The rest of a throttled burst may still be in the client's send buffer. */
  private boolean hasUnreadInput() {
    return unfinishedPauseCount > 0
        || socket.hasUnreadInput()
        || (exemption != null && exemption.isInUse() && !isInputIdle());
  }

  private boolean isInputIdle() {
    return context.loop.getMonotonicNanos() - lastPacketNanos >= INPUT_IDLE_NANOS;
  }

  boolean hasPacketsBeforeSession() {
    return session == null && deferred != null;
  }

  boolean isEstablished() {
    return state == State.ESTABLISHED;
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  @Override
  public int prefetchState() {
    return receiveBufferBytes
        + rateLimiter.prefetchState()
        + output.prefetchState()
        + (publisher == null ? 0 : publisher.prefetchInputState());
  }

  @Override
  public void onData(ByteBuffer data) {
    int startPosition = data.position();
    try {
      receivePackets(data);
    } catch (ProtocolViolationException violation) {
      reject(violation);
    }
    IncompleteFrame previous = data.position() == startPosition ? incompletePacket : null;
    incompletePacket =
        IncompleteFrame.recordProgress(previous, data.remaining(), context.loop.getCycleNanos());
    // An emptied receive buffer is released next, which enforces the limit without it.
    if (data.hasRemaining() || receiveBufferBytes == 0) {
      context.bufferBudget.enforceLimit();
    }
    if (isClosed()) {
      data.position(data.limit());
    } else if (data.position() != startPosition) {
      lastPacketNanos = context.loop.getCycleNanos();
      updateFlowControl();
    }
  }

  @Override
  public void onInputMemoryChanged(int deltaBytes) {
    receiveBufferBytes += deltaBytes;
    context.bufferBudget.addBytes(Math.max(0, deltaBytes));
    context.bufferBudget.enforceLimit();
  }

  @Override
  public void onDrained() {
    if (output.isCongested()) {
      output.clearCongestion();
      updateFlowControl();
    }
  }

  @Override
  public void onClosed() {
    isSocketClosed = true;
    receiveBufferBytes = 0;
    context.bufferBudget.removeClosedSocket(socket);
    if (deferred == null) {
      close(CloseCause.SOCKET_CLOSED);
    } else {
      updateFlowControl();
    }
  }

  void grantAccess(ClientAuthenticator.Accepted accepted) {
    access = new ConnectionAccess(accepted.permissions(), accepted.token());
    if (access.isDevice()) {
      rateLimiter.setShared(context.deviceRateLimiting);
    }
  }

  void startSession(ConnectRequest request, Login login) {
    clientId = request.clientId();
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
    if (revokedClientId.equals(clientId)) {
      close(isEstablished() ? CloseCause.REVOKED : CloseCause.CREDENTIAL_CHANGED);
    }
  }

  /** Called after CONNACK has been sent. */
  void onEstablished(InboundPublisher sessionPublisher) {
    publisher = sessionPublisher;
    state = State.ESTABLISHED;
    pendingRequestBytes = 0;
    socket.markAuthenticated();
    context.clientHistory.restoreUsage(requireNonNull(clientId), rateLimiter);
    lastPacketNanos = context.loop.getMonotonicNanos();
    context.metrics.establishedConnections.increment();
    finishConnect();
    context.connections.requestCheck(this);
    resume();
  }

  /** No commit paces a refused publish, so each KiB of it counts as a control packet. */
  void countRefusedPublish(int sizeKib) {
    rateLimiter.countControlPackets(sizeKib);
  }

  /** Passes the use of the rate limits on to the client's next connection. */
  void saveRateUsage() {
    context.clientHistory.saveUsage(requireNonNull(clientId), rateLimiter);
  }

  /** Reads the backlog of a connection that is about to end, for a limited time. */
  void liftRateLimit() {
    if (!isEstablished()) {
      return;
    }
    if (exemption == null) {
      exemption = new RateLimitExemption(context, requireNonNull(clientId));
    }
    exemption.renewExemption();
    updateFlowControl();
  }

  /** Defers later packets until {@link #resume}, for at most the hold timeout. */
  void suspend() {
    suspendedSinceNanos = isSuspended ? suspendedSinceNanos : context.loop.getMonotonicNanos();
    isSuspended = true;
  }

  /** Handles deferred packets until one has to wait again. */
  void resume() {
    if (isClosing) {
      return;
    }
    isSuspended = false;
    try {
      while (deferred != null && !isSuspended) {
        handleFirstDeferred(deferred);
      }
    } catch (ProtocolViolationException violation) {
      reject(violation);
    }
    if (isSocketClosed && deferred == null) {
      close(CloseCause.SOCKET_CLOSED);
    }
    updateFlowControl();
  }

  /**
   * Pauses or resumes reading and deliveries to match the queues and packet rate of the connection.
   */
  void updateFlowControl() {
    if (isClosed()) {
      return;
    }
    boolean shouldRead =
        (!rateLimiter.checkThrottled() || (exemption != null && exemption.tryExempt(rateLimiter)))
            && !isWaitingForTurn
            && !output.isReplyQueueFull()
            && (deferred == null || !deferred.isFull() || isClosing);
    if (shouldRead != isReading) {
      isReading = shouldRead;
      hasDelayedInput |= shouldRead && isInputIdle();
      lastPacketNanos = context.loop.getMonotonicNanos();
      socket.setReadEnabled(shouldRead);
      if (shouldRead) {
        context.loop.execute(() -> unfinishedPauseCount--);
      } else {
        unfinishedPauseCount++;
      }
      context.connections.requestCheck(this);
    }
    boolean shouldWrite = !output.isCongested() && !isSocketClosed;
    if (isEstablished() && shouldWrite != isWritable) {
      isWritable = shouldWrite;
      requireNonNull(session).setWritable(shouldWrite);
    }
  }

  /**
   * Closes the connection if a timeout has expired, and otherwise returns the earliest time at
   * which one can. A timeout that is not running counts as if it started now. Time for which the
   * gateway was paused or did not read is not held against the client.
   */
  long checkTimeouts(long nowNanos) {
    if (isClosing) {
      return access.checkToken(context, this, nowNanos);
    }
    MqttConfig.Timeouts timeouts = context.config.timeouts();
    if (state == State.AWAITING_CONNECT) {
      long timeoutNanos = timeouts.connectTimeout().toNanos();
      return checkTimeout(lastPacketNanos, timeoutNanos, nowNanos, CloseCause.CONNECT_TIMEOUT);
    }
    long loginExpiryNanos = access.checkToken(context, this, nowNanos);
    long holdStartNanos =
        Math.min(
            isSuspended ? suspendedSinceNanos : nowNanos,
            session == null ? nowNanos : session.getWaitStartNanos(nowNanos));
    long holdNanos = timeouts.holdTimeout().toNanos();
    long lastReadNanos = output.sampleLastReadNanos(nowNanos);
    long writeNanos = timeouts.writeTimeout().toNanos();
    long nextNanos =
        Math.min(
            checkTimeout(holdStartNanos, holdNanos, nowNanos, CloseCause.HOLD_TIMEOUT),
            checkTimeout(lastReadNanos, writeNanos, nowNanos, CloseCause.WRITE_TIMEOUT));
    nextNanos = Math.min(nextNanos, loginExpiryNanos);
    if (isEstablished() && keepAliveSeconds > 0 && isReading && !isSocketClosed) {
      long timeoutNanos = keepAliveSeconds * KEEP_ALIVE_NANOS_PER_SECOND;
      return Math.min(
          nextNanos,
          checkTimeout(lastPacketNanos, timeoutNanos, nowNanos, CloseCause.KEEP_ALIVE_TIMEOUT));
    }
    return nextNanos;
  }

  /** Starts no further exchange, and returns whether a close would now interrupt none. */
  boolean finishExchanges() {
    return session == null
        || (isEstablished() && session.finishExchanges() && !isSuspended && !hasUnhandledInput());
  }

  /** Closes the connection, unless it is closed already. */
  void close(CloseCause requestedCause) {
    CloseCause cause =
        connectAttempt == null ? requestedCause : connectAttempt.adjustCloseCause(requestedCause);
    ReasonCode reason = session == null ? cause.getRefusalCode() : session.selectReasonCode(cause);
    close(cause, state == State.AWAITING_CONNECT ? null : reason, null);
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

  void closeOnTimeout(CloseCause cause) {
    Duration timeout = cause.getInputDiscardTimeout();
    if (!isClosing && timeout.isPositive() && isEstablished() && hasUnreadInput()) {
      closeAfterInput(timeout, () -> close(cause));
    } else if (!isClosing) {
      close(cause);
    }
  }

  /** Unread input may hold a DISCONNECT, and would make the close reset the connection. */
  private void closeAfterInput(Duration timeout, Runnable closer) {
    lastPacketNanos = context.loop.getMonotonicNanos();
    liftRateLimit();
    BooleanSupplier hasReadLastPacket =
        () -> hasDeferredDisconnect || isSocketClosed || (isInputIdle() && !hasUnreadInput());
    closeWhen(hasReadLastPacket, timeout, closer);
  }

  /**
   * Discards all input except a DISCONNECT until {@code isReady} holds or {@code timeout} passes.
   */
  private void closeWhen(BooleanSupplier isReady, Duration timeout, Runnable closer) {
    isClosing = true;
    updateFlowControl();
    ConditionPoller.runWhen(
        context.loop, () -> isClosed() || isReady.getAsBoolean(), timeout, closer);
  }

  private void receivePackets(ByteBuffer data) {
    MqttConfig.ClientLimits limits = context.config.client();
    long ageNanos = context.pauseDetector.pollMinInputAgeNanos(socket, hasDelayedInput);
    hasDelayedInput = ageNanos > 0;
    while (!isClosed()) {
      boolean isFirstPacket = state == State.AWAITING_CONNECT;
      int maxPacketBytes = isFirstPacket ? limits.maxConnectPacketBytes() : limits.maxPacketBytes();
      int packetBytes = FixedHeader.measurePacket(data, maxPacketBytes);
      if (packetBytes == FixedHeader.INCOMPLETE) {
        return;
      }
      PacketType type = FixedHeader.getType(data);
      rateLimiter.countPacket(ClientSession.isDataPacket(type), packetBytes);
      if (isFirstPacket) {
        receiveConnect(type, data, packetBytes);
      } else if (isClosing) {
        if (type == PacketType.DISCONNECT && !hasDeferredDisconnect) {
          defer(data, packetBytes, ageNanos);
        }
      } else if (isSuspended && !(isEstablished() && ClientSession.isUnordered(type))) {
        defer(data, packetBytes, ageNanos);
      } else if (!tryHandle(type, data, packetBytes, ageNanos)) {
        suspend();
        defer(data, packetBytes, ageNanos);
      }
      data.position(data.position() + packetBytes);
      context.loop.getWorkBudget().chargeBytes(packetBytes);
      if (context.loop.getWorkBudget().isExhausted()) {
        isWaitingForTurn = true;
        context.busyConnections.addTask(this::startTurn);
        return;
      }
    }
  }

  /**
   * Returns false if the packet, which follows CONNACK, must be offered again by {@link #resume}.
   */
  private boolean tryHandle(PacketType type, ByteBuffer packet, int packetBytes, long ageNanos) {
    if (type == PacketType.PUBLISH) {
      return requireNonNull(publisher).tryPublish(packet, packetBytes, ageNanos);
    }
    if (type == PacketType.PUBREL) {
      return requireNonNull(publisher).tryRelease(packet, packetBytes);
    }
    requireNonNull(session).handlePacket(type, packet, packetBytes);
    return true;
  }

  private void startTurn() {
    isWaitingForTurn = false;
    updateFlowControl();
  }

  private void receiveConnect(PacketType type, ByteBuffer data, int packetBytes) {
    if (type != PacketType.CONNECT) {
      throw ProtocolViolationException.createProtocolError(type + " precedes CONNECT");
    }
    if (context.pauseDetector.check()) {
      return;
    }
    ConnectRequest request = ConnectAttempt.decodeRequest(context, output, data, packetBytes);
    connectAttempt = new ConnectAttempt(context, this, socket, request);
    keepAliveSeconds = request.keepAliveSeconds();
    setPendingRequestBytes(request.estimateMemoryBytes(packetBytes));
    state = State.AWAITING_SESSION;
    suspend();
    context.connections.requestCheck(this);
    context.sequencer.addAttempt(request.clientId(), connectAttempt);
  }

  private void defer(ByteBuffer data, int packetBytes, long ageNanos) {
    if (deferred == null) {
      deferred = new DeferredPackets(context.deferralBudget);
    }
    hasDeferredDisconnect |= FixedHeader.getType(data) == PacketType.DISCONNECT;
    deferred.add(data, packetBytes, context.loop.getMonotonicNanos() - ageNanos);
    context.bufferBudget.addBytes(packetBytes);
    context.metrics.deferredPackets.increment();
  }

  private void handleFirstDeferred(DeferredPackets packets) {
    ByteBuffer packet = packets.getFirst().bytes();
    long ageNanos = context.loop.getMonotonicNanos() - packets.getFirst().arrivalNanos();
    if (!tryHandle(FixedHeader.getType(packet), packet, packet.remaining(), ageNanos)) {
      // Being woken without progress does not restart the hold timeout.
      isSuspended = true;
    } else if (!isClosed()) {
      suspendedSinceNanos = context.loop.getMonotonicNanos();
      packets.removeFirst();
      if (packets.isEmpty()) {
        deferred = null;
      }
    }
  }

  private void reject(ProtocolViolationException violation) {
    LOG.debug("Closing {}: {}", socket.getRemoteAddress(), violation.getMessage());
    ReasonCode reason = violation.getReasonCode();
    context.metrics.countInvalidPacket(reason);
    Runnable closer = () -> close(CloseCause.PROTOCOL_VIOLATION, reason, violation.getMessage());
    if (reason == ReasonCode.RECEIVE_MAXIMUM_EXCEEDED) {
      // Without its acknowledgments, the client would resend the same backlog on every connection.
      closeWhen(
          () -> !requireNonNull(publisher).hasWritesInFlight(),
          context.config.timeouts().holdTimeout(),
          () -> closeAfterInput(CloseCause.PROTOCOL_VIOLATION.getInputDiscardTimeout(), closer));
    } else {
      closer.run();
    }
  }

  private void close(CloseCause cause, @Nullable ReasonCode reason, @Nullable String description) {
    State previousState = state;
    if (previousState == State.CLOSED) {
      return;
    }
    state = State.CLOSED;
    Runnable socketCloser =
        () -> {
          if (reason != null) {
            output.sendCloseReason(previousState == State.ESTABLISHED, reason, description);
          }
          if (cause == CloseCause.BUFFER_OVERLOAD || output.isCongested()) {
            socket.abort();
          } else if (!isSocketClosed) {
            context.bufferBudget.closeSocket(socket);
          }
        };
    if (cause.isBadSecret()) {
      getConnectAttempt().delayRefusal(suspendedSinceNanos, socketCloser);
    } else {
      socketCloser.run();
    }
    if (session != null) {
      session.detach(cause, deferred == null ? null : deferred.findDisconnect());
    }
    if (previousState == State.ESTABLISHED) {
      saveRateUsage();
      context.closedPublishers.addPublisher(requireNonNull(clientId), requireNonNull(publisher));
    }
    if (deferred != null) {
      context.capacityWaiters.cancel(this);
      deferred.clear();
      deferred = null;
    }
    finishConnect();
    context.connections.remove(this);
    context.metrics.countClosedConnection(cause);
  }
}

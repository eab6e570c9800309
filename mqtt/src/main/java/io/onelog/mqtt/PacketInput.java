package io.onelog.mqtt;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.IncompleteFrame;
import io.onelog.core.net.InputState;
import io.onelog.core.net.RateLimiter;
import io.onelog.mqtt.ConnectionPhase.InputPolicy;
import io.onelog.mqtt.LargePublishQueue.TurnState;
import io.onelog.mqtt.codec.FixedHeader;
import io.onelog.mqtt.codec.PacketType;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.mqtt.codec.ProtocolViolationException;
import io.onelog.session.ClientState;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The input of one client's socket: framing, packet order and the pauses of reading. It is the
 * superclass of {@link MqttConnection} instead of a field, so that a reading loads one object less.
 *
 * <p>While the connection has a {@link WaitReason}, its packets are deferred, except those that may
 * overtake. Deferred packets are handled even if the client has closed its socket meanwhile, since
 * a client may send PUBLISH and DISCONNECT and leave without waiting.
 */
abstract class PacketInput implements ConnectionHandler {
  /** After this time without a packet, a client's send buffer counts as empty. */
  private static final long INPUT_IDLE_NANOS = Duration.ofMillis(500).toNanos();

  final GatewayContext context;
  final Connection socket;
  final RateLimiter rateLimiter;

  private WaitReason waitReason = WaitReason.NONE;
  private long waitStartNanos;
  private @Nullable DeferredPackets deferred;
  private @Nullable RateLimitExemption exemption;
  private @Nullable IncompleteFrame incompletePacket;
  private int receiveBufferBytes;

  /** The pauses of reading whose buffered bytes the socket has not offered again. */
  private int unfinishedPauseCount;

  private long lastPacketNanos;

  /** When the last bytes of an incomplete packet or TLS record arrived. */
  private long lastFragmentNanos = Long.MIN_VALUE;

  private TurnState largeTurn = TurnState.NOT_REQUESTED;
  private boolean isWaitingForTurn;
  private boolean isReading = true;
  private boolean isSocketClosed;
  private boolean hasDelayedInput;
  private boolean checksHeaderFlags = true;

  PacketInput(GatewayContext context, Connection socket) {
    this.context = context;
    this.socket = socket;
    this.lastPacketNanos = context.loop.getMonotonicNanos();
    this.rateLimiter =
        new RateLimiter(context.rateLimiting, lastPacketNanos, this::updateFlowControl);
  }

  abstract ConnectionPhase getPhase();

  abstract void handleFirstPacket(PacketType type, ByteBuffer packet, int packetBytes);

  /**
   * Handles a packet that follows CONNACK and arrived {@code ageNanos} ago. Unless the result is
   * {@link WaitReason#NONE}, nothing has changed, and the packet is offered again after that wait.
   */
  abstract WaitReason handlePacket(
      PacketType type, ByteBuffer packet, int packetBytes, long ageNanos);

  abstract void rejectPacket(ProtocolViolationException violation);

  /** Calls {@link #updateReading}, unless the connection is closed. */
  abstract void updateFlowControl();

  /** Some input has been read or handled. */
  abstract void onInputProgress();

  /** The client has closed its socket, and no packet is left to handle. */
  abstract void onInputEnded();

  @Override
  public int prefetchState() {
    return receiveBufferBytes + rateLimiter.prefetchState();
  }

  @Override
  public final void onData(ByteBuffer data) {
    int startPosition = data.position();
    try {
      receivePackets(data);
    } catch (ProtocolViolationException violation) {
      rejectPacket(violation);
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
    } else {
      lastFragmentNanos = context.loop.getCycleNanos();
    }
    onInputProgress();
  }

  @Override
  public final void onLayerInputConsumed() {
    if (receiveBufferBytes > 0) {
      lastFragmentNanos = context.loop.getCycleNanos();
    }
    onInputProgress();
  }

  @Override
  public final void onInputMemoryChanged(int deltaBytes) {
    receiveBufferBytes += deltaBytes;
    context.bufferBudget.addBytes(Math.max(0, deltaBytes));
    context.bufferBudget.enforceLimit();
  }

  @Override
  public final void onClosed() {
    isSocketClosed = true;
    receiveBufferBytes = 0;
    context.bufferBudget.removeClosedSocket(socket);
    finishInputChange();
  }

  final boolean isClosed() {
    return getPhase().isClosed();
  }

  final void setProtocolVersion(ProtocolVersion version) {
    checksHeaderFlags = version != ProtocolVersion.MQTT_3_1;
  }

  final boolean isSocketClosed() {
    return isSocketClosed;
  }

  final WaitReason getWaitReason() {
    return waitReason;
  }

  /**
   * Returns since when the first deferred packet has waited, or {@code nowNanos} without a wait.
   */
  final long getWaitStartNanos(long nowNanos) {
    return waitReason == WaitReason.NONE ? nowNanos : waitStartNanos;
  }

  /** Defers later packets until {@link #resume} is called with {@code reason}. */
  final void suspend(WaitReason reason) {
    checkInvariant(
        waitReason == WaitReason.NONE,
        "a wait for reason=%s starts during waitReason=%s",
        reason,
        waitReason);
    waitStartNanos = context.loop.getMonotonicNanos();
    setWaitReason(reason);
  }

  /** If the connection waits for {@code reason}, handles deferred packets until one has to wait. */
  final void resume(WaitReason reason) {
    if (waitReason != reason || getPhase().getInputPolicy() != InputPolicy.HANDLE) {
      return;
    }
    setWaitReason(WaitReason.NONE);
    try {
      while (deferred != null && waitReason == WaitReason.NONE) {
        handleFirstDeferred(deferred);
      }
    } catch (ProtocolViolationException violation) {
      rejectPacket(violation);
    }
    finishInputChange();
  }

  final long getPacketGrowingSinceNanos() {
    return IncompleteFrame.getGrowingSinceNanos(incompletePacket, context.loop.getCycleNanos());
  }

  long getUnhandledInputBytes() {
    return receiveBufferBytes + (deferred == null ? 0L : deferred.getSizeBytes());
  }

  /** Returns whether the sender of the CONNECT is still there. */
  final ClientState pollClientState() {
    ClientState openState =
        findDeferredDisconnect() == null ? ClientState.WAITING : ClientState.DISCONNECTING;
    return switch (isSocketClosed ? InputState.CLOSED : socket.pollInputState()) {
      case IDLE -> openState;
      case READABLE -> isReading ? ClientState.UNDETERMINED : openState;
      case CLOSED -> deferred == null ? ClientState.UNDETERMINED : ClientState.CLOSED;
    };
  }

  final boolean hasDeferredPackets() {
    return deferred != null;
  }

  final @Nullable ByteBuffer findDeferredDisconnect() {
    return deferred == null ? null : deferred.findDisconnect();
  }

  /** Returns whether packets that have reached this host may still be handled. */
  final boolean hasUnhandledInput() {
    return !isClosed() && (deferred != null || hasUnreadInput());
  }

  /** As {@link #hasUnhandledInput}, without the deferred packets that need no session. */
  final boolean hasUnhandledSessionPackets() {
    return !isClosed()
        && (getPhase().getInputPolicy() == InputPolicy.DISCARD
            || waitReason == WaitReason.SUBSCRIPTION
            || (deferred != null && deferred.hasSessionPacket())
            || (!isSocketClosed && hasUnreadInput()));
  }

  /** The rest of a throttled burst may still be in the client's send buffer. */
  final boolean hasUnreadInput() {
    return unfinishedPauseCount > 0
        || socket.hasUnreadInput()
        || (exemption != null && exemption.isInUse() && !isInputIdle());
  }

  final boolean hasReadLastPacket() {
    return findDeferredDisconnect() != null
        || isSocketClosed
        || (isInputIdle() && !hasUnreadInput());
  }

  /** Returns whether the client's silence since {@link #getLastPacketNanos} is its own. */
  final boolean isAwaitingPackets() {
    return isReading && !isSocketClosed;
  }

  final long getLastPacketNanos() {
    return lastPacketNanos;
  }

  /** As {@link #getLastPacketNanos}, but part of a packet counts too. */
  final long getLastUploadNanos() {
    return Math.max(lastPacketNanos, lastFragmentNanos);
  }

  /** Returns when the input counts as idle, unless a packet arrives before. */
  final long getInputIdleDeadlineNanos() {
    return lastPacketNanos + INPUT_IDLE_NANOS;
  }

  final void restartIdleTime() {
    lastPacketNanos = context.loop.getMonotonicNanos();
  }

  /**
   * Reads the backlog of a connection of {@code clientId} that is about to end, for a limited time.
   */
  final void exemptFromRateLimit(String clientId) {
    if (exemption == null) {
      exemption = new RateLimitExemption(context, clientId);
    }
    exemption.renewExemption();
    updateFlowControl();
  }

  /** Returns whether the remaining input is bounded, and must be handled soon. */
  final boolean isExemptFromPacing() {
    return isSocketClosed || (exemption != null && exemption.isActive());
  }

  /** Pauses or resumes reading to match the packet rate, the deferred packets and the output. */
  final void updateReading(boolean isReplyQueueFull) {
    boolean shouldRead =
        (!rateLimiter.checkThrottled() || (exemption != null && exemption.tryExempt(rateLimiter)))
            && !isWaitingForTurn
            && !isAwaitingLargeTurn()
            && !isReplyQueueFull
            && (deferred == null
                || !deferred.isFull()
                || getPhase().getInputPolicy() == InputPolicy.DISCARD);
    if (shouldRead == isReading) {
      return;
    }
    isReading = shouldRead;
    hasDelayedInput |= shouldRead && isInputIdle();
    restartIdleTime();
    socket.setReadEnabled(shouldRead);
    if (shouldRead) {
      context.loop.execute(this::finishPause);
    } else {
      unfinishedPauseCount++;
    }
  }

  /** Ends the wait of a closed connection, and frees its deferred packets. */
  final void clearInput() {
    if (waitReason == WaitReason.BUFFER_CAPACITY) {
      context.capacityWaiters.cancel(this);
    }
    setWaitReason(WaitReason.NONE);
    if (deferred != null) {
      deferred.clear();
      deferred = null;
    }
  }

  private boolean isInputIdle() {
    return context.loop.getMonotonicNanos() >= getInputIdleDeadlineNanos();
  }

  /** A packet's handler may close the connection, which then waits for nothing. */
  private void setWaitReason(WaitReason reason) {
    WaitReason newReason = isClosed() ? WaitReason.NONE : reason;
    context.metrics.moveWaitingConnection(waitReason, newReason);
    waitReason = newReason;
  }

  private void finishPause() {
    unfinishedPauseCount--;
    onInputProgress();
  }

  private void finishInputChange() {
    if (isSocketClosed && deferred == null) {
      onInputEnded();
    }
    updateFlowControl();
    onInputProgress();
  }

  private void receivePackets(ByteBuffer data) {
    MqttConfig.ClientLimits limits = context.config.client();
    long ageNanos = context.pauseDetector.pollMinInputAgeNanos(socket, hasDelayedInput);
    hasDelayedInput = ageNanos > 0;
    while (!isClosed()) {
      InputPolicy policy = getPhase().getInputPolicy();
      int maxPacketBytes =
          policy == InputPolicy.EXPECT_CONNECT
              ? limits.maxConnectPacketBytes()
              : limits.maxPacketBytes();
      int packetBytes = FixedHeader.readPacketBytes(data, maxPacketBytes, checksHeaderFlags);
      boolean isLarge = packetBytes >= LargePublishQueue.MIN_PACKET_BYTES;
      if (packetBytes == FixedHeader.INCOMPLETE
          || (isLarge && !checkOrAwaitLargeTurn(packetBytes))
          || packetBytes > data.remaining()) {
        return;
      }
      if (isLarge && largeTurn == TurnState.GRANTED) {
        largeTurn = TurnState.NOT_REQUESTED;
      }
      receivePacket(policy, data, packetBytes, ageNanos);
      data.position(data.position() + packetBytes);
      context.loop.getWorkBudget().chargeBytes(packetBytes);
      if (context.loop.getWorkBudget().isExhausted()) {
        isWaitingForTurn = true;
        context.busyConnections.addTask(this::startTurn);
        return;
      }
    }
  }

  /** A large packet waits in its socket, where it takes none of the gateway's memory. */
  private boolean checkOrAwaitLargeTurn(int packetBytes) {
    if (largeTurn == TurnState.NOT_REQUESTED && isPacingInput()) {
      largeTurn =
          context.largePublishes.requestTurn(
              this,
              packetBytes >> 10,
              () -> {
                largeTurn = TurnState.GRANTED;
                updateFlowControl();
              });
    }
    boolean isWaiting = isAwaitingLargeTurn();
    if (isWaiting) {
      updateFlowControl();
    }
    return !isWaiting;
  }

  private boolean isAwaitingLargeTurn() {
    return largeTurn == TurnState.WAITING && isPacingInput();
  }

  private boolean isPacingInput() {
    return getPhase().getInputPolicy() == InputPolicy.HANDLE && !isExemptFromPacing();
  }

  private void receivePacket(InputPolicy policy, ByteBuffer data, int packetBytes, long ageNanos) {
    PacketType type = FixedHeader.getType(data);
    rateLimiter.countPacket(isDataPacket(type), packetBytes);
    if (policy == InputPolicy.HANDLE && (waitReason == WaitReason.NONE || mayOvertake(type))) {
      WaitReason reason = handlePacket(type, data, packetBytes, ageNanos);
      if (reason != WaitReason.NONE) {
        suspend(reason);
        deferPacket(data, packetBytes, ageNanos);
      }
    } else if (policy == InputPolicy.EXPECT_CONNECT) {
      handleFirstPacket(type, data, packetBytes);
    } else if (policy != InputPolicy.DISCARD
        || (type == PacketType.DISCONNECT && findDeferredDisconnect() == null)) {
      deferPacket(data, packetBytes, ageNanos);
    }
  }

  /** Returns whether a packet of {@code type} may overtake deferred packets. */
  private static boolean mayOvertake(PacketType type) {
    return switch (type) {
      case PINGREQ, PUBACK, PUBREC, PUBCOMP -> true;
      default -> false;
    };
  }

  /** Returns whether a packet of {@code type} counts toward the data rate, not the control rate. */
  private static boolean isDataPacket(PacketType type) {
    return switch (type) {
      case PUBLISH, PUBACK, PUBREC, PUBREL, PUBCOMP -> true;
      default -> false;
    };
  }

  private void startTurn() {
    isWaitingForTurn = false;
    updateFlowControl();
  }

  private void deferPacket(ByteBuffer data, int packetBytes, long ageNanos) {
    if (deferred == null) {
      deferred = new DeferredPackets(context.deferralBudget);
    }
    deferred.add(data, packetBytes, context.loop.getMonotonicNanos() - ageNanos);
    context.bufferBudget.addBytes(packetBytes);
    context.metrics.deferredPackets.increment();
  }

  private void handleFirstDeferred(DeferredPackets packets) {
    ByteBuffer packet = packets.getFirst().bytes();
    long ageNanos = context.loop.getMonotonicNanos() - packets.getFirst().arrivalNanos();
    WaitReason reason =
        handlePacket(FixedHeader.getType(packet), packet, packet.remaining(), ageNanos);
    if (reason != WaitReason.NONE) {
      // A resumption without progress does not restart the hold timeout.
      setWaitReason(reason);
    } else if (!isClosed()) {
      waitStartNanos = context.loop.getMonotonicNanos();
      packets.removeFirst();
      if (packets.isEmpty()) {
        deferred = null;
      }
    }
  }
}

package io.onelog.mqtt;

import static io.onelog.mqtt.codec.ProtocolViolationException.createProtocolError;

import io.onelog.mqtt.codec.DisconnectPacket;
import io.onelog.mqtt.codec.PacketType;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.mqtt.codec.ProtocolViolationException;
import io.onelog.mqtt.codec.ReasonCode;
import io.onelog.mqtt.codec.SubscribePacket;
import io.onelog.mqtt.codec.UnsubscribePacket;
import io.onelog.session.ClientState;
import io.onelog.session.CloseReason;
import io.onelog.session.Delivery;
import io.onelog.session.Login;
import io.onelog.session.PendingWork;
import io.onelog.session.SessionHandle;
import io.onelog.session.SessionInfo;
import io.onelog.session.SessionListener;
import io.onelog.session.SharedFilter;
import io.onelog.session.SubscribeResult;
import io.onelog.session.Subscription;
import io.onelog.stream.mapping.DisallowedCharacters;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Translates between one connection's packets and its session, from admission to the close. */
final class ClientSession implements SessionListener {

  /** Ends before the drain does, so that a deferred DISCONNECT still discards the will. */
  static final Duration INPUT_DRAIN_TIMEOUT = SessionHandle.MAX_DRAIN_TIME.minusMillis(100);

  /** The objects of one decoded filter, without its characters. */
  private static final int FILTER_OVERHEAD_BYTES = 80;

  private final GatewayContext context;
  private final MqttConnection connection;
  private final PacketOutput output;
  private final SessionHandle handle;
  private final String clientId;
  private final boolean endsWithConnection;

  /** Set until CONNACK is sent. */
  private @Nullable ConnectRequest request;

  /** Set once CONNACK is sent. */
  private @Nullable InboundPublisher publisher;

  private boolean isClosedByShard;

  /** Asks the session shard for the session. */
  ClientSession(
      GatewayContext context,
      MqttConnection connection,
      PacketOutput output,
      ConnectRequest request,
      Login login) {
    this.context = context;
    this.connection = connection;
    this.output = output;
    this.request = request;
    this.clientId = request.clientId();
    this.endsWithConnection = request.packet().sessionExpirySeconds() == 0;
    this.handle = context.sessionClient.connect(request.toSessionOptions(login), this);
  }

  String getClientId() {
    return clientId;
  }

  /** Handles a packet that follows CONNACK, other than PUBLISH and PUBREL. */
  WaitReason handlePacket(PacketType type, ByteBuffer packet, int packetBytes) {
    ProtocolVersion version = output.getVersion();
    switch (type) {
      case PUBACK -> reportAcknowledgment(decodePacketId(packet, packetBytes), 1);
      case PUBREC -> reportAcknowledgment(decodePacketId(packet, packetBytes), 2);
      case PUBCOMP -> handle.complete(decodePacketId(packet, packetBytes));
      case PINGREQ -> {
        context.controlDecoder.decodePingRequest(packet, packetBytes);
        output.sendReply(context.encoder.encodePingResponse());
      }
      case SUBSCRIBE -> {
        return subscribe(
            context.controlDecoder.decodeSubscribe(version, packet, packetBytes), packetBytes);
      }
      case UNSUBSCRIBE ->
          unsubscribe(
              context.controlDecoder.decodeUnsubscribe(version, packet, packetBytes), packetBytes);
      case DISCONNECT -> connection.closeOnDisconnect(decodeDisconnect(packet, packetBytes));
      default -> throw createProtocolError(type + " is not expected from a connected client");
    }
    return WaitReason.NONE;
  }

  void setWritable(boolean writable) {
    handle.setWritable(writable);
  }

  boolean hasOpenDelivery() {
    return handle.hasOpenDelivery();
  }

  /**
   * Detaches from the session, and publishes or defers the will. An unanswered CONNECT may have
   * been accepted, so its will applies too.
   *
   * @param disconnect the client's DISCONNECT, which decides instead
   */
  void detach(CloseCause cause, @Nullable DisconnectPacket disconnect) {
    if (cause == CloseCause.PUBLISH_FENCED) {
      handle.reopenShards();
    }
    if (disconnect != null) {
      handle.disconnect(disconnect.publishWill(), disconnect.sessionExpirySeconds());
    } else if (cause == CloseCause.SHUTDOWN) {
      handle.release();
    } else {
      handle.abort(cause.toEndReason());
    }
  }

  /**
   * Returns null for a close without a packet. Only the session shard refuses a CONNECT that was
   * sent to it, because its commit accepts that CONNECT.
   */
  @Nullable ReasonCode selectReasonCode(CloseCause cause) {
    if (publisher != null) {
      return cause.getReasonCode();
    }
    return isClosedByShard ? cause.getRefusalCode() : null;
  }

  @Override
  public boolean refuseIfPaused() {
    return context.pauseDetector.check();
  }

  @Override
  public void onConnected(SessionInfo session) {
    MqttConfig.ClientLimits limits = context.config.client();
    output.sendReply(
        context.encoder.encodeConnAck(
            output.getVersion(), Objects.requireNonNull(request).createConnAck(session, limits)));
    publisher =
        new InboundPublisher(context, connection, output, handle, session, request.clientId());
    request = null;
    if (!session.sessionPresent()) {
      context.admission.chargeNewSession();
    }
    connection.onEstablished(publisher);
  }

  @Override
  public void onDeliver(Delivery delivery) {
    if (!output.trySendPublish(delivery)) {
      handle.discard(delivery);
    }
    context.bufferBudget.enforceLimit();
    connection.updateFlowControl();
  }

  @Override
  public void onRelease(int packetId) {
    output.sendAcknowledgment(PacketType.PUBREL, packetId, ReasonCode.SUCCESS);
    connection.updateFlowControl();
  }

  @Override
  public void onTakeoverRequested() {
    connection.liftRateLimit();
  }

  @Override
  public void onClosed(CloseReason reason) {
    isClosedByShard = true;
    if (reason != CloseReason.TAKEN_OVER || publisher == null) {
      CloseCause cause = CloseCause.fromSessionReason(reason);
      if (cause == CloseCause.SESSION_MEMORY_LIMIT) {
        context.admission.chargeNewSession();
      }
      connection.close(cause);
      return;
    }
    connection.onTakenOver();
  }

  @Override
  public void onPublishesResumed() {
    connection.resume(WaitReason.PREDECESSORS);
  }

  @Override
  public void onConnectBlocked() {
    if (!connection.isClosed() && !connection.isEstablished()) {
      connection.getConnectAttempt().releaseSlot();
    }
  }

  @Override
  public long getArrivalNanos() {
    return connection.getConnectAttempt().getArrivalNanos();
  }

  @Override
  public long getTurnStartNanos() {
    return connection.getConnectAttempt().getTurnStartNanos();
  }

  @Override
  public ClientState pollClientState() {
    return connection.pollClientState();
  }

  @Override
  public PendingWork watchPendingWork() {
    return connection.watchPendingWork(handle::onProgress);
  }

  /**
   * Suspends the connection for a call to its session. Returns false if it has lost that, or if the
   * buffer budget has closed it.
   */
  private boolean tryStartCall(int packetBytes, int filterCount) {
    if (isDisplaced()) {
      Objects.requireNonNull(publisher).skipPublishesBehindLostCall();
      return false;
    }
    connection.suspend(WaitReason.SUBSCRIPTION);
    connection.setPendingRequestBytes(packetBytes + filterCount * FILTER_OVERHEAD_BYTES);
    context.bufferBudget.enforceLimit();
    return !connection.isClosed();
  }

  private void finishCall() {
    connection.setPendingRequestBytes(0);
    connection.resume(WaitReason.SUBSCRIPTION);
  }

  private void reportAcknowledgment(int packetId, int qos) {
    if (!context.controlDecoder.isAcknowledgmentPositive()) {
      handle.reject(packetId, qos, context.controlDecoder.getAcknowledgmentCode());
    } else if (qos == 1) {
      handle.acknowledge(packetId);
    } else {
      handle.markReceived(packetId);
    }
  }

  private int decodePacketId(ByteBuffer packet, int packetBytes) {
    return context.controlDecoder.decodeAcknowledgment(output.getVersion(), packet, packetBytes);
  }

  /** Later publishes wait for SUBACK, so a client that does not wait still gets its responses. */
  private WaitReason subscribe(SubscribePacket packet, int packetBytes) {
    // Publishes name their session only while it has a no-local subscription, so the first such
    // subscription must start after the earlier publishes.
    if (!isDisplaced()
        && !handle.hasNoLocalSubscription()
        && packet.subscriptions().stream().anyMatch(Subscription::noLocal)) {
      if (handle.arePublishesHeld() || !handle.getDueWillTopics().isEmpty()) {
        return WaitReason.PREDECESSORS;
      }
      if (Objects.requireNonNull(publisher).hasWritesInFlight()) {
        return WaitReason.EARLIER_WRITES;
      }
    }
    if (tryStartCall(packetBytes, packet.subscriptions().size())) {
      handle.subscribe(
          packet.subscriptions().stream()
              .filter(subscription -> findRefusal(subscription) == null)
              .toList(),
          results -> sendSubAck(packet, results));
    }
    return WaitReason.NONE;
  }

  private boolean isDisplaced() {
    return connection.getPhase() == ConnectionPhase.DRAINING_INPUT;
  }

  private @Nullable ReasonCode findRefusal(Subscription subscription) {
    String filter = SharedFilter.getTopicFilter(subscription.filter());
    if (DisallowedCharacters.containsAny(filter)) {
      // Topics are delivered with these characters escaped, and would not match the filter.
      return ReasonCode.TOPIC_FILTER_INVALID;
    }
    return context.config.features().refusedFilters().contains(filter)
        ? ReasonCode.UNSPECIFIED_ERROR
        : null;
  }

  private void sendSubAck(SubscribePacket packet, List<SubscribeResult> results) {
    List<ReasonCode> reasons = new ArrayList<>(results.size());
    Iterator<SubscribeResult> remainingResults = results.iterator();
    for (Subscription subscription : packet.subscriptions()) {
      ReasonCode refusal = findRefusal(subscription);
      if (refusal != null) {
        context.metrics.refusedFilters.increment();
        reasons.add(refusal);
        continue;
      }
      reasons.add(
          switch (remainingResults.next()) {
            case GRANTED -> ReasonCode.fromGrantedQos(subscription.qos());
            case QUOTA_EXCEEDED -> ReasonCode.QUOTA_EXCEEDED;
            case NOT_AUTHORIZED -> {
              context.metrics.unauthorizedFilters.increment();
              yield ReasonCode.NOT_AUTHORIZED;
            }
          });
    }
    output.sendReply(context.encoder.encodeSubAck(output.getVersion(), packet.packetId(), reasons));
    finishCall();
  }

  private void unsubscribe(UnsubscribePacket packet, int packetBytes) {
    if (!tryStartCall(packetBytes, packet.filters().size())) {
      return;
    }
    handle.unsubscribe(packet.filters(), results -> sendUnsubAck(packet.packetId(), results));
  }

  private void sendUnsubAck(int packetId, List<Boolean> results) {
    List<ReasonCode> reasons =
        results.stream()
            .map(existed -> existed ? ReasonCode.SUCCESS : ReasonCode.NO_SUBSCRIPTION_EXISTED)
            .toList();
    output.sendReply(context.encoder.encodeUnsubAck(output.getVersion(), packetId, reasons));
    finishCall();
  }

  /** Returns null if the deferred {@code packet} is invalid. */
  @Nullable DisconnectPacket tryDecodeDisconnect(ByteBuffer packet) {
    try {
      return decodeDisconnect(packet, packet.remaining());
    } catch (ProtocolViolationException violation) {
      context.metrics.countInvalidPacket(violation.getReasonCode());
      return null;
    }
  }

  private DisconnectPacket decodeDisconnect(ByteBuffer packet, int packetBytes) {
    DisconnectPacket disconnect =
        context.controlDecoder.decodeDisconnect(output.getVersion(), packet, packetBytes);
    if (endsWithConnection && disconnect.sessionExpirySeconds() > 0) {
      throw createProtocolError("DISCONNECT sets a session expiry interval, but CONNECT had none");
    }
    return disconnect;
  }
}

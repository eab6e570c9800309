package io.onelog.session.client;

import io.onelog.core.ShardId;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.ClientState;
import io.onelog.session.CloseReason;
import io.onelog.session.ConnectOptions;
import io.onelog.session.Delivery;
import io.onelog.session.EndReason;
import io.onelog.session.PendingWork;
import io.onelog.session.SessionHandle;
import io.onelog.session.SessionListener;
import io.onelog.session.SubscribeResult;
import io.onelog.session.Subscription;
import io.onelog.session.protocol.DeliveryPosition;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's state of one connection. It holds everything that the session shard may not have
 * committed, so that {@link #replayRequests} can continue the connection on a new channel.
 */
final class SessionConnection implements SessionHandle {
  private record Call(SessionRequest request, Consumer<SessionEvent> replyHandler) {}

  /** An ended connection's wait for the publishes of {@code listener}. */
  private record Drain(SessionListener listener, long deadlineNanos, Cancellable timer) {}

  private static final long TAKEOVER_RETRY_WINDOW_NANOS = Duration.ofSeconds(30).toNanos();

  private final EventLoop loop;
  private final ClientChannel channel;
  private final long connectionId;
  private final boolean hasWill;

  /** Null until the first delivery. */
  private @Nullable OutboundDeliveries deliveries;

  /** Without the will once the connect cannot be sent again, since no budget then counts it. */
  private ConnectOptions options;

  /** Null once the connection has ended. */
  @Nullable SessionListener listener;

  /** The first call has been sent and the others wait for its reply. Null if there is none. */
  private @Nullable Queue<Call> calls;

  /** Set from {@link #disconnect} on. */
  private @Nullable SessionRequest disconnectRequest;

  /** Set until the channel admits {@link #disconnectRequest}, and with it the start of a drain. */
  private boolean isEndReportQueued;

  /** Null once the connect request is answered. */
  private @Nullable PendingConnect pendingConnect;

  private @Nullable Drain drain;

  /** Set while a {@link SessionEvent.PrepareTakeover} is unanswered. */
  private @Nullable Cancellable takeoverTimer;

  /** The ownership epoch at the end of the connection. */
  private long finalOwnershipEpoch;

  private boolean arePublishesHeld;
  private List<String> dueWillTopics = List.of();

  /** Set from a takeover until the leader has been told to discard the will. */
  private boolean canDiscardDueWill;

  /** Until this time, a takeover does not wait, because the wait of another one has timed out. */
  private long takeoverAllowedUntilNanos = Long.MIN_VALUE;

  private int inheritedNextStreamId;
  private int callCount;
  private boolean established;
  private boolean writable = true;
  private boolean hasNoLocalSubscription;

  SessionConnection(
      EventLoop loop,
      ClientChannel channel,
      long connectionId,
      ConnectOptions options,
      SessionListener listener) {
    this.loop = loop;
    this.channel = channel;
    this.connectionId = connectionId;
    this.options = options;
    hasWill = options.will() != null;
    this.listener = listener;
    long turnStartNanos = listener.getTurnStartNanos();
    pendingConnect =
        new PendingConnect(
            channel.findEpochLimit(turnStartNanos), turnStartNanos, loop.getMonotonicNanos());
  }

  long getConnectionId() {
    return connectionId;
  }

  boolean isEstablished() {
    return established;
  }

  @Override
  public void subscribe(
      List<Subscription> subscriptions, Consumer<List<SubscribeResult>> callback) {
    addCall(
        new SessionRequest.Subscribe(connectionId, ++callCount, List.copyOf(subscriptions)),
        reply -> {
          SessionEvent.Subscribed subscribed = (SessionEvent.Subscribed) reply;
          hasNoLocalSubscription = subscribed.hasNoLocalSubscription();
          callback.accept(subscribed.results());
        });
    // The subscription can become active before its reply arrives.
    hasNoLocalSubscription |= subscriptions.stream().anyMatch(Subscription::noLocal);
  }

  @Override
  public void unsubscribe(List<String> filters, Consumer<List<Boolean>> callback) {
    addCall(
        new SessionRequest.Unsubscribe(connectionId, ++callCount, List.copyOf(filters)),
        reply -> {
          SessionEvent.Unsubscribed unsubscribed = (SessionEvent.Unsubscribed) reply;
          hasNoLocalSubscription = unsubscribed.hasNoLocalSubscription();
          callback.accept(unsubscribed.existed());
        });
  }

  @Override
  public void useShard(ShardId shard, Runnable callback) {
    addCall(new SessionRequest.UseShard(connectionId, shard), _ -> callback.run());
  }

  @Override
  public void reopenShards() {
    if (listener != null) {
      channel.sendRequest(new SessionRequest.ReopenShards(connectionId));
    }
  }

  @Override
  public void acknowledge(int packetId) {
    if (listener != null && deliveries != null) {
      deliveries.handlePubAck(packetId);
    }
  }

  @Override
  public void markReceived(int packetId) {
    if (listener != null && deliveries != null) {
      deliveries.handlePubRec(packetId);
    }
  }

  @Override
  public void reject(int packetId, int qos, int reasonCode) {
    if (listener != null && deliveries != null) {
      deliveries.handleRejection(packetId, qos, reasonCode);
    }
  }

  @Override
  public void complete(int packetId) {
    if (listener != null && deliveries != null) {
      deliveries.handlePubComp(packetId);
    }
  }

  @Override
  public void discard(Delivery delivery) {
    if (listener != null && deliveries != null) {
      deliveries.discardExchange(delivery);
    }
  }

  @Override
  public void setWritable(boolean writable) {
    if (listener != null && this.writable != writable) {
      this.writable = writable;
      channel.sendRequest(new SessionRequest.SetWritable(connectionId, writable));
    }
  }

  @Override
  public boolean hasNoLocalSubscription() {
    return hasNoLocalSubscription;
  }

  @Override
  public long getOwnershipEpoch() {
    return listener == null ? finalOwnershipEpoch : channel.getOwnershipEpoch();
  }

  @Override
  public boolean arePublishesHeld() {
    return arePublishesHeld;
  }

  @Override
  public List<String> getDueWillTopics() {
    return dueWillTopics;
  }

  @Override
  public boolean isStreamKnownToShard(int streamId) {
    // A leader announces nothing before cluster version 4.
    return streamId < channel.getKnownNextStreamId() || channel.getKnownNextStreamId() == 0;
  }

  @Override
  public int getInheritedNextStreamId() {
    // A restored controller may have lost a creation.
    return Math.min(inheritedNextStreamId, channel.getKnownNextStreamId());
  }

  @Override
  public void disconnect(boolean publishWill, long expirySeconds) {
    reportEnd(
        established ? EndReason.CLIENT_DISCONNECT : EndReason.UNANSWERED,
        publishWill,
        expirySeconds);
  }

  @Override
  public void abort(EndReason reason) {
    reportEnd(established ? reason : EndReason.UNANSWERED, true, KEEP_EXPIRY);
  }

  private void reportEnd(EndReason reason, boolean publishWill, long expirySeconds) {
    if (listener == null) {
      if (canDiscardDueWill && !publishWill) {
        canDiscardDueWill = false;
        disconnectRequest = createDisconnect(reason, false, expirySeconds);
        channel.retainConnection(this);
        channel.sendRequest(disconnectRequest);
      }
      return;
    }
    // Any other report has information that the leader could not infer from this gateway's loss.
    isEndReportQueued =
        established && reason != EndReason.CLIENT_DISCONNECT && reason != EndReason.GATEWAY_STOPPED;
    endConnection();
    options = options.withoutWill();
    if (!channel.cancelUnsentConnect(this)) {
      disconnectRequest = createDisconnect(reason, publishWill, expirySeconds);
      if (isEndReportQueued) {
        channel.queueEndReport(this);
      } else {
        channel.sendRequest(disconnectRequest);
      }
    }
  }

  boolean isEndReportQueued() {
    return isEndReportQueued;
  }

  void sendEndReport() {
    isEndReportQueued = false;
    if (drain != null) {
      reportPendingPublishes();
    }
    channel.sendRequest(Objects.requireNonNull(disconnectRequest));
  }

  private SessionRequest createDisconnect(
      EndReason reason, boolean publishWill, long expirySeconds) {
    return new SessionRequest.Disconnect(
        connectionId,
        options.clientId(),
        publishWill,
        expirySeconds,
        loop.getMonotonicNanos(),
        reason,
        getDeliveryPosition());
  }

  @Override
  public void release() {
    reportEnd(
        established || hasWill ? EndReason.GATEWAY_STOPPED : EndReason.UNANSWERED,
        true,
        KEEP_EXPIRY);
  }

  @Override
  public boolean hasOpenDelivery() {
    return deliveries != null && deliveries.hasOpenExchange();
  }

  @Override
  public void onProgress() {
    if (drain != null) {
      finishDrainIfDue(drain);
    } else if (takeoverTimer != null && listener != null) {
      tryAllowTakeover(listener);
    }
  }

  /** Sends what a leader that has committed any prefix of the earlier requests needs. */
  void replayRequests() {
    if (established) {
      replayPosition();
    } else if (disconnectRequest == null) {
      sendConnect();
    }
    if (disconnectRequest != null && !isEndReportQueued) {
      channel.sendRequest(disconnectRequest);
    } else if (calls != null) {
      channel.sendRequest(calls.element().request());
    }
  }

  /** Returns whether this established connection waits for nothing from the session shard. */
  boolean isIdle() {
    return (listener != null || isEndReportQueued)
        && calls == null
        && takeoverTimer == null
        && !isAwaitingPredecessors()
        && (deliveries == null || deliveries.isIdle());
  }

  void reportPendingPublishes() {
    reportDrain(false);
  }

  private void reportDrain(boolean isComplete) {
    if (!isEndReportQueued) {
      channel.sendRequest(new SessionRequest.Drain(connectionId, options.clientId(), isComplete));
    }
  }

  void handleEvent(SessionEvent event) {
    switch (event) {
      case SessionEvent.Closed closed -> handleClosed(closed.reason());
      case SessionEvent.QueryDrain _ -> handleClosed(CloseReason.TAKEN_OVER);
      case SessionEvent.ResumePublishes resume -> resumePublishes(resume.dueWillTopics());
      case SessionEvent.Deliver _,
          SessionEvent.Release _,
          SessionEvent.Withhold _,
          SessionEvent.KeepFailure _,
          SessionEvent.ForgetFailure _ ->
          handleDeliveryEvent(event);
      default -> notifyListener(event);
    }
  }

  private void handleDeliveryEvent(SessionEvent event) {
    SessionEvent next = deliveries != null && deliveries.tryDeferEvent(event) ? null : event;
    while (next != null) {
      notifyListener(next);
      next = deliveries == null ? null : deliveries.pollDeferredEvent();
    }
  }

  private void notifyListener(SessionEvent event) {
    SessionListener receiver = listener;
    if (receiver == null) {
      return;
    }
    switch (event) {
      case SessionEvent.Deliver deliver ->
          getOrCreateDeliveries().handleDeliver(deliver, loop, receiver);
      case SessionEvent.KeepFailure keep -> getOrCreateDeliveries().keepFailure(keep.failure());
      case SessionEvent.ForgetFailure forget ->
          getOrCreateDeliveries().forgetFailure(forget.sequence());
      case SessionEvent.Withhold withhold -> getOrCreateDeliveries().handleWithhold(withhold);
      case SessionEvent.ReleasePacketIds release ->
          getOrCreateDeliveries().releasePacketIds(release, receiver);
      case SessionEvent.Release release ->
          getOrCreateDeliveries().handleRelease(release.sequence(), receiver);
      case SessionEvent.Connected connected -> {
        if (receiver.refuseIfPaused()) {
          return;
        }
        established = true;
        options = options.withoutWill();
        pendingConnect = null;
        inheritedNextStreamId = channel.getKnownNextStreamId();
        arePublishesHeld = connected.arePublishesHeld();
        hasNoLocalSubscription = connected.hasNoLocalSubscription();
        receiver.onConnected(connected.session());
      }
      case SessionEvent.PrepareTakeover _ -> {
        receiver.onTakeoverRequested();
        if (!tryAllowTakeover(receiver)) {
          if (takeoverTimer == null) {
            takeoverTimer = loop.schedule(MAX_DRAIN_TIME, () -> handleTakeoverTimeout(receiver));
          }
          channel.sendRequest(new SessionRequest.DelayTakeover(connectionId));
        }
      }
      case SessionEvent.RepeatRequest _ -> repeatRequest();
      case SessionEvent.ConnectConflict conflict -> handleConflict(conflict, receiver);
      case SessionEvent.Subscribed _, SessionEvent.Unsubscribed _, SessionEvent.ShardOpened _ ->
          completeCall(event);
      default -> throw new IllegalArgumentException("event=" + event + " needs no listener");
    }
  }

  void close(CloseReason reason) {
    SessionListener receiver = listener;
    if (receiver != null) {
      endConnection();
      receiver.onClosed(reason);
    }
  }

  /** Ends the connection without an answer from the shard, which is told on the next channel. */
  void abandonSession() {
    if (listener != null) {
      // The listener goes first, because it may hold the client's own DISCONNECT.
      listener.onClosed(CloseReason.CONNECTION_LOST);
      abort(EndReason.CLOSED_BY_GATEWAY);
    }
  }

  /** Returns false if the answer follows later. */
  private boolean tryAllowTakeover(SessionListener receiver) {
    if (loop.getMonotonicNanos() >= takeoverAllowedUntilNanos
        && (calls != null || receiver.watchPendingWork().hasSessionPackets())) {
      return false;
    }
    cancelTakeoverTimer();
    channel.sendRequest(new SessionRequest.AllowTakeover(connectionId, getDeliveryPosition()));
    return true;
  }

  /** A client with a shorter connect timeout gets the session with its next CONNECT. */
  private void handleTakeoverTimeout(SessionListener receiver) {
    takeoverAllowedUntilNanos = loop.getMonotonicNanos() + TAKEOVER_RETRY_WINDOW_NANOS;
    tryAllowTakeover(receiver);
  }

  private void cancelTakeoverTimer() {
    if (takeoverTimer != null) {
      takeoverTimer.cancel();
      takeoverTimer = null;
    }
  }

  private void handleClosed(CloseReason reason) {
    if (reason == CloseReason.TAKEN_OVER && disconnectRequest != null) {
      // The request may discard the due will, so it is replayed until its own answer.
      channel.retainConnection(this);
    }
    canDiscardDueWill |= hasWill && listener != null && reason == CloseReason.TAKEN_OVER;
    // The refusal of a replay says nothing about the earlier transmission.
    boolean isInDoubt = pendingConnect != null && pendingConnect.mayHaveBeenAccepted();
    close(isInDoubt && reason != CloseReason.SERVER_BUSY ? CloseReason.CONNECTION_LOST : reason);
    if (reason == CloseReason.TAKEN_OVER && drain == null) {
      reportDrain(true);
    }
  }

  private void endConnection() {
    SessionListener receiver = Objects.requireNonNull(listener);
    finalOwnershipEpoch = channel.getOwnershipEpoch();
    listener = null;
    calls = null;
    cancelTakeoverTimer();
    if (established && receiver.watchPendingWork().hasPublishes()) {
      drain =
          new Drain(
              receiver,
              loop.getMonotonicNanos() + MAX_DRAIN_TIME.toNanos(),
              loop.schedule(MAX_DRAIN_TIME, this::onProgress));
      channel.setDraining(this, true);
      reportPendingPublishes();
    }
  }

  private void finishDrainIfDue(Drain current) {
    PendingWork work = current.listener().watchPendingWork();
    boolean mayDiscardWill = canDiscardDueWill && work.hasSessionPackets();
    if (work.hasPublishes()
        && (mayDiscardWill || loop.getMonotonicNanos() < current.deadlineNanos())) {
      return;
    }
    current.timer().cancel();
    drain = null;
    channel.setDraining(this, false);
    reportDrain(true);
  }

  private boolean isAwaitingPredecessors() {
    return arePublishesHeld || !dueWillTopics.isEmpty();
  }

  private void resumePublishes(List<String> willTopics) {
    SessionListener receiver = drain == null ? listener : drain.listener();
    if (isAwaitingPredecessors() && receiver != null) {
      inheritedNextStreamId = channel.getKnownNextStreamId();
      dueWillTopics = willTopics;
      arePublishesHeld = false;
      receiver.onPublishesResumed();
    }
  }

  /** The client's state is read after the epoch limit was learned, which the order relies on. */
  private void sendConnect() {
    if (listener == null
        || pendingConnect == null
        || pendingConnect.isScheduled()
        || !channel.isOpen()) {
      return;
    }
    ClientState state = listener.pollClientState();
    if (state == ClientState.UNDETERMINED) {
      pendingConnect.scheduleTransmission(loop, this::sendConnect);
    } else {
      channel.sendRequest(
          new SessionRequest.Connect(
              connectionId,
              options,
              pendingConnect.startTransmission(loop.getMonotonicNanos()),
              state,
              listener.getArrivalNanos()));
    }
  }

  private void repeatRequest() {
    if (pendingConnect != null) {
      pendingConnect.cancelTransmission();
      sendConnect();
    } else if (calls != null) {
      channel.sendRequest(calls.element().request());
    }
  }

  private void handleConflict(SessionEvent.ConnectConflict conflict, SessionListener receiver) {
    PendingConnect pending = Objects.requireNonNull(pendingConnect);
    ClientState state = receiver.pollClientState();
    if (!pending.resolveConflict(conflict, state, loop.getMonotonicNanos())) {
      channel.countStaleConnect();
      abort(EndReason.CLOSED_BY_GATEWAY);
      receiver.onClosed(CloseReason.SERVER_BUSY);
    } else if (state == ClientState.WAITING) {
      sendConnect();
    } else {
      pending.scheduleTransmission(loop, this::sendConnect);
    }
  }

  void replayPosition() {
    (deliveries == null ? new OutboundDeliveries(channel, connectionId) : deliveries)
        .replayPosition(options);
    if (isAwaitingPredecessors()) {
      channel.sendRequest(new SessionRequest.AwaitPredecessors(connectionId));
    }
    if (!writable) {
      channel.sendRequest(new SessionRequest.SetWritable(connectionId, false));
    }
  }

  private OutboundDeliveries getOrCreateDeliveries() {
    if (deliveries == null) {
      deliveries = new OutboundDeliveries(channel, connectionId);
    }
    return deliveries;
  }

  private DeliveryPosition getDeliveryPosition() {
    return deliveries == null ? DeliveryPosition.INITIAL : deliveries.getPosition();
  }

  private void addCall(SessionRequest request, Consumer<SessionEvent> replyHandler) {
    if (listener == null) {
      return;
    }
    if (calls == null) {
      calls = new ArrayDeque<>(2);
      channel.sendRequest(request);
    }
    calls.add(new Call(request, replyHandler));
  }

  private void completeCall(SessionEvent reply) {
    Queue<Call> pending = Objects.requireNonNull(calls);
    Call completed = pending.remove();
    if (pending.isEmpty()) {
      calls = null;
    } else {
      channel.sendRequest(pending.element().request());
    }
    completed.replyHandler().accept(reply);
    onProgress();
  }
}

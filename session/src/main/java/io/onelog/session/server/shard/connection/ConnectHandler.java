package io.onelog.session.server.shard.connection;

import io.onelog.core.loop.Cancellable;
import io.onelog.replication.Replica;
import io.onelog.session.CloseReason;
import io.onelog.session.ConnectOptions;
import io.onelog.session.PublishReceipts;
import io.onelog.session.SessionHandle;
import io.onelog.session.SessionInfo;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.server.shard.MemoryAdmission;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionMetrics;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.delivery.Dispatcher;
import io.onelog.session.server.shard.sharing.ShareMembers;
import io.onelog.session.server.state.Credential;
import io.onelog.session.server.state.DueWill;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.SuspendedWill;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides which connection owns each session. */
public final class ConnectHandler {
  /** How long CONNACK and publishes to other shards wait for the due wills of their client id. */
  private static final Duration WILL_TIMEOUT = Duration.ofMillis(300);

  /** Bounds the due wills of a reconnect loop. Each connection adds a wait and a will. */
  private static final int MAX_TASKS_AT_CONNACK = 16;

  /** Bounds the due wills of a client that reconnects without waiting for CONNACK. */
  private static final int MAX_TASKS_AT_CONNECT = 64;

  /** The same bound while memory is exhausted: one connection's drain or wait, and its will. */
  private static final int MAX_TASKS_WITHOUT_MEMORY = 2;

  private final SessionShardContext context;
  private final Replica replica;
  private final SessionShardState state;
  private final MemoryAdmission memory;
  private final OperationLog log;
  private final AttachmentTable attachments;
  private final SessionLifecycle lifecycle;
  private final ClientTaskQueue tasks;
  private final PublishDrains drains;

  private final Dispatcher dispatcher;
  private final ShareMembers members;

  public ConnectHandler(
      SessionShardContext context,
      Replica replica,
      SessionShardState state,
      MemoryAdmission memory,
      OperationLog log,
      AttachmentTable attachments,
      SessionLifecycle lifecycle,
      ClientTaskQueue tasks,
      Dispatcher dispatcher,
      ShareMembers members) {
    this.members = members;
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.memory = memory;
    this.log = log;
    this.attachments = attachments;
    this.lifecycle = lifecycle;
    this.tasks = tasks;
    this.drains =
        new PublishDrains(context.loop(), context.config().timeouts().requestTimeout(), tasks);

    this.dispatcher = dispatcher;
  }

  public void handleConnect(GatewayChannel channel, SessionRequest.Connect request) {
    ConnectOptions options = request.options();
    long connectionId = request.connectionId();

    Session session = state.findSession(options.clientId());
    long previousConnectionEpoch = 0;
    PublishReceipts receipts = null;
    if (session == null || !session.isOwnedBy(channel.getGatewayId(), connectionId)) {
      Credential credential = state.getCredentials().getCredential(options.clientId());
      CloseReason refusal = context.access().checkConnect(options, credential, session);
      if (refusal == null && !memory.admitConnect(options, session)) {
        refusal = CloseReason.MEMORY_LIMIT;
      }
      if (refusal == null && options.will() != null && hasTooManyDueWills(options)) {
        refusal = CloseReason.SERVER_BUSY;
      }
      if (refusal != null) {
        refuseConnect(channel, connectionId, refusal);
        return;
      }
      if (reportConflict(channel, request)) {
        return;
      }
      lifecycle.getConnectOrder().removeRequest(channel, connectionId, options.clientId());
      SuspendedWill previousWill =
          session == null
              ? null
              : session.createSuspendedWill(
                  session.isConnected() && attachments.findActiveAttachment(session) == null);
      SuspendedWill fallback = session == null ? null : findOldestSuspendedWill(session);
      Session resumed =
          session == null
              ? null
              : takeOver(
                  session,
                  options.cleanStart() || context.access().isUserReplaced(session),
                  getAgeMs(channel, request.arrivalNanos()));
      if (resumed != null) {
        previousConnectionEpoch = resumed.getConnectionEpoch();
        receipts = resumed.getReceipts();
      }
      session =
          connectSession(
              resumed, channel, request, selectSuspendedWill(previousWill, resumed), fallback);
    }
    Attachment attachment =
        attachments.attachSession(session, channel, connectionId, options.limits());
    attachment.previousConnectionEpoch = previousConnectionEpoch;
    dispatcher.dispatchAfterCommit(attachment);
    answerConnect(attachment, receipts);
  }

  /**
   * Answers {@code request} and returns true if a connection of its client id conflicts with it.
   */
  public boolean reportConflict(GatewayChannel channel, SessionRequest.Connect request) {
    return lifecycle.getConnectOrder().reportConflict(channel, request);
  }

  public void handleDrain(GatewayChannel channel, SessionRequest.Drain request) {
    long connectionId = request.connectionId();
    if (!request.isComplete()) {
      Session session = state.findSession(request.clientId());
      if (session != null && session.isOwnedBy(channel.getGatewayId(), connectionId)) {
        drains.startDrain(channel, connectionId, request.clientId());
      } else {
        drains.startInheritedDrain(channel, connectionId, request.clientId());
      }
    }
    drains.handleReport(channel, connectionId, request.isComplete());
  }

  /** Passes the receipts of an ended connection to its direct successor, now or at its connect. */
  public void handleReceipts(SessionRequest.ReportReceipts request) {
    Session session = state.findSession(request.clientId());
    if (session == null) {
      return;
    }
    PublishReceipts receipts = request.receipts();
    Attachment successor = attachments.findActiveAttachment(session);
    if (session.getConnectionEpoch() == receipts.connectionEpoch()) {
      if (memory.hasRoomForReceipts(receipts)) {
        log.appendOperation(new SessionOperation.SaveReceipts(session.getSessionId(), receipts));
      }
    } else if (successor != null
        && successor.previousConnectionEpoch == receipts.connectionEpoch()) {
      SessionEvent event = new SessionEvent.InheritReceipts(successor.connectionId, receipts);
      log.runAfterCommit(() -> successor.channel.sendEvent(event));
    }
  }

  public void completeDrains(GatewayChannel channel) {
    drains.completeDrains(channel);
  }

  /** Holds the wills that an earlier leader left due behind the drains that it may have had. */
  public void holdInheritedWills() {
    state.getDueWills().values().stream()
        .map(DueWill::clientId)
        .distinct()
        .forEach(drains::awaitInheritedDrains);
  }

  public void handleAwaitPredecessors(Attachment attachment) {
    drains.awaitInheritedDrains(attachment.session.getClientId());
    resumeAfterPredecessors(attachment);
  }

  /** Lets the connection publish once its predecessors' publishes and wills are committed. */
  private void resumeAfterPredecessors(Attachment attachment) {
    tasks.runAfterTasks(
        attachment.session.getClientId(), () -> resumeAfterCommit(attachment, List.of()));
    context.loop().schedule(WILL_TIMEOUT, () -> resumeShardsWithoutWill(attachment));
  }

  /** An unavailable shard of a will must not hold the connection's publishes to other shards. */
  private void resumeShardsWithoutWill(Attachment attachment) {
    String clientId = attachment.session.getClientId();
    List<String> willTopics = tasks.listWillTopics(clientId);
    if (!attachment.isActive() || willTopics.isEmpty()) {
      return;
    }
    if (drains.hasDrain(clientId)) {
      context.loop().schedule(WILL_TIMEOUT, () -> resumeShardsWithoutWill(attachment));
    } else {
      resumeAfterCommit(attachment, willTopics);
    }
  }

  public void close() {
    drains.close();
  }

  public void handleAttach(GatewayChannel channel, SessionRequest.Attach request) {
    Session session = state.findSession(request.clientId());
    if (session == null || !session.isOwnedBy(channel.getGatewayId(), request.connectionId())) {
      sendClosed(channel, request.connectionId(), explainLoss(request.clientId(), session));
      return;
    }
    lifecycle.discardSuspendedWill(session);
    if (request.nextSequence() > session.getInbox().getEndSequence()) {
      // An accepted loss has removed entries that the connection was sent.
      context.metrics().rolledBackConnections.increment();
      lifecycle.disconnectSession(session, true, session.getExpirySeconds());
      sendClosed(channel, request.connectionId(), CloseReason.CONNECTION_LOST);
      return;
    }
    Attachment attachment =
        attachments.attachSession(session, channel, request.connectionId(), request.limits());
    attachment.established = true;
    dispatcher.restorePosition(
        attachment,
        request.nextSequence(),
        request.inFlightSequences(),
        request.withheldSequences());
    members.requestReports(session);
  }

  public void handleDisconnect(GatewayChannel channel, SessionRequest.Disconnect request) {
    Session session = state.findSession(request.clientId());
    SuspendedWill suspended = session == null ? null : session.getSuspendedWill();
    boolean ownsSuspendedWill =
        suspended != null && suspended.belongsTo(channel.getGatewayId(), request.connectionId());
    boolean isLatest =
        session != null
            && session.isLatestConnection(channel.getGatewayId(), request.connectionId());
    SuspendedWill fallback = session == null ? null : session.getFallbackWill();
    if (session != null && fallback != null && ownsSuspendedWill && request.isRefused()) {
      lifecycle.applyFallbackWill(session, Objects.requireNonNull(suspended), fallback);
    } else if (session != null
        && (isLatest || (ownsSuspendedWill && Objects.requireNonNull(suspended).isRestored()))) {
      if (isLatest) {
        lifecycle.recordFinalPosition(session, request.position());
      }
      if (request.isRefused() && suspended != null && !ownsSuspendedWill) {
        lifecycle.restoreWill(session, suspended);
      } else {
        applyDisconnect(session, request, getAgeMs(channel, request.endedAtNanos()));
      }
    } else {
      if (!request.publishWill()) {
        drains.discardWill(channel, request.connectionId());
        if (ownsSuspendedWill) {
          lifecycle.discardSuspendedWill(Objects.requireNonNull(session));
        }
      }
      lifecycle
          .getConnectOrder()
          .removeRequest(channel, request.connectionId(), request.clientId());
    }
    sendClosed(channel, request.connectionId(), CloseReason.CONNECTION_LOST);
  }

  private void applyDisconnect(Session session, SessionRequest.Disconnect request, long ageMs) {
    lifecycle.discardSuspendedWill(session);
    long expirySeconds = selectExpiry(session, request);
    if (session.isConnected()) {
      lifecycle.disconnectSession(session, request.publishWill(), expirySeconds, ageMs);
    } else {
      lifecycle.amendDisconnect(session, request.publishWill(), expirySeconds);
    }
    lifecycle.excludeCommitDelay(session, ageMs);
  }

  /**
   * A session that a refused CONNECT has created ends, or the next CONNACK would call it present.
   */
  private long selectExpiry(Session session, SessionRequest.Disconnect request) {
    SuspendedWill suspended = session.getSuspendedWill();
    boolean isRefused = request.isRefused() || (suspended != null && suspended.isRestored());
    if (isRefused && session.getSessionId() == session.getConnectionEpoch()) {
      return 0;
    }
    return request.expirySeconds() == SessionHandle.KEEP_EXPIRY
        ? session.getExpirySeconds()
        : limitExpiry(request.expirySeconds());
  }

  /**
   * Ends the connection of the connected {@code session}. A gateway out of contact learns later.
   */
  public void endConnection(Session session, CloseReason reason, boolean keepWill) {
    Attachment attachment = attachments.findActiveAttachment(session);
    boolean isRefused = attachment != null && !attachment.established;
    lifecycle.disconnectSession(session, keepWill && !isRefused, session.getExpirySeconds());
    if (attachment != null) {
      // Before CONNACK, the gateway would take any other reason for a refusal.
      sendClosed(
          attachment.channel,
          attachment.connectionId,
          attachment.established ? reason : CloseReason.CONNECTION_LOST);
    }
  }

  /**
   * Writes nothing. A device may take a refusal as final, so a deposed leader, which may not know
   * of a new password, asks for a retry instead.
   */
  private void refuseConnect(GatewayChannel channel, long connectionId, CloseReason reason) {
    replica.confirmLeadership(
        confirmed -> {
          if (channel.isOpen()) {
            sendClosed(channel, connectionId, confirmed ? reason : CloseReason.SERVER_BUSY);
          }
        });
  }

  private boolean hasTooManyDueWills(ConnectOptions options) {
    int taskCount = tasks.getTaskCount(options.clientId());
    if (taskCount > 0 && memory.exceedsDueWillAllowance(options)) {
      return true;
    }
    return taskCount
        > (memory.hasRoomForDueWills() ? MAX_TASKS_AT_CONNECT : MAX_TASKS_WITHOUT_MEMORY);
  }

  private CloseReason explainLoss(String clientId, @Nullable Session session) {
    if (session != null && session.isConnected()) {
      return CloseReason.TAKEN_OVER;
    }
    return state.getCredentials().getCredential(clientId).isRevoked()
        ? CloseReason.REVOKED
        : CloseReason.CONNECTION_LOST;
  }

  /**
   * A connection without an attachment has lost its session, or is in an inherited grace period.
   */
  public void handleRelease(GatewayChannel channel, SessionRequest.Release request) {
    Attachment attachment = channel.findAttachment(request.connectionId());
    if (attachment != null && !attachment.released) {
      lifecycle.recordFinalPosition(attachment.session, request.position());
      lifecycle.releaseConnection(attachment);
    }
    drains.discardWill(channel, request.connectionId());
    sendClosed(channel, request.connectionId(), CloseReason.CONNECTION_LOST);
  }

  private long getAgeMs(GatewayChannel channel, long gatewayNanos) {
    long leaderNanos = channel.getClock().toLeaderNanos(gatewayNanos);
    return Math.max(
        0, Duration.ofNanos(context.loop().getMonotonicNanos() - leaderNanos).toMillis());
  }

  /** Frees {@code session} for a new connection, and returns it unless that ended it. */
  private @Nullable Session takeOver(Session session, boolean cleanStart, long connectAgeMs) {
    long epoch = session.getConnectionEpoch();
    boolean isGatewaySilent = false;
    if (session.isConnected()) {
      // A device that returns within the grace period of its lost gateway was never offline.
      Attachment previous = attachments.findActiveAttachment(session);
      if (previous != null) {
        isGatewaySilent = previous.isPreparingTakeover;
        drains.startTakeoverDrain(previous, () -> lifecycle.getWills().discardDueWill(epoch));
      }
      lifecycle.disconnectSession(session, previous != null, session.getExpirySeconds());
      if (previous != null) {
        context.metrics().takeovers.increment();
        sendClosed(previous.channel, previous.connectionId, CloseReason.TAKEN_OVER);
        log.runAfterCommit(() -> drains.restartTimeout(previous.channel, previous.connectionId));
      }
    }
    boolean isResumed = lifecycle.prepareResume(session, cleanStart, connectAgeMs);
    if (isGatewaySilent) {
      lifecycle.getWills().markWill(epoch, true);
    }
    return isResumed ? session : null;
  }

  private static @Nullable SuspendedWill findOldestSuspendedWill(Session session) {
    SuspendedWill oldest =
        session.getFallbackWill() == null ? session.getSuspendedWill() : session.getFallbackWill();
    return oldest == null || oldest.isRestored() ? null : oldest;
  }

  /** Returns {@code previousWill} as of the takeover, or null if that has made it due. */
  private @Nullable SuspendedWill selectSuspendedWill(
      @Nullable SuspendedWill previousWill, @Nullable Session resumed) {
    boolean isDelayed = resumed != null && resumed.getWill() != null;
    if (previousWill == null
        || !(isDelayed || previousWill.isInGracePeriod())
        || !memory.hasRoomForSuspendedWill(previousWill)) {
      return null;
    }
    return resumed == null
        ? previousWill.withDisconnect(previousWill.disconnectedAtMs(), 0, 0)
        : previousWill.withDisconnect(
            resumed.getDisconnectedAtMs(),
            resumed.getExpirySeconds(),
            resumed.getExpiryExtensionSeconds());
  }

  private Session connectSession(
      @Nullable Session resumed,
      GatewayChannel channel,
      SessionRequest.Connect request,
      @Nullable SuspendedWill suspended,
      @Nullable SuspendedWill fallback) {
    ConnectOptions options = request.options();
    long epoch = state.getNextConnectionEpoch();
    long sessionId = resumed == null ? epoch : resumed.getSessionId();
    SessionOperation connect =
        new SessionOperation.Connect(
            options.clientId(),
            sessionId,
            epoch,
            channel.getGatewayId(),
            request.connectionId(),
            context.loop().getClock().getTimeMillis(),
            limitExpiry(options.expirySeconds()),
            options.will(),
            options.login().principal());
    SuspendedWill marker = resumed == null ? null : resumed.getSuspendedWill();
    if (suspended == null && marker != null && marker.isRestored()) {
      // The marker would make the new connection count as already refused.
      log.bufferOperation(new SessionOperation.SetSuspendedWill(sessionId, null, null));
    }
    log.appendOperations(
        suspended == null
            ? List.of(connect)
            : List.of(
                connect, new SessionOperation.SetSuspendedWill(sessionId, suspended, fallback)));

    SessionMetrics metrics = context.metrics();
    (resumed == null ? metrics.createdSessions : metrics.resumedSessions).increment();
    return Objects.requireNonNull(state.findSession(sessionId));
  }

  /**
   * CONNACK waits for due wills, unless they wait for another gateway or exceed {@link
   * #WILL_TIMEOUT}. Then only publishes wait, up to {@link #MAX_TASKS_AT_CONNACK}.
   */
  private void answerConnect(Attachment attachment, @Nullable PublishReceipts receipts) {
    Session session = attachment.session;
    String clientId = session.getClientId();
    SessionInfo info =
        new SessionInfo(
            session.getSessionId() != session.getConnectionEpoch(),
            session.getSessionId(),
            session.getConnectionEpoch(),
            session.getExpirySeconds(),
            session.getOpenShards(),
            receipts);
    boolean outpacesWills =
        session.getWill() != null && tasks.getTaskCount(clientId) > MAX_TASKS_AT_CONNACK;
    if (drains.hasDrain(clientId) && !outpacesWills) {
      sendConnectedAfterCommit(attachment, info, true);
      resumeAfterPredecessors(attachment);
    } else if (tasks.getTaskCount(clientId) == 0) {
      sendConnectedAfterCommit(attachment, info, false);
    } else {
      new WillWait(attachment, info).start();
    }
  }

  /** A connection that waits for the due wills of its client id. */
  private final class WillWait {
    private final Attachment attachment;
    private final SessionInfo info;
    private boolean isAnswered;

    WillWait(Attachment attachment, SessionInfo info) {
      this.attachment = attachment;
      this.info = info;
    }

    void start() {
      Cancellable timeout = context.loop().schedule(WILL_TIMEOUT, this::onTimeout);
      tasks.runAfterTasks(
          attachment.session.getClientId(),
          () -> {
            timeout.cancel();
            if (isAnswered) {
              resumeAfterCommit(attachment, List.of());
            } else {
              sendConnectedAfterCommit(attachment, info, false);
            }
          });
    }

    private void onTimeout() {
      if (attachment.isActive()
          && tasks.getTaskCount(attachment.session.getClientId()) <= MAX_TASKS_AT_CONNACK) {
        isAnswered = true;
        sendConnectedAfterCommit(attachment, info, true);
        resumeShardsWithoutWill(attachment);
      }
    }
  }

  private void resumeAfterCommit(Attachment attachment, List<String> dueWillTopics) {
    SessionEvent resume = new SessionEvent.ResumePublishes(attachment.connectionId, dueWillTopics);
    log.runAfterCommit(() -> attachment.channel.sendEvent(resume));
  }

  private void sendConnectedAfterCommit(
      Attachment attachment, SessionInfo info, boolean arePublishesHeld) {
    SessionEvent.Connected connected =
        new SessionEvent.Connected(
            attachment.connectionId,
            info,
            attachment.session.hasNoLocalSubscription(),
            arePublishesHeld,
            attachment.session.getSuspendedWill() != null);
    log.runAfterCommit(() -> sendConnected(attachment, connected));
  }

  private void sendConnected(Attachment attachment, SessionEvent.Connected connected) {
    if (attachment.isActive()) {
      attachment.channel.sendEvent(connected);
      attachment.established = true;
      dispatcher.dispatchInbox(attachment);
      members.requestReports(attachment.session);
    }
  }

  private void sendClosed(GatewayChannel channel, long connectionId, CloseReason reason) {
    log.runAfterCommit(() -> channel.sendEvent(new SessionEvent.Closed(connectionId, reason)));
  }

  private long limitExpiry(long expirySeconds) {
    return Math.min(expirySeconds, context.config().timeouts().maxSessionExpiry().toSeconds());
  }
}

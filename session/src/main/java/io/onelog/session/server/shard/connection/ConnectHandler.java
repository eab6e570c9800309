package io.onelog.session.server.shard.connection;

import static java.util.Objects.requireNonNull;

import io.onelog.replication.Replica;
import io.onelog.session.ClientState;
import io.onelog.session.CloseReason;
import io.onelog.session.ConnectOptions;
import io.onelog.session.EndReason;
import io.onelog.session.SessionHandle;
import io.onelog.session.SessionInfo;
import io.onelog.session.Will;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.server.shard.MemoryAdmission;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionMetrics;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.Credential;
import io.onelog.session.server.state.Drain;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Handles the requests that start, continue and end connections. A CONNECT is accepted by the
 * commit of its {@link SessionOperation.Connect}, which nothing undoes. See
 * journal/2000-commit-accepts-connect.md.
 */
public final class ConnectHandler {
  /** Bounds the due wills of a client that reconnects without waiting for CONNACK. */
  private static final int MAX_PREDECESSORS = 32;

  private static final int MAX_PREDECESSORS_WITHOUT_MEMORY = 1;

  private final SessionShardContext context;
  private final Replica replica;
  private final SessionShardState state;
  private final MemoryAdmission memory;
  private final OperationLog log;
  private final AttachmentTable attachments;
  private final ConnectArbiter arbiter;
  private final WillReserver willReserver;
  private final SessionLifecycle lifecycle;
  private final Predecessors predecessors;
  private final PublishDrains drains;
  private final DeliveryControl deliveries;

  public ConnectHandler(
      SessionShardContext context,
      Replica replica,
      SessionShardState state,
      MemoryAdmission memory,
      OperationLog log,
      AttachmentTable attachments,
      ConnectArbiter arbiter,
      WillReserver willReserver,
      SessionLifecycle lifecycle,
      Predecessors predecessors,
      PublishDrains drains,
      DeliveryControl deliveries) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.memory = memory;
    this.log = log;
    this.attachments = attachments;
    this.arbiter = arbiter;
    this.willReserver = willReserver;
    this.lifecycle = lifecycle;
    this.predecessors = predecessors;
    this.drains = drains;
    this.deliveries = deliveries;
  }

  public void handleConnect(GatewayChannel channel, SessionRequest.Connect request) {
    Session session = state.findSession(request.options().clientId());
    if (session != null && session.isOwnedBy(channel.getGatewayId(), request.connectionId())) {
      answerConnect(session, channel, request);
      return;
    }
    CloseReason refusal = findRefusal(request.options(), session);
    if (refusal != null) {
      refuseConnect(channel, request.connectionId(), refusal);
      return;
    }
    switch (willReserver.reserveWill(request.options())) {
      case RESERVED -> {
        if (arbiter.admitConnect(channel, request)) {
          acceptConnect(session, channel, request);
        }
      }
      case PENDING -> arbiter.suspendConnect(channel, request);
      case QUOTA_EXCEEDED ->
          refuseConnect(channel, request.connectionId(), CloseReason.RETAINED_QUOTA_EXCEEDED);
      case BUSY -> refuseConnect(channel, request.connectionId(), CloseReason.SERVER_BUSY);
    }
  }

  public void handleAttach(GatewayChannel channel, SessionRequest.Attach request) {
    Session session = state.findSession(request.clientId());
    if (session == null || !session.isOwnedBy(channel.getGatewayId(), request.connectionId())) {
      sendClosed(channel, request.connectionId(), explainLoss(request.clientId(), session));
      return;
    }
    if (request.nextSequence() > session.getInbox().getEndSequence()) {
      context.metrics().rolledBackConnections.increment();
      lifecycle.endConnection(session, EndReason.LOG_ROLLED_BACK);
      sendClosed(channel, request.connectionId(), CloseReason.CONNECTION_LOST);
      return;
    }
    Attachment attachment = attachments.attachSession(session, channel, request.connectionId());
    establishConnection(attachment);
    deliveries.onReattached(attachment, request);
  }

  public void handleAwaitPredecessors(Attachment attachment) {
    predecessors.addSuccessor(attachment.session.getClientId(), createWait(attachment));
  }

  public void handleDisconnect(GatewayChannel channel, SessionRequest.Disconnect request) {
    Session session = state.findSession(request.clientId());
    if (session != null
        && session.isLatestConnection(channel.getGatewayId(), request.connectionId())) {
      lifecycle.recordFinalPosition(session, request.position());
      lifecycle.applyReport(
          session,
          request.reason(),
          request.publishWill(),
          selectExpiry(session, request),
          getAgeMs(channel, request.endedAtNanos()));
    } else {
      Drain drain = drains.findDrain(channel, request.connectionId());
      // A takeover has made the will due, although the connection was ending in order.
      if (drain != null
          && (!request.publishWill() || request.reason() == EndReason.GATEWAY_STOPPED)) {
        lifecycle.getWills().discardDueWill(drain.connectionEpoch());
      }
      arbiter.cancelRequest(channel, request.connectionId(), request.clientId());
    }
    // The socket is closed, so no client waits for this answer.
    log.runAfterSharedCommit(
        () ->
            channel.sendEvent(
                new SessionEvent.Closed(request.connectionId(), CloseReason.CONNECTION_LOST)));
  }

  /**
   * Ends the connection of the connected {@code session}. A gateway out of contact learns later.
   */
  public void endConnection(Session session, EndReason reason) {
    Attachment attachment = attachments.findOrRequestAttachment(session);
    GatewayChannel channel = attachments.findOpenChannel(session);
    // Before CONNACK, the gateway would take any other reason for a refusal.
    CloseReason closeReason =
        attachment == null || attachment.isEstablished()
            ? toCloseReason(reason)
            : CloseReason.CONNECTION_LOST;
    lifecycle.endConnection(session, reason);
    if (channel != null) {
      sendClosed(channel, session.getConnectionId(), closeReason);
    }
  }

  private static CloseReason toCloseReason(EndReason reason) {
    return switch (reason) {
      case TAKEN_OVER -> CloseReason.TAKEN_OVER;
      case REVOKED -> CloseReason.REVOKED;
      case ACCESS_CHANGED -> CloseReason.ACCESS_CHANGED;
      case ADMINISTRATIVE_ACTION -> CloseReason.ADMINISTRATIVE_ACTION;
      case MEMORY_LIMIT -> CloseReason.MEMORY_LIMIT;
      default -> CloseReason.CONNECTION_LOST;
    };
  }

  private @Nullable CloseReason findRefusal(ConnectOptions options, @Nullable Session session) {
    Credential credential = state.getCredentials().getCredential(options.clientId());
    CloseReason refusal = context.access().checkConnect(options, credential, session);
    if (refusal != null) {
      return refusal;
    }
    // A QoS 2 publish would wait for ever for an open shard that the controller has lost.
    if (session != null
        && !context.logReader().getLostShards().checkShards(session.getOpenShards())) {
      return CloseReason.SERVER_BUSY;
    }
    if (!memory.admitConnect(options, session)) {
      return CloseReason.MEMORY_LIMIT;
    }
    return options.will() != null && hasTooManyDueWills(options) ? CloseReason.SERVER_BUSY : null;
  }

  private boolean hasTooManyDueWills(ConnectOptions options) {
    int predecessorCount = predecessors.getConnectionCount(options.clientId());
    return predecessorCount > 0
        && (memory.exceedsDueWillAllowance(options)
            || predecessorCount
                > (memory.hasRoomForDueWills()
                    ? MAX_PREDECESSORS
                    : MAX_PREDECESSORS_WITHOUT_MEMORY));
  }

  private void acceptConnect(
      @Nullable Session existing, GatewayChannel channel, SessionRequest.Connect request) {
    ConnectOptions options = request.options();
    arbiter.removeRequest(channel, request.connectionId(), options.clientId());
    Session resumed =
        existing != null && takeOverSession(existing, channel, request) ? existing : null;
    long epoch = state.getNextConnectionEpoch();
    long sessionId = resumed == null ? epoch : resumed.getSessionId();
    log.appendOperation(
        new SessionOperation.Connect(
            options.clientId(),
            sessionId,
            epoch,
            channel.getGatewayId(),
            request.connectionId(),
            context.loop().getClock().getTimeMillis(),
            limitExpiry(options.expirySeconds()),
            options.will(),
            options.login().principal()));
    SessionMetrics metrics = context.metrics();
    (resumed == null ? metrics.createdSessions : metrics.resumedSessions).increment();
    answerConnect(requireNonNull(state.findSession(sessionId)), channel, request);
  }

  /** Frees {@code session} for {@code request}, and returns whether the session still exists. */
  private boolean takeOverSession(
      Session session, GatewayChannel channel, SessionRequest.Connect request) {
    long epoch = session.getConnectionEpoch();
    Attachment previous = attachments.findActiveAttachment(session);
    boolean isGatewaySilent =
        previous != null && previous.getPhase() == AttachmentPhase.TAKEOVER_REQUESTED;
    if (previous != null) {
      context.metrics().takeovers.increment();
      drains.startDrain(previous.channel, previous.connectionId, session);
      endConnection(session, EndReason.TAKEN_OVER);
    } else if (session.isConnected()) {
      // The lost gateway may have read a DISCONNECT, and the device is evidently online.
      lifecycle.cancelWill(session);
      endConnection(session, EndReason.GATEWAY_LOST);
    }
    if (isGatewaySilent) {
      lifecycle.getWills().markWill(epoch, true);
    }
    boolean cleanStart = request.options().cleanStart() || context.access().isUserReplaced(session);
    return lifecycle.prepareResume(
        session, cleanStart, channel, getAgeMs(channel, request.arrivalNanos()));
  }

  /** A session of which its client knows nothing lasts only for the delay of its will. */
  private long selectExpiry(Session session, SessionRequest.Disconnect request) {
    if (SessionLifecycle.isUnknownToClient(session, request.reason())) {
      Will will = request.publishWill() ? session.getWill() : null;
      return will == null ? 0 : Math.min(will.delaySeconds(), session.getExpirySeconds());
    }
    return request.expirySeconds() == SessionHandle.KEEP_EXPIRY
        ? session.getExpirySeconds()
        : limitExpiry(request.expirySeconds());
  }

  private void answerConnect(
      Session session, GatewayChannel channel, SessionRequest.Connect request) {
    Attachment attachment = attachments.attachSession(session, channel, request.connectionId());

    deliveries.onAccepted(attachment, request.options().limits());
    SessionInfo info =
        new SessionInfo(
            session.getSessionId() != session.getConnectionEpoch(),
            session.getSessionId(),
            session.getConnectionEpoch(),
            session.getExpirySeconds(),
            context.logReader().getLostShards().removeLostShards(session.getOpenShards()));
    Runnable reply =
        () -> {
          if (predecessors.getConnectionCount(session.getClientId()) == 0) {
            sendConnected(attachment, info, false);
          } else if (attachment.isActive()) {
            channel.reportHeldConnect(request.connectionId(), true);
            PredecessorWait.Answer answer = isHeld -> sendConnected(attachment, info, isHeld);
            predecessors.addSuccessor(
                session.getClientId(),
                createWait(attachment).withAnswer(answer, session.getWill() != null));
          }
        };
    // The resumes of a storm share rounds. A client that has not waited may have others behind it.
    if (info.sessionPresent() && request.clientState() == ClientState.WAITING) {
      log.runAfterSharedCommit(reply);
    } else {
      log.runAfterCommit(reply);
    }
  }

  private PredecessorWait createWait(Attachment attachment) {
    return new PredecessorWait(
        context.loop(),
        attachment.channel,
        attachment.connectionId,
        attachment.session.getConnectionEpoch());
  }

  private void sendConnected(Attachment attachment, SessionInfo info, boolean arePublishesHeld) {
    if (attachment.isActive()) {
      attachment.channel.sendEvent(
          new SessionEvent.Connected(
              attachment.connectionId,
              info,
              attachment.session.hasNoLocalSubscription(),
              arePublishesHeld));
      establishConnection(attachment);
      deliveries.onEstablished(attachment);
    }
  }

  private void establishConnection(Attachment attachment) {
    attachment.setPhase(AttachmentPhase.ESTABLISHED);
    arbiter.requestCheck(attachment.session.getClientId());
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

  private CloseReason explainLoss(String clientId, @Nullable Session session) {
    if (session != null && session.isConnected()) {
      return CloseReason.TAKEN_OVER;
    }
    return state.getCredentials().getCredential(clientId).isRevoked()
        ? CloseReason.REVOKED
        : CloseReason.CONNECTION_LOST;
  }

  private long getAgeMs(GatewayChannel channel, long gatewayNanos) {
    long leaderNanos = channel.getClock().toLeaderNanos(gatewayNanos);
    return Math.max(
        0, Duration.ofNanos(context.loop().getMonotonicNanos() - leaderNanos).toMillis());
  }

  private void sendClosed(GatewayChannel channel, long connectionId, CloseReason reason) {
    log.runAfterCommit(() -> channel.sendEvent(new SessionEvent.Closed(connectionId, reason)));
  }

  private long limitExpiry(long expirySeconds) {
    return Math.min(expirySeconds, context.config().timeouts().maxSessionExpiry().toSeconds());
  }
}

package io.onelog.session.server.shard.connection;

import io.onelog.metadata.NodeRole;
import io.onelog.session.protocol.GatewayIds;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.Session;
import java.time.Duration;

/**
 * Delays a takeover until the old connection has handled the packets that reached its gateway
 * before the new CONNECT and need its session, or until that gateway is lost.
 */
final class TakeoverBarrier {
  private static final long ANSWER_TIMEOUT_NANOS = Duration.ofMillis(250).toNanos();

  private final SessionShardContext context;
  private final AttachmentTable attachments;
  private final long leaderStartNanos;

  TakeoverBarrier(SessionShardContext context, AttachmentTable attachments) {
    this.context = context;
    this.attachments = attachments;
    leaderStartNanos = context.loop().getMonotonicNanos();
  }

  /**
   * Returns whether a CONNECT that arrived at the leader's time {@code arrivalNanos} may displace
   * the connection of {@code session}. Otherwise it asks that connection's gateway if necessary.
   */
  boolean checkOrPrepareTakeover(Session session, long arrivalNanos) {
    Attachment owner = attachments.findOrRequestAttachment(session);
    if (owner == null || !owner.isActive()) {
      GatewayChannel channel = attachments.findLastChannel(session);
      return channel == null
          ? !isReplayInProgress(session) && !isAttachExpected(session, leaderStartNanos)
          : !channel.isOpen() && !isAttachExpected(session, channel.getClosedAtNanos());
    }
    if (owner.getPhase() == AttachmentPhase.ESTABLISHED
        && owner.takeoverRequestedAtNanos < arrivalNanos) {
      owner.setPhase(AttachmentPhase.TAKEOVER_REQUESTED);
      owner.takeoverRequestedAtNanos = context.loop().getMonotonicNanos();
      owner.channel.sendEvent(new SessionEvent.PrepareTakeover(owner.connectionId));
    }
    return switch (owner.getPhase()) {
      case ESTABLISHED -> true;
      case TAKEOVER_REQUESTED -> canSkipSilentGateway(owner);
      case ACCEPTED, TAKEOVER_DELAYED, DETACHED -> false;
    };
  }

  /** Ignores an answer without a request, which belongs to an earlier channel. */
  void handleAnswer(Attachment owner, boolean isAllowed) {
    AttachmentPhase next =
        isAllowed ? AttachmentPhase.ESTABLISHED : AttachmentPhase.TAKEOVER_DELAYED;
    if (owner.isEstablished() && owner.getPhase().canPrecede(next)) {
      owner.setPhase(next);
    }
  }

  /**
   * No packet can change the CONNACK that follows a session which starts and ends with its
   * connection, and no publish needs that session. The drain protects its publishes and DISCONNECT.
   */
  private boolean canSkipSilentGateway(Attachment owner) {
    Session session = owner.session;
    return session.getExpirySeconds() == 0
        && session.getSessionId() == session.getConnectionEpoch()
        && context.loop().getMonotonicNanos() - owner.takeoverRequestedAtNanos
            >= ANSWER_TIMEOUT_NANOS;
  }

  /** A gateway may reach a new leader at any time, and then answers for its connections. */
  private boolean isReplayInProgress(Session session) {
    GatewayChannel channel = attachments.getRequester().findOpenChannel(session);
    return channel != null
        && context.loop().getMonotonicNanos() - channel.getOpenedAtNanos()
            < context.config().timeouts().requestTimeout().toNanos();
  }

  /** A live gateway replays its connections soon after a failover or the reset of a channel. */
  private boolean isAttachExpected(Session session, long detachedAtNanos) {
    return context.loop().getMonotonicNanos() - detachedAtNanos
            < context.config().timeouts().heartbeatInterval().toNanos()
        && context.metadataView().getMetadata().getLiveNodes(NodeRole.GATEWAY).stream()
            .anyMatch(node -> GatewayIds.isOnNode(session.getGatewayId(), node.id()));
  }
}

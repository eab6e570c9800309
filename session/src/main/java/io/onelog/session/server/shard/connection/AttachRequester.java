package io.onelog.session.server.shard.connection;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.session.protocol.ConnectionDigest;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionShardState;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Knows the connections that this leader has inherited and not attached, and asks a gateway for one
 * when it is needed. An idle connection may stay unattached for the whole term, if its gateway has
 * {@linkplain SessionRequest.ContinueIdle continued} it.
 */
public final class AttachRequester {
  private static final class InheritedGateway {
    /** The requests without an Attach, which each new channel repeats. */
    final LongHashSet requestedConnectionIds = new LongHashSet();

    @Nullable GatewayChannel channel;

    /** The channel with an accepted digest, until the grace period after its close has ended. */
    @Nullable GatewayChannel continuingChannel;
  }

  private final SessionShardState state;

  /** Empty below cluster version 3, in which gateways attach every connection at once. */
  private final Long2ObjectHashMap<InheritedGateway> gateways = new Long2ObjectHashMap<>();

  private final Queue<Session> uncheckedSessions = new ArrayDeque<>();
  private final BudgetedJob checkJob;

  public AttachRequester(SessionShardContext context, SessionShardState state) {
    this.state = state;
    checkJob = new BudgetedJob(context.loop(), this::checkNextSession);
    if (context.versionGate().isActive(ClusterVersion.V3)) {
      for (long gatewayId : state.getStateIndex().listGatewayIds()) {
        gateways.put(gatewayId, new InheritedGateway());
      }
    }
  }

  /** Requests the connections of those {@code sessions} that have messages, in slices. */
  public void requestAttachments(Collection<Session> sessions) {
    uncheckedSessions.addAll(sessions);
    checkJob.runSteps();
  }

  /** Requests the connection of {@code session}, if it has one that is not attached. */
  public void requestAttachment(Session session) {
    InheritedGateway gateway = session.isConnected() ? gateways.get(session.getGatewayId()) : null;
    if (gateway == null) {
      return;
    }
    long connectionId = session.getConnectionId();
    GatewayChannel channel = gateway.channel;
    if ((channel == null || channel.findAttachment(connectionId) == null)
        && gateway.requestedConnectionIds.add(connectionId)
        && channel != null) {
      channel.sendEvent(new SessionEvent.RequestAttach(connectionId));
    }
  }

  public void onChannelOpened(GatewayChannel channel) {
    InheritedGateway gateway = gateways.get(channel.getGatewayId());
    if (gateway != null) {
      gateway.channel = channel;
      gateway.requestedConnectionIds.forEachLong(
          connectionId -> channel.sendEvent(new SessionEvent.RequestAttach(connectionId)));
    }
  }

  public void onChannelClosed(GatewayChannel channel) {
    InheritedGateway gateway = gateways.get(channel.getGatewayId());
    if (gateway != null && channel.equals(gateway.channel)) {
      gateway.channel = null;
    }
  }

  /** Accepts the digest if it stands for exactly the gateway's unattached connections. */
  public void handleContinueIdle(GatewayChannel channel, SessionRequest.ContinueIdle request) {
    long digest = request.digest();
    for (Attachment attachment : channel.getAttachments()) {
      digest += ConnectionDigest.hashConnectionId(attachment.connectionId);
    }
    InheritedGateway gateway = gateways.get(channel.getGatewayId());
    if (gateway == null
        || digest != state.getStateIndex().getConnectionDigest(channel.getGatewayId())) {
      channel.sendEvent(new SessionEvent.IdleContinued(false));
      return;
    }
    gateway.continuingChannel = channel;
    channel.sendEvent(new SessionEvent.IdleContinued(true));
    if (!state.getQueues().getQueuesByFilter().isEmpty()) {
      // No index lists the sessions that have yet to take a queued record.
      requestAttachments(state.getStateIndex().listConnectedSessions(channel.getGatewayId()));
    }
  }

  /** Returns the channel, open or not, that has continued the unattached {@code session}. */
  @Nullable GatewayChannel findContinuingChannel(Session session) {
    InheritedGateway gateway = session.isConnected() ? gateways.get(session.getGatewayId()) : null;
    return gateway == null ? null : gateway.continuingChannel;
  }

  /** Returns the open channel of the gateway from which {@code session} is inherited. */
  @Nullable GatewayChannel findOpenChannel(Session session) {
    InheritedGateway gateway = gateways.get(session.getGatewayId());
    return gateway == null ? null : gateway.channel;
  }

  boolean isContinued(long gatewayId) {
    InheritedGateway gateway = gateways.get(gatewayId);
    return gateway != null && gateway.continuingChannel != null;
  }

  /** Returns whether the closed {@code channel} had continued connections, and forgets that. */
  boolean endContinuation(GatewayChannel channel) {
    InheritedGateway gateway = gateways.get(channel.getGatewayId());
    if (gateway == null || !channel.equals(gateway.continuingChannel)) {
      return false;
    }
    gateway.continuingChannel = null;
    return true;
  }

  /** Must be called when the latest connection of {@code session} is attached or ends. */
  void cancelRequest(Session session) {
    InheritedGateway gateway = gateways.get(session.getGatewayId());
    if (gateway != null) {
      gateway.requestedConnectionIds.remove(session.getConnectionId());
    }
  }

  private boolean checkNextSession() {
    if (uncheckedSessions.isEmpty()) {
      return false;
    }
    Session session = uncheckedSessions.remove();
    if (session.hasUnreadMessages() || FilterQueues.hasQueuedRecords(session)) {
      requestAttachment(session);
    }
    return true;
  }
}

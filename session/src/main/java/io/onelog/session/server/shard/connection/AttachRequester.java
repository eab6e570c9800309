package io.onelog.session.server.shard.connection;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.Session;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.agrona.collections.LongHashSet;

/**
 * At the start of a term, asks gateways for the connections that this leader needs at once. They
 * attach their other idle connections gradually, so a missing request only delays a delivery.
 */
public final class AttachRequester {
  private final Map<Long, GatewayChannel> channelsByGatewayId = new HashMap<>();
  private final Map<Long, List<Session>> waitingByGatewayId = new HashMap<>();
  private final LongHashSet requestedSessionIds = new LongHashSet();
  private final Queue<Session> uncheckedSessions = new ArrayDeque<>();
  private final BudgetedJob checkJob;
  private long remainingTickCount;

  public AttachRequester(SessionShardContext context) {
    checkJob = new BudgetedJob(context.loop(), this::checkNextSession);
    var timeouts = context.config().timeouts();
    if (context.versionGate().isActive(ClusterVersion.V3)) {
      remainingTickCount = timeouts.requestTimeout().dividedBy(timeouts.tickInterval());
    }
  }

  /** Requests the connections of {@code sessions}, as the work budget allows. */
  public void requestAttachments(Collection<Session> sessions) {
    uncheckedSessions.addAll(sessions);
    checkJob.runSteps();
  }

  /** Requests the connection of {@code session}, if it has one, once per term. */
  public void requestAttachment(Session session) {
    if (remainingTickCount == 0
        || !session.isConnected()
        || !requestedSessionIds.add(session.getSessionId())) {
      return;
    }
    GatewayChannel channel = channelsByGatewayId.get(session.getGatewayId());
    if (channel == null) {
      waitingByGatewayId
          .computeIfAbsent(session.getGatewayId(), _ -> new ArrayList<>())
          .add(session);
    } else {
      channel.sendEvent(new SessionEvent.RequestAttach(session.getConnectionId()));
    }
  }

  public void onChannelOpened(GatewayChannel channel) {
    if (remainingTickCount > 0
        && channelsByGatewayId.putIfAbsent(channel.getGatewayId(), channel) == null) {
      for (Session session : waitingByGatewayId.getOrDefault(channel.getGatewayId(), List.of())) {
        channel.sendEvent(new SessionEvent.RequestAttach(session.getConnectionId()));
      }
    }
  }

  public void onTick() {
    if (remainingTickCount > 0 && --remainingTickCount == 0) {
      channelsByGatewayId.clear();
      waitingByGatewayId.clear();
      requestedSessionIds.clear();
      requestedSessionIds.compact();
    }
  }

  private boolean checkNextSession() {
    if (uncheckedSessions.isEmpty()) {
      return false;
    }
    requestAttachment(uncheckedSessions.remove());
    return true;
  }
}

package io.onelog.session.server.shard.connection;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.session.protocol.GatewayIds;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.Drain;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Logs the start and the end of each {@link Drain}. A drain ends when its gateway reports that the
 * publishes are committed, or is lost. Fences keep the order without it, by refusing those
 * publishes.
 */
public final class PublishDrains {
  /** The drains of one gateway. */
  private static final class GatewayDrains {
    final Map<Long, Drain> drainsByConnectionId = new LinkedHashMap<>();

    /** The latest channel, which may be closed. Null until the gateway contacts a new leader. */
    @Nullable GatewayChannel channel;
  }

  private final SessionShardContext context;
  private final SessionShardState state;
  private final OperationLog log;
  private final Predecessors predecessors;
  private final WillPublisher wills;
  private final UsedShardManager usedShards;
  private final Map<Long, GatewayDrains> drainsByGatewayId = new LinkedHashMap<>();

  public PublishDrains(
      SessionShardContext context,
      SessionShardState state,
      OperationLog log,
      Predecessors predecessors,
      WillPublisher wills,
      UsedShardManager usedShards) {
    this.context = context;
    this.state = state;
    this.log = log;
    this.predecessors = predecessors;
    this.wills = wills;
    this.usedShards = usedShards;
    state.getEndedConnections().getDrains().values().forEach(this::addDrain);
  }

  /** Starts the drain of the connection that owns {@code session}, unless it has one. */
  void startDrain(GatewayChannel channel, long connectionId, Session session) {
    if (findDrain(channel, connectionId) == null) {
      Drain drain =
          new Drain(
              session.getClientId(),
              session.getSessionId(),
              session.getConnectionEpoch(),
              channel.getGatewayId(),
              connectionId);
      log.bufferOperation(new SessionOperation.StartDrain(drain));
      addDrain(drain).channel = channel;
    }
  }

  @Nullable Drain findDrain(GatewayChannel channel, long connectionId) {
    GatewayDrains gateway = drainsByGatewayId.get(channel.getGatewayId());
    return gateway == null ? null : gateway.drainsByConnectionId.get(connectionId);
  }

  public void handleReport(GatewayChannel channel, SessionRequest.Drain report) {
    Drain drain = findDrain(channel, report.connectionId());
    if (drain != null) {
      wills.markWill(drain.connectionEpoch(), false);
      if (report.isComplete()) {
        completeDrain(drain);
      }
    } else if (!report.isComplete()) {
      Session session = state.findSession(report.clientId());
      if (session != null && session.isOwnedBy(channel.getGatewayId(), report.connectionId())) {
        startDrain(channel, report.connectionId(), session);
      }
    }
  }

  /**
   * Asks for the reports, and repeats the events, that the gateway's previous channel may have
   * lost.
   */
  public void onChannelOpened(GatewayChannel channel) {
    GatewayDrains gateway = drainsByGatewayId.get(channel.getGatewayId());
    if (gateway == null) {
      return;
    }
    gateway.channel = channel;
    for (Drain drain : gateway.drainsByConnectionId.values()) {
      SessionEvent query = new SessionEvent.QueryDrain(drain.connectionId(), drain.clientId());
      log.runAfterCommit(() -> channel.sendEvent(query));
      predecessors.addSuccessor(
          drain.clientId(),
          new PredecessorWait(
              context.loop(), channel, drain.connectionId(), drain.connectionEpoch()));
    }
  }

  /** Ends the drains of the gateways that are silent, or have no channel and are declared dead. */
  public void onTick(SilenceTimer silenceTimer) {
    for (long gatewayId : List.copyOf(drainsByGatewayId.keySet())) {
      GatewayChannel channel = requireNonNull(drainsByGatewayId.get(gatewayId)).channel;
      if ((channel == null || !channel.isOpen())
          && (silenceTimer.hasTimedOut(channel == null ? 0 : channel.getContactTick())
              || isDeclaredDead(gatewayId))) {
        completeDrains(gatewayId);
      }
    }
  }

  /** Ends every drain of a lost gateway. */
  public void completeDrains(long gatewayId) {
    GatewayDrains gateway = drainsByGatewayId.get(gatewayId);
    if (gateway != null) {
      List.copyOf(gateway.drainsByConnectionId.values()).forEach(this::completeDrain);
    }
  }

  private boolean isDeclaredDead(long gatewayId) {
    ClusterMetadata metadata = context.metadataView().getMetadata();
    return metadata.getNodes().stream()
        .anyMatch(
            node -> GatewayIds.isOnNode(gatewayId, node.id()) && !metadata.isAlive(node.id()));
  }

  private GatewayDrains addDrain(Drain drain) {
    GatewayDrains gateway =
        drainsByGatewayId.computeIfAbsent(drain.gatewayId(), _ -> new GatewayDrains());
    gateway.drainsByConnectionId.put(drain.connectionId(), drain);
    predecessors.addDrain(drain);
    return gateway;
  }

  /** The successor does not wait for this commit: a leader that lacks it asks the gateway again. */
  private void completeDrain(Drain drain) {
    Map<Long, Drain> drains =
        requireNonNull(drainsByGatewayId.get(drain.gatewayId())).drainsByConnectionId;
    drains.remove(drain.connectionId());
    if (drains.isEmpty()) {
      drainsByGatewayId.remove(drain.gatewayId());
    }
    log.appendOperation(new SessionOperation.CompleteDrain(drain.connectionEpoch()));
    predecessors.removeDrain(drain);
    usedShards.closeUnlessDraining(drain.clientId(), drain.sessionId());
  }
}

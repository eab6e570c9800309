package io.onelog.session.server.shard.connection;

import io.onelog.core.time.AgeReference;
import io.onelog.core.time.ClusterClock;
import io.onelog.replication.Replica;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.OutageHistory.Outage;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures a session shard's outages, across changes of leader, as the delays of the heartbeats
 * that it logs while a session is offline. A period without such a session also appears as an
 * outage, but precedes the disconnects that matter.
 */
final class ShardOutages {
  private static final long HEARTBEAT_INTERVAL_MS = 1000;
  private static final long MIN_OUTAGE_MS = 1000;

  private final ClusterClock clock;
  private final Replica replica;
  private final SessionShardState state;
  private final OperationLog log;
  private final long tickIntervalMs;

  // This leader's latest heartbeat. The index of its entry is 0 before the first.
  private long heartbeatMonotonicMs;
  private long heartbeatIndex;

  ShardOutages(
      SessionShardContext context, Replica replica, SessionShardState state, OperationLog log) {
    clock = context.loop().getClock();
    tickIntervalMs = context.config().timeouts().tickInterval().toMillis();
    this.replica = replica;
    this.state = state;
    this.log = log;
  }

  /** A heartbeat waits for the commit of the previous one, so a stalled commit is an outage too. */
  void logHeartbeatIfDue() {
    if (computeOwnHeartbeatAgeMs() >= HEARTBEAT_INTERVAL_MS - tickIntervalMs / 2
        && replica.getCommitIndex() >= heartbeatIndex
        && clock.hasSeenAgreement()) {
      // Heartbeats would use up the reserve, which devices need to resume.
      boolean shouldSuspend = replica.isUsingDiskReserve();
      if (shouldSuspend && state.getOutageHistory().heartbeatAtMs() == 0) {
        return;
      }
      long nowMs = clock.getTimeMillis();
      log.bufferOperation(new SessionOperation.Heartbeat(nowMs, computeUnloggedOutageMs(nowMs)));
      if (shouldSuspend) {
        log.bufferOperation(new SessionOperation.SuspendHeartbeats());
      }
      heartbeatIndex = replica.getLastIndex() + 1;
      heartbeatMonotonicMs = clock.getMonotonicMillis();
      replica.requestDeferredFlush(Long.MAX_VALUE);
    }
  }

  /** Returns false before the clocks agree, and if the disconnect precedes the first heartbeat. */
  boolean areOutagesKnown(Session session) {
    return clock.hasSeenAgreement()
        && session.getDisconnectedAtMs() >= state.getOutageHistory().firstHeartbeatAtMs();
  }

  /**
   * Returns how much of the time since the disconnect of {@code session}, as {@code reference}
   * counts it, belongs to outages that began before its expiry.
   */
  long sumOutageMs(Session session, AgeReference reference) {
    List<Outage> outages = state.getOutageHistory().outages();
    long nowMs = clock.getTimeMillis();
    long unloggedMs = computeUnloggedOutageMs(nowMs);
    if (unloggedMs > 0) {
      outages = new ArrayList<>(outages);
      outages.add(new Outage(nowMs - unloggedMs, nowMs));
    }
    long offlineMs = Math.max(0, reference.computeAgeMillis(session.getDisconnectedAtMs()));
    long sumMs = 0;
    for (Outage outage : outages) {
      if (outage.endMs() <= session.getDisconnectedAtMs()) {
        continue;
      }
      long startAgeMs = Math.clamp(reference.computeAgeMillis(outage.startMs()), 0, offlineMs);
      // The outage may have begun right after the preceding heartbeat.
      long availableMs = offlineMs - startAgeMs - sumMs - HEARTBEAT_INTERVAL_MS;
      if (availableMs >= session.getExtendedExpirySeconds() * 1000) {
        break;
      }
      sumMs += startAgeMs - Math.clamp(reference.computeAgeMillis(outage.endMs()), 0, startAgeMs);
    }
    return sumMs;
  }

  /** Returns by how much the next heartbeat is late, or 0 unless that makes an outage. */
  private long computeUnloggedOutageMs(long nowMs) {
    long heartbeatAtMs = state.getOutageHistory().heartbeatAtMs();
    boolean isOutage =
        heartbeatAtMs != 0
            && clock.hasSeenAgreement()
            && Math.min(
                    clock.getDeliveryReference().computeAgeMillis(heartbeatAtMs),
                    computeOwnHeartbeatAgeMs())
                >= HEARTBEAT_INTERVAL_MS + MIN_OUTAGE_MS;
    return isOutage ? Math.max(0, nowMs - heartbeatAtMs - HEARTBEAT_INTERVAL_MS) : 0;
  }

  private long computeOwnHeartbeatAgeMs() {
    return heartbeatIndex == 0 ? Long.MAX_VALUE : clock.getMonotonicMillis() - heartbeatMonotonicMs;
  }
}

package io.onelog.session.server.shard.connection;

import io.onelog.core.time.ClusterClock;
import io.onelog.session.SessionConfig;
import io.onelog.session.server.state.ConnectionState;
import io.onelog.session.server.state.Session;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the socket of a {@link ConnectionState.Lost} connection is certainly closed: once
 * its gateway can no longer hold a lease, or after {@link SessionConfig#MAX_LEADER_TIMEOUT}. All
 * times are monotonic.
 */
final class LostConnections {
  /** 5 s of reading for a DISCONNECT, and 2 s for the last renewal and the timers. */
  private static final long MAX_CLOSE_DURATION_MS = 7000;

  /** How long a gateway may keep a connection open after the last renewal of its lease. */
  private static final long MAX_OPEN_DURATION_MS =
      SessionConfig.GATEWAY_LEASE_DURATION.toMillis() + MAX_CLOSE_DURATION_MS;

  private final ClusterClock clock;
  private final long remainingLeaseMs;

  /** When each session was added, in ascending order. */
  private final SequencedMap<Session, Long> lossTimesMs = new LinkedHashMap<>();

  /** When the sockets under the last {@linkplain #recordPossibleRenewal renewal} are closed. */
  private long renewedUntilMs;

  LostConnections(ClusterClock clock, Duration gracePeriod) {
    this.clock = clock;
    remainingLeaseMs = Math.max(0, MAX_OPEN_DURATION_MS - gracePeriod.toMillis());
    // A new leader does not know which shards had a leader before its start.
    recordPossibleRenewal();
  }

  /** Records that a silent gateway may be renewing its lease without the controller. */
  void recordPossibleRenewal() {
    renewedUntilMs = clock.getMonotonicMillis() + MAX_OPEN_DURATION_MS;
  }

  /** Lists {@code session}, whose gateway has been silent for the grace period. */
  void addSession(Session session) {
    lossTimesMs.putIfAbsent(session, clock.getMonotonicMillis());
  }

  void removeSession(Session session) {
    if (session.getConnectionState() instanceof ConnectionState.Lost) {
      lossTimesMs.remove(session);
    }
  }

  /** Returns a listed session whose socket is closed. */
  @Nullable Session findClosedSession() {
    if (lossTimesMs.isEmpty()) {
      return null;
    }
    Map.Entry<Session, Long> oldest = lossTimesMs.firstEntry();
    long lossTimeMs = oldest.getValue();
    long latestMs =
        lossTimeMs + SessionConfig.MAX_LEADER_TIMEOUT.toMillis() + MAX_CLOSE_DURATION_MS;
    long closedAtMs = Math.clamp(renewedUntilMs, lossTimeMs + remainingLeaseMs, latestMs);
    return closedAtMs <= clock.getMonotonicMillis() ? oldest.getKey() : null;
  }
}

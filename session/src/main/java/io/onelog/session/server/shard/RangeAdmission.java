package io.onelog.session.server.shard;

import io.onelog.session.server.state.Backlog;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionShardState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Chooses the sessions that take a broadcast's ranges while backlog cursors exceed their memory.
 * Cursors are freed only by reading, so some session must always proceed. The admitted sessions
 * share an allowance. If they do not free it, each further allowance doubles the delay between
 * admissions, so the excess grows with the logarithm of time. See journal/39-memory-budget.md.
 */
final class RangeAdmission {
  private static final long BASE_DELAY_NANOS = Duration.ofMillis(500).toNanos();
  private static final int MAX_DELAY_EXPONENT = 30;

  /** Bounds the sessions that {@link #removeFinishedSessions} visits. */
  private static final int MAX_SESSIONS_PER_ALLOWANCE = 64;

  private final SessionShardState state;
  private final Map<Long, Long> chargedBytesBySessionId = new HashMap<>();
  private long chargedBytes;
  private long lastAdmissionNanos;

  RangeAdmission(SessionShardState state) {
    this.state = state;
  }

  /** Returns whether {@code session} may add cursors. It stays admitted until it has none. */
  boolean admitSession(Session session, long allowanceBytes, long nowNanos) {
    if (chargedBytesBySessionId.containsKey(session.getSessionId())) {
      return true;
    }
    long exponent = Math.min(chargedBytes / allowanceBytes, MAX_DELAY_EXPONENT);
    if (exponent > 0 && nowNanos - lastAdmissionNanos < BASE_DELAY_NANOS << exponent) {
      return false;
    }

    long sessionBytes =
        Math.max(
            allowanceBytes / MAX_SESSIONS_PER_ALLOWANCE,
            FilterQueues.countQueuedSourcesWithoutCursor(session)
                * (Backlog.PACKED_CURSOR_BYTES + Backlog.STREAM_BYTES));
    chargedBytesBySessionId.put(session.getSessionId(), sessionBytes);
    chargedBytes += sessionBytes;
    lastAdmissionNanos = nowNanos;
    return true;
  }

  void removeFinishedSessions() {
    for (var entries = chargedBytesBySessionId.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Long, Long> entry = entries.next();
      Session session = state.findSession(entry.getKey());
      if (session == null || session.getBacklog().isEmpty()) {
        chargedBytes -= entry.getValue();
        entries.remove();
      }
    }
  }
}

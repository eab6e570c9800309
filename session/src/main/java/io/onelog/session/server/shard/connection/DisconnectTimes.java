package io.onelog.session.server.shard.connection;

import io.onelog.core.time.ClusterClock;
import io.onelog.session.server.state.Session;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Chooses the time that a disconnect is logged with. A time from before this process's first
 * agreement may be wrong by any amount, and is corrected afterwards by the monotonic clock.
 */
final class DisconnectTimes {
  /** {@code session} was disconnected at the cluster time {@code atMs}. */
  record Correction(Session session, long atMs) {}

  private record Unverified(Session session, long monotonicMs) {}

  private final ClusterClock clock;
  private final SequencedMap<Long, Unverified> unverifiedBySessionId = new LinkedHashMap<>();

  DisconnectTimes(ClusterClock clock) {
    this.clock = clock;
  }

  /**
   * Returns the latest time that may be right, so that a leader which inherits it expires nothing
   * early.
   */
  long recordDisconnect(Session session, long ageMs) {
    if (!clock.hasSeenAgreement()) {
      unverifiedBySessionId.put(
          session.getSessionId(), new Unverified(session, clock.getMonotonicMillis() - ageMs));
    }
    return clock.getLatestMillis() - ageMs;
  }

  /** Must be called when {@code session} resumes or ends. */
  void removeSession(Session session) {
    unverifiedBySessionId.remove(session.getSessionId());
  }

  boolean hasCorrection() {
    return !unverifiedBySessionId.isEmpty() && clock.hasSeenAgreement();
  }

  Correction takeCorrection() {
    Unverified first = unverifiedBySessionId.sequencedValues().removeFirst();
    long elapsedMs = clock.getMonotonicMillis() - first.monotonicMs();
    return new Correction(first.session(), clock.getTimeMillis() - elapsedMs);
  }
}

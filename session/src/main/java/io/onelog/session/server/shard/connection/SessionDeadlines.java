package io.onelog.session.server.shard.connection;

import io.onelog.core.time.ClusterClock;
import io.onelog.session.Will;
import io.onelog.session.server.shard.SessionClock;
import io.onelog.session.server.state.ConnectionState;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionStateIndex;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * When the wills and the expiry of ended connections are due. A session ends by the {@link
 * SessionClock}, and its will is due no later than that. A will's own delay also counts outages, so
 * it has passed once either that clock or the cluster's elapsed time shows it.
 *
 * <p>An expiry that is more than one or two buckets away is only in the {@link SessionStateIndex}.
 *
 * <p>An interval does not run before its disconnect is committed. Until then the logged clock stays
 * at or below the logged start, so that no later leader counts that time either.
 */
final class SessionDeadlines {
  private record Deadline(long atMs, Session session) {}

  private static final Comparator<Deadline> ORDER =
      Comparator.comparingLong(Deadline::atMs)
          .thenComparingLong(deadline -> deadline.session().getSessionId());

  private final SessionStateIndex index;
  private final SessionClock sessionClock;
  private final ClusterClock clusterClock;

  /** By the session clock, for the sessions that have no will or expire before its delay ends. */
  private final NavigableSet<Deadline> expiryDeadlines = new TreeSet<>(ORDER);

  /** By the session clock, for the other sessions. */
  private final NavigableSet<Deadline> willClockDeadlines = new TreeSet<>(ORDER);

  /** By elapsed time. */
  private final NavigableSet<Deadline> willDeadlines = new TreeSet<>(ORDER);

  private final Long2ObjectHashMap<Deadline> willDeadlinesBySessionId = new Long2ObjectHashMap<>();

  /** The sessions whose disconnect is uncommitted, in the order of the log. */
  private final SequencedMap<Session, ConnectionState.Offline> uncommittedStarts =
      new LinkedHashMap<>();

  /** Read from the index, and not yet added. */
  private Iterator<Session> expiringSessions = Collections.emptyIterator();

  private Iterator<Session> unsettledSessions = Collections.emptyIterator();
  private boolean isReadingIndex;

  /** The index has been read up to this time of the session clock. */
  private long readEndMs = Long.MIN_VALUE;

  SessionDeadlines(SessionStateIndex index, SessionClock sessionClock, ClusterClock clusterClock) {
    this.index = index;
    this.sessionClock = sessionClock;
    this.clusterClock = clusterClock;
  }

  /**
   * Lists {@code session} if it is offline. Its connection state, will and expiry interval must not
   * change before {@link #removeSession}.
   *
   * @param willDeferralMs added to the deadline by elapsed time
   */
  void addSession(Session session, long willDeferralMs) {
    if (!(session.getConnectionState() instanceof ConnectionState.Offline offline)) {
      return;
    }
    Will will = session.getWill();
    if (!uncommittedStarts.containsKey(session)) {
      addClockDeadline(session);
    }
    if (will != null && offline.elapsedMs() != ConnectionState.Offline.UNKNOWN_TIME) {
      Deadline deadline =
          new Deadline(offline.elapsedMs() + will.delaySeconds() * 1000 + willDeferralMs, session);
      willDeadlinesBySessionId.put(session.getSessionId(), deadline);
      willDeadlines.add(deadline);
    }
  }

  /** Lists the deadline of the offline {@code session} by the session clock. */
  void addClockDeadline(Session session) {
    Deadline next = createDeadline(session, (ConnectionState.Offline) session.getConnectionState());
    if (session.getWill() != null || !isReadingIndex || next.atMs() < readEndMs) {
      getClockDeadlines(session).add(next);
    }
  }

  /** Must precede the operation that logs {@code start}. */
  void addUncommittedStart(Session session, ConnectionState.Offline start) {
    uncommittedStarts.putLast(session, start);
    updateLoggingLimit();
  }

  /** Returns false if a later disconnect of {@code session} has replaced {@code start}. */
  @SuppressWarnings("ReferenceEquality") // Two disconnects can have equal times.
  boolean isUncommittedStart(Session session, ConnectionState.Offline start) {
    return uncommittedStarts.get(session) == start;
  }

  void removeUncommittedStart(Session session) {
    uncommittedStarts.remove(session);
    updateLoggingLimit();
  }

  private void updateLoggingLimit() {
    sessionClock.setLoggingLimit(
        uncommittedStarts.isEmpty()
            ? Long.MAX_VALUE
            : uncommittedStarts.firstEntry().getValue().sessionClockMs());
  }

  void startReadingIndex() {
    isReadingIndex = true;
  }

  /** Has {@link #pollExpiringSession} return the sessions that may have a will, too. */
  void addUnsettledSessions() {
    unsettledSessions = index.listUnsettledSessions().iterator();
  }

  /** Returns the next session of the index that may be due soon. It may have changed since. */
  @Nullable Session pollExpiringSession() {
    if (unsettledSessions.hasNext()) {
      return unsettledSessions.next();
    }
    if (isReadingIndex && !expiringSessions.hasNext()) {
      long endMs =
          SessionStateIndex.getBucketStartMs(sessionClock.getMillis())
              + 2 * SessionStateIndex.EXPIRY_BUCKET_MS;
      expiringSessions =
          endMs > readEndMs
              ? index.listExpiringSessions(readEndMs, endMs).iterator()
              : Collections.emptyIterator();
      readEndMs = Math.max(readEndMs, endMs);
    }
    return expiringSessions.hasNext() ? expiringSessions.next() : null;
  }

  void removeSession(Session session) {
    if (session.getConnectionState() instanceof ConnectionState.Offline offline) {
      getClockDeadlines(session).remove(createDeadline(session, offline));
      Deadline willDeadline = willDeadlinesBySessionId.remove(session.getSessionId());
      if (willDeadline != null) {
        willDeadlines.remove(willDeadline);
      }
    }
  }

  boolean containsSession(Session session) {
    return session.getConnectionState() instanceof ConnectionState.Offline offline
        && (uncommittedStarts.containsKey(session)
            || getClockDeadlines(session).contains(createDeadline(session, offline)));
  }

  /** Returns whether {@code session} has a will whose own delay had passed {@code ageMs} ago. */
  boolean isWillDue(Session session, long ageMs) {
    Will will = session.getWill();
    if (will == null) {
      return false;
    }
    return hasPassed(session, will.delaySeconds(), ageMs)
        || (session.getConnectionState() instanceof ConnectionState.Offline offline
            && offline.elapsedMs() != ConnectionState.Offline.UNKNOWN_TIME
            && hasElapsed(offline.elapsedMs() + will.delaySeconds() * 1000 + ageMs));
  }

  /** Returns whether the expiry interval of {@code session} had passed {@code ageMs} ago. */
  boolean hasExpired(Session session, long ageMs) {
    return hasPassed(session, session.getExpirySeconds(), ageMs);
  }

  /**
   * Returns a listed session whose will was due or that had expired {@code ageMs} ago. An expiry
   * must also precede the last contact with each of {@code silentGateways}.
   */
  @Nullable Session findDueSession(long ageMs, SilentGateways silentGateways) {
    if (!willDeadlines.isEmpty() && hasElapsed(willDeadlines.first().atMs() + ageMs)) {
      return willDeadlines.first().session();
    }
    if (isFirstDue(willClockDeadlines, ageMs)) {
      return willClockDeadlines.first().session();
    }
    return isFirstDue(expiryDeadlines, ageMs)
            && isFirstDue(expiryDeadlines, silentGateways.getMaxAgeMs())
        ? expiryDeadlines.first().session()
        : null;
  }

  private boolean isFirstDue(NavigableSet<Deadline> deadlines, long ageMs) {
    return !deadlines.isEmpty() && isDue(deadlines.first().atMs(), ageMs);
  }

  /** A leader whose clock is too fast must apply no deadline early. */
  private boolean isDue(long clockMs, long ageMs) {
    return clockMs + ageMs <= sessionClock.getMillis() - sessionClock.getUnconfirmedMillis();
  }

  private NavigableSet<Deadline> getClockDeadlines(Session session) {
    Will will = session.getWill();
    return will != null && will.delaySeconds() <= session.getExpirySeconds()
        ? willClockDeadlines
        : expiryDeadlines;
  }

  private boolean hasPassed(Session session, long delaySeconds, long ageMs) {
    return switch (session.getConnectionState()) {
      case ConnectionState.Connected _, ConnectionState.Released _ -> false;
      case ConnectionState.Lost _ -> delaySeconds == 0;
      case ConnectionState.Offline offline ->
          delaySeconds == 0
              || (isDue(offline.sessionClockMs() + delaySeconds * 1000, ageMs)
                  && !uncommittedStarts.containsKey(session));
    };
  }

  private boolean hasElapsed(long elapsedMs) {
    return clusterClock.hasBounds() && elapsedMs <= clusterClock.getEarliestElapsedMillis();
  }

  private static Deadline createDeadline(Session session, ConnectionState.Offline offline) {
    return new Deadline(offline.sessionClockMs() + getNextDelaySeconds(session) * 1000, session);
  }

  private static long getNextDelaySeconds(Session session) {
    Will will = session.getWill();
    return Math.min(
        session.getExpirySeconds(), will == null ? Long.MAX_VALUE : will.delaySeconds());
  }
}

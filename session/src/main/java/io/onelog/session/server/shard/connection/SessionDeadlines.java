package io.onelog.session.server.shard.connection;

import io.onelog.core.time.AgeReference;
import io.onelog.core.time.ClusterClock;
import io.onelog.session.Will;
import io.onelog.session.server.state.Session;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The next deadline of each disconnected session: that of its will if it has one, else its expiry.
 * Wills are deliveries and stay on time while the clocks disagree; expiry waits for agreement. A
 * session's will and expiry must not change while it is listed here.
 */
final class SessionDeadlines {
  private record Deadline(long atMs, Session session) {}

  private static final Comparator<Deadline> ORDER =
      Comparator.comparingLong(Deadline::atMs)
          .thenComparingLong(deadline -> deadline.session().getSessionId());

  /** A will is at most this late for lack of a monotonic deadline. */
  private static final long CLOCK_TOLERANCE_MS = 1000;

  private static final long DEFERRAL_POLL_MS = 500;

  private final ClusterClock clock;
  private final long maxPostdatingMs;
  private final ExpiryDeferral deferral;
  private final ShardOutages outages;
  private final NavigableSet<Deadline> willDeadlines = new TreeSet<>(ORDER);
  private final NavigableSet<Deadline> expiryDeadlines = new TreeSet<>(ORDER);

  /**
   * Second deadlines, by the monotonic clock, of the wills whose logged disconnect time is still in
   * the future. That time is an upper bound, and may be late by the error of a clock.
   */
  private final NavigableSet<Deadline> monotonicDeadlines = new TreeSet<>(ORDER);

  private final Map<Long, Deadline> monotonicDeadlinesBySessionId = new HashMap<>();

  /** The listed deadlines that gaps in cluster time, outages or a deferral have moved. */
  private final Map<Long, Deadline> postponedDeadlinesBySessionId = new HashMap<>();

  /** A disconnect may be logged with a time up to {@code maxPostdatingMs} in the future. */
  SessionDeadlines(
      ClusterClock clock, long maxPostdatingMs, ExpiryDeferral deferral, ShardOutages outages) {
    this.outages = outages;
    this.deferral = deferral;
    this.maxPostdatingMs = maxPostdatingMs;
    this.clock = clock;
  }

  /** Lists {@code session}, or postpones its deadline by the gaps since it was listed. */
  void addSession(Session session) {
    removeDeadline(session);
    Deadline deadline = getDeadline(session);
    long gapMs = getReference(session).sumGapMillis(session.getDisconnectedAtMs());
    long postponedAtMs = deadline.atMs() + gapMs + computeOutageDelayMs(session);
    if (isWillDeferred(session, 0)) {
      postponedAtMs = Math.max(postponedAtMs, getReference(session).nowMillis() + DEFERRAL_POLL_MS);
    }
    if (postponedAtMs > deadline.atMs()) {
      deadline = new Deadline(postponedAtMs, session);
      postponedDeadlinesBySessionId.put(session.getSessionId(), deadline);
    }
    (session.getWill() == null ? expiryDeadlines : willDeadlines).add(deadline);
    if (session.getWill() != null
        && session.getDisconnectedAtMs() > clock.getEarliestMillis() + CLOCK_TOLERANCE_MS) {
      // A time beyond maxPostdatingMs is from a wrong clock, and says nothing about the start.
      long aheadMs = Math.max(0, session.getDisconnectedAtMs() - clock.getLatestMillis());
      long postdatingMs = aheadMs <= maxPostdatingMs ? aheadMs : 0;
      long atMs = clock.getMonotonicMillis() + postdatingMs + getDelaySeconds(session) * 1000;
      monotonicDeadlines.add(
          monotonicDeadlinesBySessionId.computeIfAbsent(
              session.getSessionId(), _ -> new Deadline(atMs, session)));
    }
  }

  /** Returns whether {@code session} was listed. */
  boolean removeSession(Session session) {
    Deadline monotonic = monotonicDeadlinesBySessionId.remove(session.getSessionId());
    if (monotonic != null) {
      monotonicDeadlines.remove(monotonic);
    }
    return removeDeadline(session);
  }

  private boolean removeDeadline(Session session) {
    Deadline postponed = postponedDeadlinesBySessionId.remove(session.getSessionId());
    Deadline deadline = postponed == null ? getDeadline(session) : postponed;
    return willDeadlines.remove(deadline) || expiryDeadlines.remove(deadline);
  }

  /**
   * Returns whether the next deadline had passed {@code ageMs} ago. A delay of 0 is due whatever
   * the clocks say.
   */
  boolean isDue(Session session, long ageMs) {
    if (session.getWill() == null) {
      return hasExpired(session, ageMs);
    }
    if (isWillDeferred(session, ageMs)) {
      return false;
    }
    Deadline monotonic = monotonicDeadlinesBySessionId.get(session.getSessionId());
    long excludedMs = ageMs + computeOutageDelayMs(session);
    return getDelaySeconds(session) == 0
        || getReference(session).computeAgeMillis(session.getDisconnectedAtMs()) - excludedMs
            >= getDelaySeconds(session) * 1000
        || (monotonic != null && monotonic.atMs() <= clock.getMonotonicMillis() - excludedMs);
  }

  boolean hasExpired(Session session, long ageMs) {
    return session.getExpirySeconds() == 0
        || (computeOverdueMs(session) >= ageMs && !isExpiryDeferred(session, ageMs));
  }

  /** Until its own delay has passed, a will waits for the end of its session. */
  private boolean isWillDeferred(Session session, long ageMs) {
    Will will = session.getWill();
    return will != null
        && session.getExpirySeconds() > 0
        && will.delaySeconds() > session.getExtendedExpirySeconds()
        && isExpiryDeferred(session, ageMs)
        && getReference(session).computeAgeMillis(session.getDisconnectedAtMs()) - ageMs
            < will.delaySeconds() * 1000;
  }

  /** The deferral is no longer than the outages, if those are known. */
  private boolean isExpiryDeferred(Session session, long ageMs) {
    long overdueMs = computeOverdueMs(session);
    return deferral.isDeferred(session.getExpirySeconds() * 1000, overdueMs, ageMs)
        && (!outages.areOutagesKnown(session)
            || overdueMs - ageMs < outages.sumOutageMs(session, clock.getDeliveryReference()));
  }

  private long computeOverdueMs(Session session) {
    AgeReference reference = clock.getSessionReference();
    return reference.computeAgeMillis(session.getDisconnectedAtMs())
        - session.getExtendedExpirySeconds() * 1000
        - computeExcessOutageMs(session, reference);
  }

  /** Returns the length of the outages beyond the logged extension, which may cover the same. */
  private long computeExcessOutageMs(Session session, AgeReference reference) {
    long extensionMs = session.getExpiryExtensionSeconds() * 1000;
    return Math.max(0, outages.sumOutageMs(session, reference) - extensionMs);
  }

  /** Returns how far outages move the next deadline. They do not extend a will's own delay. */
  private long computeOutageDelayMs(Session session) {
    Will will = session.getWill();
    return Math.min(
        computeExcessOutageMs(session, getReference(session)),
        will == null ? Long.MAX_VALUE : (will.delaySeconds() - getDelaySeconds(session)) * 1000);
  }

  /** Returns a session that {@link #isDue}, or that must be added again after a gap. */
  @Nullable Session findDueSession() {
    Session session = findDueSession(willDeadlines);
    if (session != null) {
      return session;
    }
    if (!monotonicDeadlines.isEmpty() && isDue(monotonicDeadlines.first().session(), 0)) {
      return monotonicDeadlines.first().session();
    }
    // A deferred expiry also delays the removal of later sessions, which a resume checks itself.
    session = findDueSession(expiryDeadlines);
    return session == null || isExpiryDeferred(session, 0) ? null : session;
  }

  private @Nullable Session findDueSession(NavigableSet<Deadline> deadlines) {
    if (deadlines.isEmpty()) {
      return null;
    }
    Session first = deadlines.first().session();
    return isDue(first, 0) || deadlines.first().atMs() <= getReference(first).nowMillis()
        ? first
        : null;
  }

  private AgeReference getReference(Session session) {
    return session.getWill() == null ? clock.getSessionReference() : clock.getDeliveryReference();
  }

  private static Deadline getDeadline(Session session) {
    return new Deadline(session.getDisconnectedAtMs() + getDelaySeconds(session) * 1000, session);
  }

  private static long getDelaySeconds(Session session) {
    Will will = session.getWill();
    return Math.min(
        session.getExtendedExpirySeconds(), will == null ? Long.MAX_VALUE : will.delaySeconds());
  }
}

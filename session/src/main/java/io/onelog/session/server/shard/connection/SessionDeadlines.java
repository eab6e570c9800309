package io.onelog.session.server.shard.connection;

import io.onelog.core.time.ClusterClock;
import io.onelog.session.Will;
import io.onelog.session.server.state.Session;
import java.util.Comparator;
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

  private final ClusterClock clock;
  private final NavigableSet<Deadline> willDeadlines = new TreeSet<>(ORDER);
  private final NavigableSet<Deadline> expiryDeadlines = new TreeSet<>(ORDER);

  SessionDeadlines(ClusterClock clock) {
    this.clock = clock;
  }

  void addSession(Session session) {
    (session.getWill() == null ? expiryDeadlines : willDeadlines).add(getDeadline(session));
  }

  void removeSession(Session session) {
    Deadline deadline = getDeadline(session);
    willDeadlines.remove(deadline);
    expiryDeadlines.remove(deadline);
  }

  /** A delay of 0 is due whatever the clocks say. */
  boolean isDue(Session session) {
    long nowMs = session.getWill() == null ? clock.getAgreedMillis() : clock.getEarliestMillis();
    return getDelaySeconds(session) == 0 || getDeadline(session).atMs() <= nowMs;
  }

  @Nullable Session findDueSession() {
    Session session = findDueSession(willDeadlines);
    return session != null ? session : findDueSession(expiryDeadlines);
  }

  private @Nullable Session findDueSession(NavigableSet<Deadline> deadlines) {
    Session first = deadlines.isEmpty() ? null : deadlines.first().session();
    return first != null && isDue(first) ? first : null;
  }

  private static Deadline getDeadline(Session session) {
    return new Deadline(session.getDisconnectedAtMs() + getDelaySeconds(session) * 1000, session);
  }

  private static long getDelaySeconds(Session session) {
    Will will = session.getWill();
    return Math.min(
        session.getExpirySeconds(), will == null ? Long.MAX_VALUE : will.delaySeconds());
  }
}

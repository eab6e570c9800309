package io.onelog.session.server.state;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.session.Will;
import java.util.Collections;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What a session shard keeps of ended connections: drains, due wills, and the clock of their
 * timers.
 */
public final class EndedConnections {
  private final SessionShardState state;
  private final SortedMap<Long, DueWill> dueWills = new TreeMap<>();
  private final SortedMap<Long, Drain> drains = new TreeMap<>();
  private final ExpiryHistogram runningExpiries = new ExpiryHistogram();
  private long unreservedWillBytes;
  private long clockMs;

  EndedConnections(SessionShardState state) {
    this.state = state;
  }

  /** Returns the last logged value of the session clock, which counts the shard's writable time. */
  public long getClockMillis() {
    return clockMs;
  }

  /** See {@link ExpiryHistogram#getMinExpirySeconds}. */
  public long getMinRunningExpirySeconds() {
    return runningExpiries.getMinExpirySeconds();
  }

  /** Returns the drains by connection epoch. */
  public SortedMap<Long, Drain> getDrains() {
    return Collections.unmodifiableSortedMap(drains);
  }

  /** Returns the wills that await publication, by connection epoch. */
  public SortedMap<Long, DueWill> getDueWills() {
    return Collections.unmodifiableSortedMap(dueWills);
  }

  /** Returns the part of the shard's size that is due wills outside every session's reserve. */
  public long getUnreservedWillBytes() {
    return unreservedWillBytes;
  }

  /**
   * Adds the will reserve and the expiry of {@code session} to the totals, or subtracts them for a
   * {@code sign} of -1.
   */
  void countSession(Session session, int sign) {
    addUnreservedWillBytes(-sign * getReservedDueWillBytes(session));
    runningExpiries.countSession(session, sign);
  }

  void removeDueWill(long connectionEpoch) {
    DueWill will = dueWills.remove(connectionEpoch);
    addUnreservedWillBytes(will == null ? 0 : -getUnreservedBytes(will));
  }

  void markWill(SessionOperation.MarkWill mark) {
    dueWills.computeIfPresent(
        mark.connectionEpoch(), (_, will) -> will.withUnconfirmed(mark.isUnconfirmed()));
  }

  void changeTimers(Session session, Consumer<Session> change) {
    runningExpiries.countSession(session, -1);
    change.accept(session);
    state.getStateIndex().updateSession(session);
    runningExpiries.countSession(session, 1);
  }

  void advanceClock(long nextMs) {
    checkInvariant(nextMs >= clockMs, "clockMs=%d precedes the logged %d", nextMs, clockMs);
    clockMs = nextMs;
  }

  void addDrain(Drain drain) {
    drains.put(drain.connectionEpoch(), drain);
    state.addBytes(StateSize.estimateDrainBytes(drain));
  }

  void removeDrain(long connectionEpoch) {
    state.addBytes(
        -StateSize.estimateDrainBytes(Objects.requireNonNull(drains.remove(connectionEpoch))));
  }

  void triggerWill(Session session) {
    Will will = Objects.requireNonNull(session.getWill());
    long epoch = session.getConnectionEpoch();
    addDueWill(
        new DueWill(session.getSessionId(), epoch, session.getClientId(), will.message(), false));
    session.clearWill();
    state.getStateIndex().updateSession(session);
  }

  void addDueWill(DueWill will) {
    dueWills.put(will.connectionEpoch(), will);
    addUnreservedWillBytes(getUnreservedBytes(will));
  }

  private void addUnreservedWillBytes(long deltaBytes) {
    unreservedWillBytes += deltaBytes;
    state.addBytes(deltaBytes);
  }

  /**
   * A session's will reserve covers a due {@code will} until the session connects again or ends.
   */
  private long getUnreservedBytes(DueWill will) {
    Session session = state.findSession(will.sessionId());
    int reserveBytes =
        session != null && session.getConnectionEpoch() == will.connectionEpoch()
            ? session.getWillReserveBytes()
            : 0;
    return Math.max(0, StateSize.estimateWillBytes(will.message()) - reserveBytes);
  }

  private long getReservedDueWillBytes(Session session) {
    DueWill will = dueWills.get(session.getConnectionEpoch());
    return will == null
        ? 0
        : Math.min(session.getWillReserveBytes(), StateSize.estimateWillBytes(will.message()));
  }
}

package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The {@link EntryReservation}s of a shard, oldest first. They are few, so a search is linear. */
public final class EntryReservationTable {
  private final List<EntryReservation> reservations = new ArrayList<>();
  private final List<EntryReservation> view = Collections.unmodifiableList(reservations);

  /** Returns a live view. */
  public List<EntryReservation> getReservations() {
    return view;
  }

  /** Returns the reservation for the record at {@code offset} of {@code source}, if any. */
  public @Nullable EntryReservation findByRecord(ShardId source, long offset) {
    for (EntryReservation reservation : reservations) {
      if (reservation.offset() == offset && reservation.source().equals(source)) {
        return reservation;
      }
    }
    return null;
  }

  /** Returns the reservation of the entry of {@code session} at {@code sequence}, if any. */
  public @Nullable EntryReservation findByEntry(Session session, long sequence) {
    for (EntryReservation reservation : reservations) {
      if (reservation.sessionId() == session.getSessionId() && reservation.sequence() == sequence) {
        return reservation;
      }
    }
    return null;
  }

  void addReservation(EntryReservation reservation) {
    reservations.add(reservation);
  }

  void reserveEntry(SessionOperation.ReserveEntry reserve, SessionShardState state) {
    Session session = state.getSession(reserve.recipient().sessionId());
    addReservation(
        new EntryReservation(
            reserve.source(),
            reserve.offset(),
            reserve.leaderEpoch(),
            session.getSessionId(),
            session.getInbox().getEndSequence(),
            null));
    state.addEntry(
        session,
        new InboxEntry(reserve.source(), reserve.offset(), reserve.recipient().options(), false));
  }

  void deferOutcome(SessionOperation.DeferOutcome defer) {
    EntryReservation previous = getReservation(defer.source(), defer.offset());
    reservations.set(
        reservations.indexOf(previous),
        new EntryReservation(
            previous.source(),
            previous.offset(),
            previous.leaderEpoch(),
            previous.sessionId(),
            previous.sequence(),
            defer.outcome()));
  }

  void removeReservation(ShardId source, long offset) {
    reservations.remove(getReservation(source, offset));
  }

  private EntryReservation getReservation(ShardId source, long offset) {
    return Objects.requireNonNull(findByRecord(source, offset));
  }
}

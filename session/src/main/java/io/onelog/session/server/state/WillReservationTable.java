package io.onelog.session.server.state;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link WillReservation}s of one session shard. */
public final class WillReservationTable {
  /** The heap cost of a reservation beyond its client id. */
  private static final int RESERVATION_BYTES = 200;

  private final Map<String, List<WillReservation>> reservationsByClientId = new LinkedHashMap<>();

  /** The client ids that may have a reservation without a will. */
  private final SequencedSet<String> changedClientIds = new LinkedHashSet<>();

  private long sizeBytes;

  WillReservationTable() {}

  public List<WillReservation> getReservations(String clientId) {
    return reservationsByClientId.getOrDefault(clientId, List.of());
  }

  /** Must follow every change that ends a will of {@code clientId}. */
  public void markClientChanged(String clientId) {
    if (!reservationsByClientId.isEmpty() && reservationsByClientId.containsKey(clientId)) {
      changedClientIds.add(clientId);
    }
  }

  public @Nullable String pollChangedClientId() {
    return changedClientIds.isEmpty() ? null : changedClientIds.removeFirst();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  List<WillReservation> listReservations() {
    return reservationsByClientId.values().stream().flatMap(List::stream).toList();
  }

  /** Covers the reservations whose CONNECT was not logged before the leader changed. */
  public void markAllClientsChanged() {
    changedClientIds.addAll(reservationsByClientId.keySet());
  }

  void putReservation(WillReservation reservation) {
    replaceReservation(reservation.clientId(), reservation.id(), List.of(reservation));
  }

  void removeReservation(String clientId, long reservationId) {
    replaceReservation(clientId, reservationId, List.of());
  }

  private void replaceReservation(
      String clientId, long reservationId, List<WillReservation> replacement) {
    List<WillReservation> previous = getReservations(clientId);
    List<WillReservation> current =
        Stream.concat(
                previous.stream().filter(each -> each.id() != reservationId), replacement.stream())
            .toList();
    sizeBytes +=
        (long) (current.size() - previous.size()) * (RESERVATION_BYTES + clientId.length());
    if (current.isEmpty()) {
      reservationsByClientId.remove(clientId);
      changedClientIds.remove(clientId);
    } else {
      reservationsByClientId.put(clientId, current);
    }
  }
}

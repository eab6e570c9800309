package io.onelog.server.http;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.server.http.RequestBodyBudget.Reservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RequestBodyBudgetTest {
  private static final int MIB = 1 << 20;
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
  private static final List<String> HOLDER_NAMES = List.of("a", "a", "b", "c");

  private final List<Reservation> reservations = new ArrayList<>();
  private final List<String> abortedNames = new ArrayList<>();
  private RequestBodyBudget budget = new RequestBodyBudget(16 * MIB, Duration.ZERO);

  @Test
  void shouldLeaveHalfOfCapacityToOtherCallers() {
    assertThat(tryReserve("guest", 4 * MIB)).isNotNull();
    assertThat(tryReserve("guest", 4 * MIB)).isNotNull();

    assertThat(tryReserve("guest", 1 * MIB)).isNull();
    assertThat(tryReserve("admin", 8 * MIB)).isNotNull();
  }

  @Test
  void shouldAdmitOnlySmallBodiesUntilFullBudgetIsReleased() {
    Reservation reservation = requireNonNull(tryReserve("guest", 16 * MIB));
    assertThat(tryReserve("guest", 0)).isNotNull();
    assertThat(tryReserve("admin", 1 * MIB)).isNull();

    reservation.close();

    assertThat(tryReserve("guest", 16 * MIB)).isNotNull();
  }

  @Test
  void shouldAdmitOrdinaryChangeWhileThreeUsersHoldBudget() {
    fillBudget();

    requireNonNull(tryReserve("admin", RequestBodyBudget.MAX_UNCHARGED_BYTES)).close();
    assertThat(tryReserve("admin", RequestBodyBudget.MAX_UNCHARGED_BYTES + 1)).isNull();
  }

  @Test
  void shouldAdmitLargeBodyWhileThreeUsersHoldBudget() {
    fillBudget();

    assertThat(budget.awaitReservation("d", MIB, () -> {}, LONG_TIMEOUT)).isNotNull();

    assertThat(abortedNames).containsExactly("a");
    assertThat(reservations.getFirst().completeUpload()).isFalse();
  }

  @Test
  void shouldAbortNothingForCallerThatHoldsBytes() {
    fillBudget();

    assertThat(budget.awaitReservation("b", MIB, () -> {}, LONG_TIMEOUT)).isNull();
    assertThat(abortedNames).isEmpty();
  }

  @Test
  void shouldNotAbortCompleteUpload() {
    fillBudget();
    reservations.forEach(reservation -> assertThat(reservation.completeUpload()).isTrue());

    assertThat(budget.awaitReservation("d", MIB, () -> {}, Duration.ZERO)).isNull();
    assertThat(abortedNames).isEmpty();
  }

  @Test
  void shouldNotAbortUploadWithinGracePeriod() {
    budget = new RequestBodyBudget(16 * MIB, LONG_TIMEOUT);
    fillBudget();

    assertThat(budget.awaitReservation("d", MIB, () -> {}, Duration.ZERO)).isNull();
    assertThat(abortedNames).isEmpty();
  }

  private @Nullable Reservation tryReserve(String name, int sizeBytes) {
    return budget.tryReserve(name, sizeBytes, () -> {});
  }

  private void fillBudget() {
    for (String name : HOLDER_NAMES) {
      int index = reservations.size();
      Runnable abortAction =
          () -> {
            abortedNames.add(name);
            reservations.get(index).close();
          };
      reservations.add(requireNonNull(budget.tryReserve(name, 4 * MIB, abortAction)));
    }
  }
}

package io.onelog.server.http;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ResponseBudgetTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
  private static final long CAPACITY_BYTES = 2L * ResponseBudget.HANDLER_BYTES;

  private final ResponseBudget budget = new ResponseBudget(CAPACITY_BYTES, LONG_TIMEOUT);

  @Test
  void shouldAdmitNoMoreHandlersThanFitExceptOnePerRoute() {
    ResponseBudget.Reservation first = requireNonNull(tryReserve("/sessions"));
    assertThat(tryReserve("/sessions")).isNotNull();
    assertThat(tryReserve("/sessions")).isNull();

    ResponseBudget.Reservation other = requireNonNull(tryReserve("/health"));
    assertThat(tryReserve("/health")).isNull();

    other.close();
    first.close();
    assertThat(tryReserve("/sessions")).isNotNull();
  }

  @Test
  void shouldChargeUnsentResponsesBySize() {
    requireNonNull(tryReserve("/sessions")).startSending(ResponseBudget.HANDLER_BYTES / 2);
    requireNonNull(tryReserve("/sessions")).startSending(ResponseBudget.HANDLER_BYTES / 2);
    requireNonNull(tryReserve("/sessions")).startSending(1);

    assertThat(tryReserve("/sessions")).isNull();
  }

  @Test
  void shouldGiveRoomOfUnreadResponseToWaitingRequest() {
    ResponseBudget strictBudget = new ResponseBudget(CAPACITY_BYTES, Duration.ZERO);
    CompletableFuture<Boolean> abort = new CompletableFuture<>();
    ResponseBudget.Reservation unread =
        requireNonNull(
            strictBudget.awaitReservation(
                "slow", "/read", () -> abort.complete(true), LONG_TIMEOUT));
    unread.startSending((int) CAPACITY_BYTES);
    var _ = abort.thenRunAsync(unread::close);

    assertThat(strictBudget.awaitReservation("other", "/read", () -> {}, LONG_TIMEOUT)).isNotNull();
    assertThat(abort).isCompleted();
  }

  private ResponseBudget.@Nullable Reservation tryReserve(String route) {
    return budget.awaitReservation("viewer", route, () -> {}, Duration.ZERO);
  }
}

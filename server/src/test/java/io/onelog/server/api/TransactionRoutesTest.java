package io.onelog.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.server.http.ApiException;
import io.onelog.transaction.protocol.CoordinatorOperation;
import io.onelog.transaction.protocol.CoordinatorResult;
import io.onelog.transaction.protocol.ProducerEpoch;
import io.onelog.transaction.protocol.Transaction;
import io.onelog.transaction.protocol.TransactionState;
import io.onelog.transaction.protocol.TransactionalId;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class TransactionRoutesTest {
  private static final CoordinatorResult NO_ANSWER =
      CoordinatorResult.createFailure(CoordinatorResult.Status.UNAVAILABLE);
  private static final TransactionalId ONGOING =
      new TransactionalId(
          "billing",
          ProducerEpoch.NONE,
          ProducerEpoch.NONE,
          ProducerEpoch.NONE,
          1000,
          0,
          Transaction.NONE.beginNext(1, 0),
          null);

  @Test
  void shouldReportUnansweredAbortAsUnknown() {
    assertThatThrownBy(() -> TransactionRoutes.abortOngoing(ONGOING, () -> {}, _ -> NO_ANSWER))
        .isInstanceOfSatisfying(
            ApiException.class, e -> assertThat(e.getCode()).isEqualTo(ApiException.Code.TIMEOUT));
  }

  @Test
  void shouldReportConfirmedAbortAlthoughItsDescriptionFails() {
    TransactionalId aborted =
        TransactionRoutes.abortOngoing(
            ONGOING,
            () -> {},
            operation ->
                operation instanceof CoordinatorOperation.AbortTransaction
                    ? CoordinatorResult.createForId(CoordinatorResult.Status.OK, ONGOING)
                    : NO_ANSWER);

    assertThat(aborted.getState()).isEqualTo(TransactionState.PREPARE_ABORT);
  }

  /** The first attempt may have aborted it, before a new producer began the next transaction. */
  @Test
  void shouldMarkAbortAsSentAlthoughItIsRefused() {
    AtomicBoolean isSent = new AtomicBoolean();
    CoordinatorResult refusal =
        CoordinatorResult.createFailure(CoordinatorResult.Status.INVALID_STATE);

    assertThatThrownBy(
            () -> TransactionRoutes.abortOngoing(ONGOING, () -> isSent.set(true), _ -> refusal))
        .isInstanceOfSatisfying(
            ApiException.class, e -> assertThat(e.getCode()).isEqualTo(ApiException.Code.CONFLICT));
    assertThat(isSent).isTrue();
  }
}

package io.onelog.transaction.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.ShardInfo;
import io.onelog.transaction.protocol.CoordinatorOperation.AbortTransaction;
import io.onelog.transaction.protocol.CoordinatorOperation.EndTransaction;
import io.onelog.transaction.protocol.CoordinatorOperation.InitProducer;
import io.onelog.transaction.protocol.CoordinatorResult.Status;
import io.onelog.transaction.protocol.ProducerEpoch;
import io.onelog.transaction.protocol.Transaction;
import io.onelog.transaction.protocol.TransactionState;
import io.onelog.transaction.protocol.TransactionalId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransitionsTest {
  private static final String NAME = "billing";
  private static final long SPARE_ID = 99;
  private static final ProducerEpoch LAST_EPOCH = new ProducerEpoch(1, Short.MAX_VALUE - 1);
  private static final ProducerEpoch ROTATED = new ProducerEpoch(SPARE_ID, 0);

  private final Transitions rules = new Transitions(3, 1_000);

  private static TransactionalId createIdle(ProducerEpoch producer) {
    return new TransactionalId(
        NAME, producer, ProducerEpoch.NONE, ProducerEpoch.NONE, 60_000, 0, Transaction.NONE, null);
  }

  private TransactionalId beginTransaction(TransactionalId id) {
    return rules
        .includeParticipants(id, id.producer(), List.of(new ShardId(1, 0)), List.of(), true)
        .id();
  }

  private static EndTransaction createEnd(ProducerEpoch producer, boolean isCommit) {
    return new EndTransaction(NAME, producer, isCommit, true, SPARE_ID, 0);
  }

  private static InitProducer createInit(ProducerEpoch expected) {
    return new InitProducer(NAME, expected, 60_000, SPARE_ID, null);
  }

  /**
   * The table in Kafka's TransactionCoordinator, for a repetition of the request that raised the
   * epoch.
   */
  @ParameterizedTest
  @CsvSource({
    "true, true, OK",
    "true, false, INVALID_STATE",
    "false, false, OK",
    "false, true, FENCED"
  })
  void shouldAnswerRepeatedEndAsKafkaDoes(boolean wasCommit, boolean isCommit, Status expected) {
    ProducerEpoch producer = new ProducerEpoch(1, 5);
    TransactionalId decided =
        rules
            .endTransaction(beginTransaction(createIdle(producer)), createEnd(producer, wasCommit))
            .id();

    for (TransactionalId id : List.of(decided, rules.completeTransaction(decided))) {
      assertThat(rules.endTransaction(id, createEnd(producer, isCommit)))
          .isEqualTo(new Transitions.Outcome(expected, id));
    }
    TransactionalId next = beginTransaction(rules.completeTransaction(decided));
    assertThat(rules.endTransaction(next, createEnd(producer, isCommit)))
        .isEqualTo(new Transitions.Outcome(Status.FENCED, next));
  }

  @Test
  void shouldRotateProducerIdWhenCommitExhaustsEpochs() {
    TransactionalId decided =
        rules
            .endTransaction(beginTransaction(createIdle(LAST_EPOCH)), createEnd(LAST_EPOCH, true))
            .id();

    assertThat(decided.producer()).isEqualTo(ROTATED);
    assertThat(decided.marker()).isEqualTo(new ProducerEpoch(1, Short.MAX_VALUE));
    assertThat(rules.endTransaction(decided, createEnd(LAST_EPOCH, true)).status())
        .isEqualTo(Status.OK);
  }

  @Test
  void shouldNeverGiveClientTheFinalEpoch() {
    TransactionalId timedOut =
        rules.completeTransaction(
            rules.fenceProducer(beginTransaction(createIdle(LAST_EPOCH)), LAST_EPOCH));

    assertThat(rules.endTransaction(timedOut, createEnd(LAST_EPOCH, false)).id().producer())
        .isEqualTo(ROTATED);
    for (TransactionalId id : List.of(timedOut, createIdle(LAST_EPOCH))) {
      assertThat(rules.initProducer(id, createInit(LAST_EPOCH)).id().producer()).isEqualTo(ROTATED);
      assertThat(rules.initProducer(id, createInit(ProducerEpoch.NONE)).id().producer())
          .isEqualTo(ROTATED);
    }
  }

  @Test
  void shouldRaiseEpochOnceForRepeatedInit() {
    ProducerEpoch producer = new ProducerEpoch(1, 5);
    TransactionalId raised = rules.initProducer(createIdle(producer), createInit(producer)).id();

    assertThat(raised.producer()).isEqualTo(new ProducerEpoch(1, 6));
    assertThat(rules.initProducer(raised, createInit(producer)).id()).isEqualTo(raised);
    TransactionalId ongoing = beginTransaction(raised);
    assertThat(rules.initProducer(ongoing, createInit(producer)).id()).isEqualTo(ongoing);
  }

  @Test
  void shouldNumberTransactionAboveThoseOfEarlierLeaders() {
    TransactionalId idle = createIdle(new ProducerEpoch(1, 0));
    long lostNumber = beginTransaction(idle).transaction().number();

    assertThat(idle.transaction().beginNext(4, 0).number())
        .isGreaterThan(lostNumber + Integer.MAX_VALUE);
  }

  @Test
  void shouldAbortOnlyTheTransactionThatOperatorHasSeen() {
    TransactionalId ongoing = beginTransaction(createIdle(new ProducerEpoch(1, 0)));
    long number = ongoing.transaction().number();
    TransactionalId committed =
        rules.endTransaction(ongoing, createEnd(ongoing.producer(), true)).id();

    assertThat(rules.abortTransaction(ongoing, new AbortTransaction(NAME, number - 1)).id())
        .isEqualTo(ongoing);
    assertThat(rules.abortTransaction(committed, new AbortTransaction(NAME, number)).status())
        .isEqualTo(Status.INVALID_STATE);
    assertThat(rules.abortTransaction(ongoing, new AbortTransaction(NAME, number)).id().getState())
        .isEqualTo(TransactionState.PREPARE_ABORT);
  }

  @Test
  void shouldContinueUnderNewProducerIdAfterAcceptedLoss() {
    Transitions afterLoss = new Transitions(3 + ShardInfo.LOSS_EPOCH_STEP, 2_000);
    ProducerEpoch survivor = new ProducerEpoch(1, 5);
    TransactionalId idle = createIdle(survivor);
    assertThat(rules.fenceIfRolledBack(idle)).isEqualTo(idle);

    TransactionalId fenced = afterLoss.fenceIfRolledBack(idle);
    TransactionalId initialized =
        afterLoss.initProducer(fenced, createInit(ProducerEpoch.NONE)).id();

    assertThat(afterLoss.endTransaction(fenced, createEnd(survivor, true)).status())
        .isEqualTo(Status.FENCED);
    assertThat(initialized.producer()).isEqualTo(ROTATED);
    for (TransactionalId id :
        List.of(initialized, afterLoss.createId(createInit(ProducerEpoch.NONE)))) {
      assertThat(new Transitions(4 + ShardInfo.LOSS_EPOCH_STEP, 3_000).fenceIfRolledBack(id))
          .isEqualTo(id);
    }
  }

  @Test
  void shouldFenceRepeatedAbortWithoutSpareIdAfterAcceptedLoss() {
    Transitions afterLoss = new Transitions(3 + ShardInfo.LOSS_EPOCH_STEP, 2_000);
    ProducerEpoch producer = new ProducerEpoch(1, 5);
    EndTransaction abort = new EndTransaction(NAME, producer, false, true, -1, 0);
    TransactionalId aborted =
        rules.endTransaction(beginTransaction(createIdle(producer)), abort).id();

    assertThat(afterLoss.endTransaction(afterLoss.fenceIfRolledBack(aborted), abort).status())
        .isEqualTo(Status.FENCED);
  }

  @Test
  void shouldAbortOngoingAndKeepDecidedTransactionAfterAcceptedLoss() {
    Transitions afterLoss = new Transitions(3 + ShardInfo.LOSS_EPOCH_STEP, 2_000);
    TransactionalId ongoing = beginTransaction(createIdle(new ProducerEpoch(1, 5)));
    TransactionalId decided =
        rules.endTransaction(ongoing, createEnd(ongoing.producer(), true)).id();

    assertThat(afterLoss.fenceIfRolledBack(ongoing).getState())
        .isEqualTo(TransactionState.PREPARE_ABORT);
    assertThat(afterLoss.fenceIfRolledBack(decided).transaction()).isEqualTo(decided.transaction());
    assertThat(afterLoss.fenceIfRolledBack(decided).marker()).isEqualTo(decided.marker());
  }
}

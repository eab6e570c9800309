package io.onelog.transaction.server;

import static io.onelog.core.Invariants.checkInvariant;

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

/**
 * The state transitions of a transactional id, as pure functions. They follow Kafka's
 * TransactionCoordinator; docs/internals/transactions.md lists the differences.
 *
 * @param nowMs an elapsed time
 */
record Transitions(int leaderEpoch, long nowMs) {
  /**
   * {@link Status#COMPLETING} asks to evaluate the operation again after the completion.
   *
   * @param id the state after the operation
   */
  record Outcome(Status status, TransactionalId id) {}

  TransactionalId createId(InitProducer init) {
    return new TransactionalId(
        init.transactionalId(),
        new ProducerEpoch(init.spareProducerId(), 0),
        init.expected(),
        ProducerEpoch.NONE,
        init.timeoutMs(),
        nowMs,
        initializeTransaction(Transaction.NONE),
        init.userName());
  }

  /**
   * Fences the producer of an id that has not been initialized since the shard's last accepted loss
   * or restore. The lost entries may have raised its epoch or begun its transaction, so the next
   * incarnation needs another producer id. A decision that was not lost stands.
   */
  TransactionalId fenceIfRolledBack(TransactionalId id) {
    if (id.transaction().number() >= getMinNumber() || id.producer().isFinal()) {
      return id;
    }
    ProducerEpoch fenced = id.producer().toFinalEpoch();
    return id.getState() == TransactionState.ONGOING
        ? decideTransaction(id, false, fenced, ProducerEpoch.NONE, fenced)
        : new TransactionalId(
            id.name(),
            fenced,
            id.previous(),
            id.marker(),
            id.timeoutMs(),
            id.updatedAtMs(),
            id.transaction(),
            id.creatorName());
  }

  /** Returns the least transaction number since the last loss. */
  private long getMinNumber() {
    return (long) (leaderEpoch - leaderEpoch % ShardInfo.LOSS_EPOCH_STEP) << Integer.SIZE;
  }

  /** Its number records that the id has been initialized since the last loss. */
  private Transaction initializeTransaction(Transaction last) {
    return new Transaction(
        TransactionState.EMPTY,
        Math.max(last.number(), getMinNumber()),
        last.startedAtMs(),
        List.of(),
        List.of());
  }

  Outcome initProducer(TransactionalId id, InitProducer init) {
    ProducerEpoch expected = init.expected();
    boolean isRepeated = isPrevious(id, expected);
    if (!expected.equals(ProducerEpoch.NONE)
        && !isRepeated
        && checkProducer(id, expected) != Status.OK) {
      return new Outcome(Status.FENCED, id);
    }
    if (id.getState().isCompleting()) {
      return new Outcome(Status.COMPLETING, id);
    }
    if (id.getState() == TransactionState.ONGOING) {
      // The sender of a repetition has begun this transaction, and so has had its answer.
      return isRepeated
          ? new Outcome(Status.FENCED, id)
          : new Outcome(Status.COMPLETING, fenceProducer(id, expected));
    }
    ProducerEpoch producer =
        isRepeated && !id.producer().isFinal()
            ? id.producer()
            : id.producer().createSuccessor(init.spareProducerId());
    return new Outcome(
        Status.OK,
        new TransactionalId(
            id.name(),
            producer,
            expected,
            id.marker(),
            init.timeoutMs(),
            nowMs,
            initializeTransaction(id.transaction()),
            id.creatorName()));
  }

  /** Without {@code mayAdd}, it only verifies that the transaction includes the participants. */
  Outcome includeParticipants(
      TransactionalId id,
      ProducerEpoch producer,
      List<ShardId> shardIds,
      List<String> groupIds,
      boolean mayAdd) {
    Status status = id.getState().isCompleting() ? Status.COMPLETING : checkProducer(id, producer);
    boolean isOngoing = id.getState() == TransactionState.ONGOING;
    if (status != Status.OK || (isOngoing && id.transaction().includesAll(shardIds, groupIds))) {
      return new Outcome(status, id);
    }
    if (!mayAdd) {
      return new Outcome(Status.NOT_INCLUDED, id);
    }
    Transaction transaction =
        isOngoing ? id.transaction() : id.transaction().beginNext(leaderEpoch, nowMs);
    return new Outcome(
        Status.OK, id.withTransaction(transaction.withParticipants(shardIds, groupIds), nowMs));
  }

  Outcome endTransaction(TransactionalId id, EndTransaction end) {
    TransactionState state = id.getState();
    boolean isDecided = state != TransactionState.EMPTY && state != TransactionState.ONGOING;
    if (isDecided && isPrevious(id, end.producer())) {
      return repeatEnd(id, end);
    }
    Status status = checkProducer(id, end.producer());
    if (status != Status.OK) {
      return new Outcome(status, id);
    }
    if (end.raisesEpoch()) {
      if (state.isCompleting()) {
        return new Outcome(Status.COMPLETING, id);
      }
      TransactionalId begun =
          state == TransactionState.ONGOING
              ? id
              : id.withTransaction(id.transaction().beginNext(leaderEpoch, nowMs), nowMs);
      ProducerEpoch successor = id.producer().createSuccessor(end.spareProducerId());
      return new Outcome(
          Status.OK,
          decideTransaction(
              begun, end.isCommit(), successor, id.producer(), id.producer().raiseEpoch()));
    }
    if (state != TransactionState.ONGOING) {
      // An abort without a transaction follows an AddParticipants that was lost.
      return new Outcome(state.isCommit() == end.isCommit() ? Status.OK : Status.INVALID_STATE, id);
    }
    // An earlier transaction has ended in this epoch, and the request may be a late copy of its
    // end.
    if (id.marker().equals(id.producer()) && end.transactionNumber() != id.transaction().number()) {
      return new Outcome(Status.UNCONFIRMED, id);
    }
    return new Outcome(
        Status.OK,
        decideTransaction(id, end.isCommit(), id.producer(), ProducerEpoch.NONE, id.producer()));
  }

  /** The decision has raised the epoch, either at the sender's request or at its timeout. */
  private Outcome repeatEnd(TransactionalId id, EndTransaction end) {
    if (id.getState().isCommit()) {
      return new Outcome(end.isCommit() ? Status.OK : Status.INVALID_STATE, id);
    }
    // Only a sender with an exhausted epoch brings a spare id. Any other was fenced by a loss.
    boolean lacksSuccessor = id.producer().isFinal() && end.spareProducerId() < 0;
    if (end.isCommit() || !end.raisesEpoch() || lacksSuccessor) {
      return new Outcome(Status.FENCED, id);
    }
    ProducerEpoch producer =
        id.producer().isFinal()
            ? id.producer().createSuccessor(end.spareProducerId())
            : id.producer();
    return new Outcome(
        Status.OK,
        new TransactionalId(
            id.name(),
            producer,
            id.previous(),
            id.marker(),
            id.timeoutMs(),
            id.updatedAtMs(),
            id.transaction(),
            id.creatorName()));
  }

  Outcome abortTransaction(TransactionalId id, AbortTransaction abort) {
    TransactionState state = id.getState();
    if (id.transaction().number() != abort.transactionNumber()
        || state.isCommit()
        || state == TransactionState.EMPTY) {
      return new Outcome(Status.INVALID_STATE, id);
    }
    return new Outcome(
        Status.OK, state == TransactionState.ONGOING ? fenceProducer(id, ProducerEpoch.NONE) : id);
  }

  /** Aborts the ongoing transaction. Only {@code survivor} may continue, in the next epoch. */
  TransactionalId fenceProducer(TransactionalId id, ProducerEpoch survivor) {
    ProducerEpoch raised = id.producer().raiseEpoch();
    return decideTransaction(id, false, raised, survivor, raised);
  }

  TransactionalId completeTransaction(TransactionalId id) {
    checkInvariant(id.getState().isCompleting(), "completed an undecided transaction: %s", id);
    TransactionState state =
        id.getState().isCommit()
            ? TransactionState.COMPLETE_COMMIT
            : TransactionState.COMPLETE_ABORT;
    return id.withTransaction(id.transaction().withState(state), nowMs);
  }

  private TransactionalId decideTransaction(
      TransactionalId id,
      boolean isCommit,
      ProducerEpoch producer,
      ProducerEpoch previous,
      ProducerEpoch marker) {
    checkInvariant(
        id.getState() == TransactionState.ONGOING, "decided a transaction twice: %s", id);
    TransactionState state =
        isCommit ? TransactionState.PREPARE_COMMIT : TransactionState.PREPARE_ABORT;
    return new TransactionalId(
        id.name(),
        producer,
        previous,
        marker,
        id.timeoutMs(),
        nowMs,
        id.transaction().withState(state),
        id.creatorName());
  }

  private static boolean isPrevious(TransactionalId id, ProducerEpoch producer) {
    return !producer.equals(ProducerEpoch.NONE) && producer.equals(id.previous());
  }

  private static Status checkProducer(TransactionalId id, ProducerEpoch producer) {
    if (producer.producerId() != id.producer().producerId()) {
      return Status.UNKNOWN_PRODUCER;
    }
    return producer.equals(id.producer()) && !producer.isFinal() ? Status.OK : Status.FENCED;
  }
}

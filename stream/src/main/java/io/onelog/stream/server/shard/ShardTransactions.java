package io.onelog.stream.server.shard;

import io.onelog.replication.Replica;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.server.transaction.OpenTransaction;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the state machine of a stream shard tells sessions and operators about transactions. */
public interface ShardTransactions {
  /**
   * One producer, as Kafka's DescribeProducers reports it. A value that does not exist is -1.
   *
   * @param lastTimeMillis the time of its last append. Time without a leader does not count as age.
   *     A follower gives the start of the open transaction, or -1. A follower reports -1.
   */
  record ProducerDescription(
      long producerId,
      int producerEpoch,
      int lastSequence,
      long lastTimeMillis,
      int coordinatorEpoch,
      long transactionStartOffset) {}

  /** Returns a view for the current task, or null unless {@code replica} is of a stream shard. */
  static @Nullable ShardTransactions fromReplica(Replica replica) {
    return replica.getStateMachine() instanceof StreamShard shard ? shard.getTransactions() : null;
  }

  /** Returns false if the transaction that starts at {@code firstOffset} may still be open. */
  boolean hasOutcome(long firstOffset);

  /** Returns false if the record at {@code offset} is committed, whichever producer wrote it. */
  boolean mayBeUncommitted(long offset);

  /** Returns the transaction that determines the last stable offset, if one is open. */
  @Nullable OpenTransaction findOldestOpenTransaction();

  /** Requires {@link Replica#isStateCurrent}. */
  List<ProducerDescription> listProducers();

  /**
   * Gives {@code onOpen} the open transaction of {@code producerId}, for an operator's abort. If
   * there is none, or an epoch is outdated, {@code onResult} gets the abort's result instead.
   * Requires a ready leader.
   */
  void findTransactionToAbort(
      long producerId,
      int producerEpoch,
      int coordinatorEpoch,
      Consumer<OpenTransaction> onOpen,
      Consumer<ProduceError> onResult);

  /**
   * Appends the abort marker of {@code transaction}, unless the log has it. Requires a ready
   * leader, and that the coordinator has decided to abort.
   */
  void abortTransaction(
      OpenTransaction transaction, int coordinatorEpoch, Consumer<ProduceError> callback);
}

package io.onelog.stream.server.shard;

import static java.util.Objects.requireNonNull;

import io.onelog.core.time.ClusterClock;
import io.onelog.replication.Replica;
import io.onelog.stream.protocol.TransactionMarker;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.server.producer.ProducerTable;
import io.onelog.stream.server.transaction.OpenTransaction;
import io.onelog.stream.server.transaction.TransactionTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link ShardTransactions} of one replica. */
record TransactionAccess(
    Replica replica,
    StreamShardState state,
    StreamShard.@Nullable Leadership leadership,
    ClusterClock clock)
    implements ShardTransactions {

  @Override
  public boolean hasOutcome(long firstOffset) {
    return replica.isStateCurrent()
        && state.getTransactions().hasOutcome(firstOffset, replica.getCommitOffset());
  }

  @Override
  public boolean mayBeUncommitted(long offset) {
    return state.getTransactions().mayBeUncommitted(offset);
  }

  @Override
  public @Nullable OpenTransaction findOldestOpenTransaction() {
    return state.getTransactions().findOldestOpenTransaction();
  }

  @Override
  public List<ProducerDescription> listProducers() {
    // Only a leader knows how the logged time relates to the present.
    Long originMillis =
        leadership == null
            ? null
            : clock.getTimeMillis() - leadership.producerClock().getLoggedTimeMs();
    List<ProducerDescription> producers = new ArrayList<>();
    for (ProducerTable.Summary producer : state.getProducers().listProducers()) {
      OpenTransaction open = state.getTransactions().findOpenTransaction(producer.producerId());
      long lastTimeMillis = open == null ? -1 : open.startTimeMillis();
      if (originMillis != null) {
        lastTimeMillis = originMillis + producer.loggedTimeMs();
      }
      producers.add(
          new ProducerDescription(
              producer.producerId(),
              producer.epoch(),
              producer.nextSequence() - 1,
              lastTimeMillis,
              getCoordinatorEpoch(producer.producerId()),
              open == null ? -1 : open.firstOffset()));
    }
    return producers;
  }

  @Override
  public void findTransactionToAbort(
      long producerId,
      int producerEpoch,
      int coordinatorEpoch,
      Consumer<OpenTransaction> onOpen,
      Consumer<ProduceError> onResult) {
    OpenTransaction open = state.getTransactions().findOpenTransaction(producerId);
    if (producerEpoch < state.getProducers().getEpoch(producerId)) {
      onResult.accept(ProduceError.INVALID_PRODUCER_EPOCH);
    } else if (coordinatorEpoch < getCoordinatorEpoch(producerId)) {
      onResult.accept(ProduceError.TRANSACTION_COORDINATOR_FENCED);
    } else if (open == null) {
      requireNonNull(leadership).markers().awaitCommit(createCommitCallback(onResult));
    } else {
      onOpen.accept(open);
    }
  }

  @Override
  public void abortTransaction(
      OpenTransaction transaction, int coordinatorEpoch, Consumer<ProduceError> callback) {
    TransactionMarker marker =
        new TransactionMarker(
            replica.getShardId(),
            transaction.producerId(),
            transaction.producerEpoch(),
            transaction.number(),
            coordinatorEpoch,
            false);
    requireNonNull(leadership).markers().handleMarker(marker, createCommitCallback(callback));
  }

  private static Consumer<Boolean> createCommitCallback(Consumer<ProduceError> callback) {
    return isCommitted ->
        callback.accept(isCommitted ? ProduceError.NONE : ProduceError.NOT_LEADER_OR_FOLLOWER);
  }

  private int getCoordinatorEpoch(long producerId) {
    TransactionTable.LastMarker marker = state.getTransactions().findLastMarker(producerId);
    return marker == null ? MarkerAppender.NO_COORDINATOR_EPOCH : marker.coordinatorEpoch();
  }
}

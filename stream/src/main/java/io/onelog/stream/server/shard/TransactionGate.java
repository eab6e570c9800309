package io.onelog.stream.server.shard;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamInfo;
import io.onelog.stream.protocol.TransactionCheck;
import io.onelog.stream.protocol.TransactionalWrite;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.server.transaction.OpenTransaction;
import io.onelog.stream.server.transaction.TransactionTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds the first batch of each transaction, and its producer's later ones, until the coordinator
 * has confirmed that a marker will follow. So a late batch never opens a transaction that does not
 * end. It exists for one leader epoch.
 */
final class TransactionGate {
  /** {@code lastMarker} is that of the producer when the batch arrived. */
  private record HeldBatch(
      ProducedBatch batch,
      int producerEpoch,
      TransactionTable.@Nullable LastMarker lastMarker,
      ProduceCallback callback) {}

  private record Permit(long producerId, int producerEpoch, long transactionNumber) {}

  private final StreamShardContext context;
  private final ShardId shardId;
  private final TransactionTable transactions;
  private final MarkerAppender markers;
  private final Map<Long, List<HeldBatch>> heldByProducer = new LinkedHashMap<>();

  /** Set only while a coordinator's confirmation releases batches, so no marker can intervene. */
  private @Nullable Permit permit;

  TransactionGate(
      StreamShardContext context,
      ShardId shardId,
      TransactionTable transactions,
      MarkerAppender markers) {
    this.context = context;
    this.shardId = shardId;
    this.transactions = transactions;
    this.markers = markers;
  }

  /** Holds or refuses {@code produced}, and returns true, if its producer has held batches. */
  boolean tryQueueBatch(ProducedBatch produced, ProduceCallback callback) {
    if (heldByProducer.isEmpty()
        || produced.transaction() == null
        || produced.duplicateError() != null) {
      return false;
    }
    RecordBatch header = new RecordBatch().wrap(produced.sent(), produced.sent().position());
    List<HeldBatch> held = heldByProducer.get(header.getProducerId());
    if (held != null && tryReserveMemory(produced, callback)) {
      held.add(createHeldBatch(header, produced, callback));
    }
    return held != null;
  }

  /**
   * Returns the number of the transaction to which the batch {@code header} may be appended now, or
   * 0 if the coordinator must be asked.
   */
  long findTransactionNumber(RecordBatch header) {
    OpenTransaction open = transactions.findOpenTransaction(header.getProducerId());
    if (open != null && open.producerEpoch() == header.getProducerEpoch() && !isRestored(open)) {
      return open.number();
    }
    return permit != null
            && permit.producerId() == header.getProducerId()
            && permit.producerEpoch() == header.getProducerEpoch()
        ? permit.transactionNumber()
        : 0;
  }

  /**
   * Throws {@link InvalidBatchException} unless {@code header} may precede or join a transaction.
   */
  void checkBatch(RecordBatch header, ProducedBatch produced) {
    if (header.isTransactional() && produced.transaction() == null) {
      throw new InvalidBatchException(
          ProduceError.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
          "a transactional batch needs a transactional id");
    }
    if (!header.isTransactional()
        && transactions.findOpenTransaction(header.getProducerId()) != null) {
      throw new InvalidBatchException(
          ProduceError.INVALID_TXN_STATE,
          "producerId=" + header.getProducerId() + " has an open transaction");
    }
    if (header.isTransactional() && mayBeOfEarlierTransaction(header, produced)) {
      throw new InvalidBatchException(
          ProduceError.NOT_ENOUGH_REPLICAS,
          "the transaction has begun on another connection; resend the batch");
    }
  }

  /**
   * Returns whether the open transaction has begun while the connection of {@code produced} was
   * silent. Its producer may have left that connection before an abort, and then repeats nothing.
   */
  private boolean mayBeOfEarlierTransaction(RecordBatch header, ProducedBatch produced) {
    TransactionalWrite.Silence silence = requireNonNull(produced.transaction()).silence();
    OpenTransaction open = transactions.findOpenTransaction(header.getProducerId());
    return silence != null
        && open != null
        && silence.containsTime(open.startTimeMillis())
        && transactions.findLastMarker(header.getProducerId()) != null;
  }

  /** Returns whether the batch of {@code producerId} at {@code offset} may never be committed. */
  boolean mayBeAborted(long producerId, long offset) {
    OpenTransaction open = transactions.findOpenTransaction(producerId);
    return (open != null && open.firstOffset() <= offset)
        ? isRestored(open)
        : transactions.mayBeAborted(producerId, offset);
  }

  /**
   * Returns whether the batch at {@code offset} is in the transaction that {@code header} joins.
   */
  boolean isInSameTransaction(RecordBatch header, long offset) {
    OpenTransaction open = transactions.findOpenTransaction(header.getProducerId());
    return open != null && open.firstOffset() <= offset && !isRestored(open);
  }

  /** Asks the coordinator, and then submits {@code produced} again or refuses it. */
  void holdBatch(RecordBatch header, ProducedBatch produced, ProduceCallback callback) {
    if (!tryReserveMemory(produced, callback)) {
      return;
    }
    long producerId = header.getProducerId();
    int epoch = header.getProducerEpoch();
    heldByProducer.put(
        producerId, new ArrayList<>(List.of(createHeldBatch(header, produced, callback))));
    context
        .coordinators()
        .checkTransaction(
            shardId,
            requireNonNull(produced.transaction()),
            producerId,
            epoch,
            reply -> releaseBatches(producerId, epoch, reply));
  }

  void close() {
    List<HeldBatch> held = heldByProducer.values().stream().flatMap(List::stream).toList();
    heldByProducer.clear();
    for (HeldBatch batch : held) {
      context.budgets().releaseHeldBytes(batch.batch());
      context.refuseBatch(
          batch.callback(),
          ProduceError.NOT_LEADER_OR_FOLLOWER,
          "leadership ended before the append");
    }
  }

  private HeldBatch createHeldBatch(
      RecordBatch header, ProducedBatch produced, ProduceCallback callback) {
    return new HeldBatch(
        produced,
        header.getProducerEpoch(),
        transactions.findLastMarker(header.getProducerId()),
        callback);
  }

  /** The producer may have ended a restored transaction, and be sending its next one. */
  private boolean isRestored(OpenTransaction open) {
    StreamInfo stream = context.view().getMetadata().getStream(shardId.streamId());
    return stream != null && open.firstOffset() < stream.getGapEndOffset();
  }

  private boolean tryReserveMemory(ProducedBatch produced, ProduceCallback callback) {
    boolean isReserved = context.budgets().tryReserveHeldBytes(produced);
    if (!isReserved) {
      context.refuseBatch(
          callback, ProduceError.NOT_ENOUGH_REPLICAS, "too many batches await their coordinators");
    }
    return isReserved;
  }

  private void releaseBatches(long producerId, int epoch, TransactionCheck.Reply reply) {
    List<HeldBatch> batches = heldByProducer.remove(producerId);
    if (batches == null) {
      return;
    }
    InvalidBatchException refusal = findRefusal(producerId, reply);
    TransactionTable.LastMarker lastMarker = transactions.findLastMarker(producerId);
    if (refusal == null) {
      markers.abortEarlierTransaction(producerId, reply.transactionNumber());
      permit = new Permit(producerId, epoch, reply.transactionNumber());
    }
    for (HeldBatch held : batches) {
      context.budgets().releaseHeldBytes(held.batch());
      if (refusal != null && held.producerEpoch() == epoch) {
        context.refuseBatch(held.callback(), refusal);
      } else if (!requireNonNull(held.batch().transaction()).addsShard()
          && !Objects.equals(held.lastMarker(), lastMarker)) {
        // Before KIP-890 a transaction adds a shard only after the previous one's markers.
        context.refuseBatch(
            held.callback(),
            ProduceError.NOT_ENOUGH_REPLICAS,
            "a transaction has ended while the batch waited");
      } else {
        context.batchSubmitter().accept(held.batch(), held.callback());
      }
    }
    permit = null;
  }

  private @Nullable InvalidBatchException findRefusal(
      long producerId, TransactionCheck.Reply reply) {
    return switch (reply.status()) {
      // The marker has overtaken the reply, or the reply is from a deposed coordinator.
      case INCLUDED ->
          transactions.hasEnded(producerId, reply.transactionNumber())
              ? new InvalidBatchException(
                  ProduceError.NOT_ENOUGH_REPLICAS, "the confirmed transaction has ended")
              : null;
      case COMPLETING, UNAVAILABLE ->
          new InvalidBatchException(
              ProduceError.NOT_ENOUGH_REPLICAS, "the transaction's coordinator is unavailable");
      case NOT_INCLUDED ->
          new InvalidBatchException(
              ProduceError.TRANSACTION_ABORTABLE, "no ongoing transaction includes the partition");
      case FENCED ->
          new InvalidBatchException(
              ProduceError.INVALID_PRODUCER_EPOCH, "the transactional id has another epoch");
      case UNKNOWN_PRODUCER ->
          new InvalidBatchException(
              ProduceError.INVALID_PRODUCER_ID_MAPPING,
              "the transactional id does not have producerId=" + producerId);
    };
  }
}

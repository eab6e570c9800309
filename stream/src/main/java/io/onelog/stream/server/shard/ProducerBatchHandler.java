package io.onelog.stream.server.shard;

import static io.onelog.core.codec.ClusterVersion.V3;
import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.Since;
import io.onelog.metadata.BatchConfig;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.BulkWriteDetector;
import io.onelog.replication.Replica;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.protocol.TransactionalWrite;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.server.producer.FirstSequenceGate;
import io.onelog.stream.server.producer.PinnedBatches;
import io.onelog.stream.server.producer.ProducerTable;
import io.onelog.stream.server.retained.RetainedQuota;
import io.onelog.stream.server.shard.EntryBufferPool.EntryBuffer;
import io.onelog.stream.server.transaction.OpenTransaction;
import io.onelog.stream.server.transaction.TransactionTable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Deduplicates and appends the validated batches of Kafka producers, for one leader epoch. */
final class ProducerBatchHandler {

  private final StreamShardContext context;
  private final Replica replica;
  private final StreamShardState state;
  private final EntryAppender appender;
  private final Supplier<StreamConfig> config;
  private final RetainedQuota retainedQuota;
  private final ProducerAdmission producerAdmission;
  private final FirstSequenceGate firstSequences = new FirstSequenceGate();
  private final ProduceRate rate = new ProduceRate();
  private final BulkWriteDetector bulkWrites;
  private final ProducerClock clock;
  private final TransactionGate transactionGate;
  private final MovedKeyGuard movedKeys;
  private final long epochStartOffset;

  private RecordBatch batch = new RecordBatch();

  private record Reply(StreamShardContext context, ProduceCallback callback, ProduceResult result)
      implements CommitWaiter {
    @Override
    public void onCommitted() {
      callback.onComplete(result);
    }

    @Override
    public void onAborted() {
      context.refuseBatch(
          callback, ProduceError.NOT_LEADER_OR_FOLLOWER, "leadership ended before the commit");
    }
  }

  ProducerBatchHandler(
      StreamShardContext context,
      Replica replica,
      StreamShardState state,
      EntryAppender appender,
      Supplier<StreamConfig> config,
      RetainedQuota retainedQuota,
      ProducerAdmission producerAdmission,
      ProducerClock clock,
      TransactionGate transactionGate) {
    this.clock = clock;
    this.transactionGate = transactionGate;
    this.producerAdmission = producerAdmission;
    this.retainedQuota = retainedQuota;
    this.context = context;
    this.replica = replica;
    bulkWrites = replica.createBulkWriteDetector();
    this.state = state;
    this.appender = appender;
    this.config = config;
    movedKeys = new MovedKeyGuard(context.view(), replica, appender);
    epochStartOffset = replica.getEndOffset();
  }

  MovedKeyGuard getMovedKeyGuard() {
    return movedKeys;
  }

  void produce(ProducedBatch produced, ProduceCallback callback) {
    if (!transactionGate.tryQueueBatch(produced, callback)) {
      deduplicateAndAppend(produced, callback);
    }
    // Otherwise each idle shard would keep its last request alive.
    batch = new RecordBatch();
  }

  private void deduplicateAndAppend(ProducedBatch produced, ProduceCallback callback) {
    long nowMillis = context.loop().getClock().getTimeMillis();
    ByteBuffer stored = produced.converted();
    ProducerTable.Batch original;
    boolean isDuplicate;
    try {
      original = findOriginal(produced.sent(), produced.fingerprint());
      // Before KIP-890 an abort keeps the epoch, and a client may reuse the sequences of batches
      // whose responses it has not had. So a batch never repeats an aborted one.
      boolean matchesAborted =
          original != null
              && batch.isTransactional()
              && transactionGate.mayBeAborted(original.producerId(), original.baseOffset());
      original = matchesAborted ? null : original;
      isDuplicate = original != null || state.getProducers().isUnlistedDuplicate(batch);
      InvalidBatchException error = isDuplicate ? produced.duplicateError() : produced.error();
      if (error != null) {
        throw error;
      }
      if (!isDuplicate) {
        stored = convertNewBatch(produced, config.get().batches(), nowMillis);
        checkProducer(produced, matchesAborted);
        movedKeys.checkBatch(produced);
        transactionGate.checkBatch(batch, produced);
      }
    } catch (InvalidBatchException e) {
      refuseInvalidBatch(e, produced, callback);
      return;
    }
    // Duplicates come first: NOT_ENOUGH_REPLICAS tells the client that nothing was appended.
    if (original != null) {
      answerDuplicate(original, callback);
    } else if (isDuplicate) {
      long producerId = batch.getProducerId();
      long endOffset = state.getProducers().getUnlistedEndOffset(producerId);
      answerDuplicate(
          endOffset - 1,
          new OriginalBatchSearch(
              context,
              replica,
              transactionGate,
              () -> state.getProducers().getEpoch(producerId),
              produced,
              endOffset,
              callback));
    } else if (context.loop().getClock().isAmbiguous()) {
      context.refuseBatch(
          callback,
          ProduceError.NOT_ENOUGH_REPLICAS,
          "the restarted nodes' clocks disagree; correct them or start another voter");
    } else if (batch.isTransactional() && transactionGate.findTransactionNumber(batch) == 0) {
      transactionGate.holdBatch(batch, produced, callback);
    } else if (replica.isWritable()) {
      appendBatch(stored, produced, nowMillis, callback);
    } else {
      context.refuseBatch(
          callback,
          ProduceError.NOT_ENOUGH_REPLICAS,
          "shard " + replica.getShardId() + " lacks in-sync replicas, disk space or buffer space");
    }
  }

  private ProducerTable.@Nullable Batch findOriginal(ByteBuffer source, long fingerprint) {
    return batch.wrap(source, source.position()).getProducerId() == RecordBatch.NO_PRODUCER_ID
        ? null
        : state.getProducers().findDuplicate(batch, fingerprint);
  }

  /** Returns {@code produced} as it is to be stored, which {@link #batch} then views. */
  private ByteBuffer convertNewBatch(ProducedBatch produced, BatchConfig format, long nowMillis) {
    // A flush of the open entry may precede the append, and uses the same converter.
    ByteBuffer stored =
        context.converter().convertToOwnedBatches(produced.converted(), format, nowMillis);
    int sizeBytes = Math.max(produced.sent().remaining(), stored.remaining());
    if (sizeBytes > format.maxBatchBytes()) {
      throw new InvalidBatchException(
          ProduceError.MESSAGE_TOO_LARGE,
          "batchBytes=" + sizeBytes + " exceeds max.message.bytes=" + format.maxBatchBytes());
    }
    new RecordSizeCheck(context.view()).checkBatch(stored.remaining());
    batch.wrap(stored, stored.position());
    return stored;
  }

  /** Throws {@link InvalidBatchException} unless {@link #batch} is its producer's next one. */
  private void checkProducer(ProducedBatch produced, boolean matchesAborted) {
    long producerId = batch.getProducerId();
    if (producerId == RecordBatch.NO_PRODUCER_ID) {
      return;
    }
    if (!mayHaveLostState(producerId)) {
      state.getProducers().checkSequence(batch);
      if (state.getProducers().reusesLastSequences(batch)) {
        checkReusedSequences(produced.isOnlyBatch() || matchesAborted);
      } else if (state.getTransactions().findOpenTransaction(producerId) != null) {
        firstSequences.checkSuccessor(batch);
      }
      return;
    }

    firstSequences.checkFirstBatch(batch, produced.isResent(), context.loop().getCycleNanos());
  }

  /**
   * Keeps the sequences of the producer's last batch for its retry, which would otherwise come
   * under later ones and be stored again. Requests with several batches must not wait like this:
   * KafkaJS repeats all of them if one fails, so two such requests would wait for each other.
   *
   * <p>The wait also refuses a late copy of an aborted batch, which nobody sends again. Within one
   * transaction, the stored batch may itself be late, so that transaction must not commit.
   */
  private void checkReusedSequences(boolean mustWait) {
    long lastOffset = state.getProducers().getLastBatchOffset(batch.getProducerId());
    if (batch.isTransactional() && transactionGate.isInSameTransaction(batch, lastOffset)) {
      throw new InvalidBatchException(
          ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER,
          "baseSequence=" + batch.getBaseSequence() + " has other records in this transaction");
    }
    if (mustWait && !firstSequences.recordGap(batch, context.loop().getCycleNanos())) {
      throw new InvalidBatchException(
          ProduceError.NOT_ENOUGH_REPLICAS,
          "baseSequence=" + batch.getBaseSequence() + " awaits the retry of other records");
    }
  }

  private boolean mayHaveLostState(long producerId) {
    StreamInfo stream = context.view().getMetadata().getStream(replica.getShardId().streamId());
    return (producerId <= state.getProducers().getMaxForgottenProducerId()
            || (stream != null && producerId < stream.inheritedProducerIdLimit()))
        && !state.getProducers().hasProducer(producerId);
  }

  /**
   * After {@code OUT_OF_ORDER_SEQUENCE_NUMBER}, a client stops or writes its open batches again in
   * a new epoch. So a gap gets a retriable error while a retry may fill it.
   */
  private void refuseInvalidBatch(
      InvalidBatchException cause, ProducedBatch produced, ProduceCallback callback) {
    if (produced.duplicateError() != null || cause.getError() == ProduceError.NOT_ENOUGH_REPLICAS) {
      context.refuseBatch(callback, cause);
    } else if (cause.getError() != ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER
        || (replica.isWritable()
            && firstSequences.recordGap(batch, context.loop().getCycleNanos()))) {
      // OUT_OF_ORDER_SEQUENCE_NUMBER is fatal to a librdkafka producer that has left no gap.
      refuseNewBatch(
          cause.getError() == ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER
                  && batch.isTransactional()
                  && state.getProducers().isSequenceUsed(batch)
              ? new InvalidBatchException(
                  ProduceError.UNKNOWN_PRODUCER_ID, cause.getMessage() + "; abort the transaction")
              : cause,
          callback);
    } else {
      refuseNewBatch(
          new InvalidBatchException(
              ProduceError.NOT_ENOUGH_REPLICAS,
              cause.getMessage() + "; resend from the oldest open batch"),
          callback);
    }
  }

  /**
   * Refuses {@link #batch}, which this leader has not stored. If it is idempotent, a quorum first
   * confirms the leadership, because a deposed leader lacks the batches of its successor.
   */
  private void refuseNewBatch(InvalidBatchException refusal, ProduceCallback callback) {
    if (batch.getProducerId() == RecordBatch.NO_PRODUCER_ID) {
      context.refuseBatch(callback, refusal);
      return;
    }
    replica.confirmLeadership(
        isLeader -> {
          if (isLeader) {
            context.refuseBatch(callback, refusal);
          } else {
            context.refuseBatch(
                callback,
                ProduceError.NOT_LEADER_OR_FOLLOWER,
                "no quorum confirmed the leadership");
          }
        });
  }

  private void answerDuplicate(ProducerTable.Batch original, ProduceCallback callback) {
    ProduceResult result =
        ProduceResult.createSuccess(original.baseOffset(), original.appendTimeMillis());
    answerDuplicate(original.baseOffset(), new Reply(context, callback, result));
  }

  /** The original is committed once the record at {@code offset} is. */
  private void answerDuplicate(long offset, CommitWaiter reply) {
    context.metrics().duplicateBatches.increment();
    if (offset < replica.getCommitOffset()) {
      reply.onCommitted();
    } else {
      appender.awaitCommit(reply);
    }
  }

  /** Pins the batch that {@link #batch} evicts, if its response may still be outstanding. */
  private void pinBatchOfFormerLeader(long loggedTimeMs, EntryBuffer entry) {
    ProducerTable.Batch evicted = state.getProducers().findNextEvictedBatch(batch.getProducerId());
    if (evicted != null
        && evicted.baseOffset() < epochStartOffset
        && PinnedBatches.mayBeRetried(evicted, loggedTimeMs)
        && producerAdmission.hasRoomForPinnedBatch()) {
      state.getProducerPart().pinBatch(evicted, entry.changes());
    }
  }

  /** Logs that {@link #batch}, which has {@code baseOffset}, opens or continues a transaction. */
  @Since(V3)
  private void logTransaction(
      ProducedBatch produced, long baseOffset, long nowMillis, EntryBuffer entry) {
    replica.getVersionGate().requireActive(V3, "a transaction");
    OpenTransaction open = state.getTransactions().findOpenTransaction(batch.getProducerId());
    if (open == null) {
      open =
          new OpenTransaction(
              batch.getProducerId(),
              batch.getProducerEpoch(),
              transactionGate.findTransactionNumber(batch),
              baseOffset,
              nowMillis,
              requireNonNull(produced.transaction()).transactionalId());
    }
    state.getTransactionPart().addBatch(open, entry.changes());
  }

  @Since(V3)
  private void markProducerSeen(ProducedBatch produced, EntryBuffer entry) {
    if (!state.getGrowth().hasProducerBatches()
        && !produced.isPublish()
        && replica.getVersionGate().isActive(V3)) {
      state.getGrowth().markProducerSeen(replica.getVersionGate(), entry.changes());
    }
  }

  private ProduceCallback delayCallback(ProduceCallback callback, Duration delay) {
    return delay.isZero()
        ? callback
        : result -> context.loop().schedule(delay, () -> callback.onComplete(result));
  }

  /** Counts the batch in {@code source}, and returns how long its flush may wait. */
  private long computeFlushDelay(ByteBuffer source) {
    long nowNanos = context.loop().getCycleNanos();
    long delayNanos = rate.recordBatch(source.remaining(), nowNanos);
    StreamInfo stream = context.view().getMetadata().getStream(replica.getShardId().streamId());
    // Only the deliveries of a stream of commands wait for bulk flushes too.
    if (stream == null || !stream.areEventsEnabled()) {
      return delayNanos;
    }
    // A producer that waits for each single record never makes the rate high.
    bulkWrites.countWrites(batch.getRecordCount() - (appender.hasOpenEntry() ? 0 : 1), nowNanos);
    return !batch.isTransactional() && bulkWrites.isRateHigh(nowNanos)
        ? EntryAppender.BULK_DELAY
        : delayNanos;
  }

  /** Refuses {@link #batch} unless its producer fits, with the transaction that it has opened. */
  private boolean admitProducer(
      @Nullable TransactionalWrite opened,
      char holderId,
      long loggedTimeMs,
      ProduceCallback callback) {
    int idBytes = opened == null ? 0 : TransactionTable.measureId(opened.transactionalId());
    if (batch.getProducerId() == RecordBatch.NO_PRODUCER_ID
        || producerAdmission.admitProducer(
            batch.getProducerId(), holderId, idBytes, loggedTimeMs)) {
      return true;
    }
    context.refuseBatch(
        callback,
        ProduceError.NOT_ENOUGH_REPLICAS,
        "shard "
            + replica.getShardId()
            + " has no memory for another idempotent producer"
            + (opened == null ? "" : ", or for transactionalIdBytes=" + idBytes));
    return false;
  }

  private void appendBatch(
      ByteBuffer source, ProducedBatch produced, long nowMillis, ProduceCallback callback) {
    long sentMaxTimestamp = produced.maxTimestamp();
    long maxTimestamp = batch.hasLogAppendTime() ? nowMillis : sentMaxTimestamp;
    long loggedTimeMs = clock.getLoggedTimeMs();
    boolean opensTransaction =
        batch.isTransactional()
            && state.getTransactions().findOpenTransaction(batch.getProducerId()) == null;
    char holderId = producerAdmission.selectHolderId(produced.userName());
    if (!admitProducer(
        opensTransaction ? produced.transaction() : null, holderId, loggedTimeMs, callback)) {
      return;
    }
    if (state.getRetainedPart().hasRetainedRecords() && !produced.hasRetainedRecord()) {
      // The open entry's mark would apply to an mqtt.retain header that the validation has ignored.
      appender.flush();
    }
    if (opensTransaction) {
      // See OpenTransaction#firstOffset.
      appender.flushRecords();
    }
    EntryBuffer entry =
        appender.getEntryForBatch(computeFlushDelay(source), produced.expiryStart());
    long baseOffset = entry.batches().getEndOffset();
    long appendTimeMillis = batch.hasLogAppendTime() ? maxTimestamp : RecordBatch.NO_TIMESTAMP;
    if (produced.hasRetainedRecord()) {
      if (!retainedQuota.tryReserve(
          context.recordReader().wrap(source),
          Publication.NO_CLIENT,
          baseOffset + batch.getRecordCount(),
          state.getRetainedTable().computeRemovalTimeMs(context.loop().getClock()))) {
        refuseNewBatch(
            new InvalidBatchException(
                ProduceError.POLICY_VIOLATION,
                "retained messages exceed the limit of a key, the memory budget or maxRetainedBytes="
                    + context.config().maxRetainedBytes()),
            callback);
        return;
      }
      appender.markRetainedRecord();
    }
    entry.batches().appendBatch(source, maxTimestamp);
    markProducerSeen(produced, entry);
    movedKeys.onBatchAppended(produced);
    context.metrics().expiredArrivals.increment(produced.expiredRecordCount());
    if (batch.isTransactional()) {
      logTransaction(produced, baseOffset, nowMillis, entry);
    }
    Duration replyDelay = Duration.ZERO;
    if (batch.getProducerId() != RecordBatch.NO_PRODUCER_ID) {

      if (!state.getProducers().hasProducer(batch.getProducerId())) {
        replyDelay = producerAdmission.computeFirstReplyDelay(holderId, loggedTimeMs);
      }
      firstSequences.removeProducer(batch.getProducerId());
      int firstSequence = state.getProducers().computeFirstSequence(batch);
      if (firstSequence != state.getProducers().getFirstSequence(batch.getProducerId())) {
        state
            .getProducerPart()
            .setFirstSequence(batch.getProducerId(), firstSequence, entry.changes());
      }
      pinBatchOfFormerLeader(loggedTimeMs, entry);
      state
          .getProducerPart()
          .addProducerBatch(
              new ProducerTable.Batch(
                  batch.getProducerId(),
                  batch.getProducerEpoch(),
                  batch.getBaseSequence(),
                  batch.getRecordCount(),
                  baseOffset,
                  appendTimeMillis,
                  loggedTimeMs,
                  produced.fingerprint()),
              entry.changes());
      producerAdmission.recordHolder(batch.getProducerId(), holderId, entry);
    }
    appender.awaitCommit(
        new Reply(
            context,
            delayCallback(callback, replyDelay),
            ProduceResult.createSuccess(baseOffset, appendTimeMillis)),
        context.metrics().produceAppendStage);
    if (appender.isFull()) {
      appender.flush();
    }
  }
}

package io.onelog.stream.server.shard;

import io.onelog.metadata.BatchConfig;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.server.retained.RetainedQuota;
import io.onelog.stream.server.shard.EntryBufferPool.EntryBuffer;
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
  private final ProducerLookups lookups;
  private final FirstSequenceGate firstSequences = new FirstSequenceGate();
  private final ProduceRate rate = new ProduceRate();
  private final long epochStartLoggedTimeMs;
  private final long epochStartUptimeMs;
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
      ProducerAdmission producerAdmission) {
    this.producerAdmission = producerAdmission;
    this.retainedQuota = retainedQuota;
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.appender = appender;
    this.config = config;
    lookups = new ProducerLookups(context, replica, appender, this::resumeBatch);
    epochStartOffset = replica.getEndOffset();
    epochStartLoggedTimeMs = state.getProducers().getLoggedTimeMs();
    epochStartUptimeMs = context.loop().getClock().getAgreedUptimeMillis();
  }

  void produce(ProducedBatch produced, ProduceCallback callback) {
    ProducerTable producers = state.getProducers();
    long producerId =
        produced.duplicateError() == null
            ? new RecordBatch().wrap(produced.sent(), produced.sent().position()).getProducerId()
            : RecordBatch.NO_PRODUCER_ID;
    boolean mayBeExpired =
        producerId != RecordBatch.NO_PRODUCER_ID
            && producerId <= producers.getMaxExpiredProducerId()
            && !producers.hasProducer(producerId);
    long headIndex =
        mayBeExpired ? producers.getArchiveHeadIndex(producerId) : ProducerArchive.CHAIN_END;
    if (headIndex > ProducerArchive.CHAIN_END) {
      lookups.holdBatch(producerId, headIndex, produced, callback);
    } else {
      handleBatch(ProducerLookups.describeChainEnd(headIndex), produced, callback);
    }
  }

  void close() {
    lookups.close();
  }

  private void resumeBatch(
      ProducerLookups.Result lookup, ProducedBatch produced, ProduceCallback callback) {
    if (lookup instanceof ProducerLookups.Found(ProducerArchive.Node node)
        && !state.getProducers().hasProducer(node.producerId())
        && !(replica.isWritable() && producerAdmission.restoreProducer(node, getLoggedTimeMs()))) {
      answerFromArchive(node, produced, callback);
    } else if (!produced.isValidatedFor(context.view().getMetadata())) {
      context.refuseBatch(
          callback,
          ProduceError.REQUEST_TIMED_OUT,
          "the metadata changed during the lookup of the producer");
    } else {
      handleBatch(lookup, produced, callback);
    }
  }

  /** Answers a producer that cannot be restored now. The retry of a stored batch needs no state. */
  private void answerFromArchive(
      ProducerArchive.Node node, ProducedBatch produced, ProduceCallback callback) {
    RecordBatch header = new RecordBatch().wrap(produced.sent(), produced.sent().position());
    ProducerTable.Batch original =
        ProducerTable.findOriginal(node.batches(), header, produced.fingerprint());
    if (original != null) {
      answerDuplicate(original, callback);
    } else {
      context.refuseBatch(
          callback,
          ProduceError.REQUEST_TIMED_OUT,
          "the shard is not writable, or has no memory to restore producerId=" + node.producerId());
    }
  }

  private long getLoggedTimeMs() {
    long ledMs = context.loop().getClock().getAgreedUptimeMillis() - epochStartUptimeMs;
    return epochStartLoggedTimeMs + ledMs;
  }

  private void handleBatch(
      ProducerLookups.Result lookup, ProducedBatch produced, ProduceCallback callback) {
    deduplicateAndAppend(lookup, produced, callback);
    // Otherwise each idle shard would keep its last request alive.
    batch = new RecordBatch();
  }

  private void deduplicateAndAppend(
      ProducerLookups.Result lookup, ProducedBatch produced, ProduceCallback callback) {
    long nowMillis = context.loop().getClock().getTimeMillis();
    ByteBuffer stored = produced.converted();
    ProducerTable.Batch original;
    boolean isDuplicate;
    try {
      original = findOriginal(produced.sent(), produced.fingerprint());
      isDuplicate = original != null || state.getProducers().isForgottenDuplicate(batch);
      InvalidBatchException error = isDuplicate ? produced.duplicateError() : produced.error();
      if (error != null) {
        throw error;
      }
      if (!isDuplicate) {
        stored = convertNewBatch(produced, config.get().batches(), nowMillis);
        checkProducer(lookup, produced);
      }
    } catch (InvalidBatchException e) {
      refuseInvalidBatch(e, produced, callback);
      return;
    }
    // Duplicates come first: NOT_ENOUGH_REPLICAS tells the client that nothing was appended.
    if (original != null) {
      answerDuplicate(original, callback);
    } else if (isDuplicate) {
      long endOffset = state.getProducers().getOldestOffset(batch.getProducerId());
      answerDuplicate(
          endOffset - 1, new OriginalBatchSearch(context, replica, produced, endOffset, callback));
    } else if (context.loop().getClock().isAmbiguous()) {
      context.refuseBatch(
          callback,
          ProduceError.NOT_ENOUGH_REPLICAS,
          "the restarted nodes' clocks disagree; correct them or start another voter");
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
    batch.wrap(stored, stored.position());
    return stored;
  }

  /** Throws {@link InvalidBatchException} unless {@link #batch} is its producer's next one. */
  private void checkProducer(ProducerLookups.Result lookup, ProducedBatch produced) {
    long sentMaxTimestamp = produced.maxTimestamp();
    long producerId = batch.getProducerId();
    if (producerId == RecordBatch.NO_PRODUCER_ID) {
      return;
    }
    if (!mayHaveLostState(producerId)) {
      state.getProducers().checkSequence(batch);
      if (produced.isOnlyBatch()) {
        checkReusedSequences();
      }
      firstSequences.removeProducer(producerId);
      return;
    }
    // The gate comes first, so that no newer batch overtakes a refused retry.
    firstSequences.checkFirstBatch(batch, context.loop().getCycleNanos());
    // A client renumbers its retries in each later epoch.
    int minOriginalSequence = batch.getProducerEpoch() == 0 ? batch.getBaseSequence() : 0;
    if (lookup == ProducerLookups.Missing.CHAIN_TRUNCATED
        && state
            .getProducers()
            .getExpiredProducers()
            .mayContainBatch(producerId, sentMaxTimestamp, minOriginalSequence)) {
      // After UNKNOWN_PRODUCER_ID, the Java client would resend the batch in a new epoch.
      throw new InvalidBatchException(
          ProduceError.POLICY_VIOLATION,
          "the state of producerId="
              + producerId
              + " may have expired, and its batch with maxTimestamp="
              + sentMaxTimestamp
              + " may already be in the log; only a new producer can append it");
    }
  }

  /**
   * Keeps the sequences of the producer's last batch for its retry, which would otherwise come
   * under later ones and be stored again. Requests with several batches must not wait like this:
   * KafkaJS repeats all of them if one fails, so two such requests would wait for each other.
   */
  private void checkReusedSequences() {
    if (state.getProducers().reusesLastSequences(batch)
        && !firstSequences.recordGap(batch, context.loop().getCycleNanos())) {
      throw new InvalidBatchException(
          ProduceError.NOT_ENOUGH_REPLICAS,
          "baseSequence=" + batch.getBaseSequence() + " awaits the retry of other records");
    }
  }

  private boolean mayHaveLostState(long producerId) {
    StreamInfo stream = context.view().getMetadata().getStream(replica.getShardId().streamId());
    return (producerId <= state.getProducers().getMaxExpiredProducerId()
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
      refuseNewBatch(cause, callback);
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

  private ProduceCallback delayCallback(ProduceCallback callback, Duration delay) {
    return delay.isZero()
        ? callback
        : result -> context.loop().schedule(delay, () -> callback.onComplete(result));
  }

  private void appendBatch(
      ByteBuffer source, ProducedBatch produced, long nowMillis, ProduceCallback callback) {
    long sentMaxTimestamp = produced.maxTimestamp();
    long maxTimestamp = batch.hasLogAppendTime() ? nowMillis : sentMaxTimestamp;
    long loggedTimeMs = getLoggedTimeMs();
    if (batch.getProducerId() != RecordBatch.NO_PRODUCER_ID
        && !producerAdmission.admitProducer(batch.getProducerId(), loggedTimeMs)) {
      refuseNewBatch(
          new InvalidBatchException(
              ProduceError.POLICY_VIOLATION,
              "shard " + replica.getShardId() + " has no memory for another idempotent producer"),
          callback);
      return;
    }
    // Such a batch gets an entry of its own, so that its append time applies to no other record.
    boolean needsAppendTime =
        !batch.hasLogAppendTime()
            && (produced.minTimestamp() < nowMillis - AppendTimes.TOLERANCE_MILLIS
                || maxTimestamp > nowMillis + AppendTimes.TOLERANCE_MILLIS);
    if (needsAppendTime) {
      appender.startEntryWithAppendTime(produced.minTimestamp());
    } else if (state.getRetainedPart().hasRetainedRecords() && !produced.hasRetainedRecord()) {
      // The open entry's mark would apply to an mqtt.retain header that the validation has ignored.
      appender.flush();
    }
    long delayNanos = rate.recordBatch(source.remaining(), context.loop().getCycleNanos());
    EntryBuffer entry = appender.getOpenEntry(delayNanos);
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
    Duration replyDelay = Duration.ZERO;
    if (batch.getProducerId() != RecordBatch.NO_PRODUCER_ID) {

      if (!state.getProducers().hasProducer(batch.getProducerId())) {
        replyDelay = producerAdmission.computeFirstReplyDelay(loggedTimeMs);
        firstSequences.removeProducer(batch.getProducerId());
      }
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
                  Math.max(
                      sentMaxTimestamp,
                      state.getProducers().getMaxTimestamp(batch.getProducerId())),
                  produced.fingerprint()),
              entry.changes());
    }
    appender.awaitCommit(
        new Reply(
            context,
            delayCallback(callback, replyDelay),
            ProduceResult.createSuccess(baseOffset, appendTimeMillis)),
        context.metrics().produceAppendStage);
    if (needsAppendTime || appender.isFull()) {
      appender.flush();
    }
  }
}

package io.onelog.stream.shard;

import io.onelog.replication.Replica;
import io.onelog.stream.mapping.ProducedRecordCheck;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.retained.RetainedQuota;
import io.onelog.stream.shard.EntryBufferPool.EntryBuffer;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** Validates, deduplicates and appends the batches of Kafka producers, for one leader epoch. */
final class ProduceHandler {
  /** Bounds the state changes that one batch adds to its entry. */
  private static final int MAX_EXPIRIES_PER_BATCH = 64;

  private final ShardContext context;
  private final Replica replica;
  private final ShardState state;
  private final EntryAppender appender;
  private final ProducedRecordCheck recordCheck;
  private final RetainedQuota retainedQuota;
  private final RecordBatch batch = new RecordBatch();
  private final long epochStartLoggedTimeMs;
  private final long epochStartNanos;

  private record Reply(ShardContext context, ProduceCallback callback, long baseOffset)
      implements CommitWaiter {
    @Override
    public void onCommitted() {
      callback.onComplete(ProduceError.NONE, baseOffset, null);
    }

    @Override
    public void onAborted() {
      context.refuseBatch(
          callback, ProduceError.NOT_LEADER_OR_FOLLOWER, "leadership ended before the commit");
    }
  }

  ProduceHandler(
      ShardContext context,
      Replica replica,
      ShardState state,
      EntryAppender appender,
      ProducedRecordCheck recordCheck,
      RetainedQuota retainedQuota) {
    this.retainedQuota = retainedQuota;
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.appender = appender;
    this.recordCheck = recordCheck;
    epochStartLoggedTimeMs = state.getProducers().getLoggedTimeMs();
    epochStartNanos = context.loop().getMonotonicNanos();
  }

  void produce(ByteBuffer source, ProduceCallback callback) {
    long maxTimestamp;
    ProducerTable.Batch original = null;
    try {
      long timestampLimit =
          context.loop().getWallClockMillis() + context.config().maxTimestampLead().toMillis();
      maxTimestamp = context.validator().validate(source, timestampLimit, recordCheck);
      if (batch.wrap(source, source.position()).getProducerId() != RecordBatch.NO_PRODUCER_ID) {
        original = state.getProducers().findDuplicate(batch);
        if (original == null) {
          state.getProducers().checkSequence(batch);
        }
      }
    } catch (InvalidBatchException e) {
      refuseInvalidBatch(e, callback);
      return;
    }
    // Duplicates come first: NOT_ENOUGH_REPLICAS tells the client that nothing was appended.
    if (original != null) {
      answerDuplicate(original, callback);
    } else if (replica.isWritable()) {
      appendBatch(source, maxTimestamp, callback);
    } else {
      context.refuseBatch(
          callback,
          ProduceError.NOT_ENOUGH_REPLICAS,
          "shard " + replica.getShardId() + " lacks in-sync replicas, disk space or buffer space");
    }
  }

  /**
   * A deposed leader lacks the batches that its successor has acknowledged, and would report a gap
   * where there is none. The client would then start a new epoch and write its open batches twice.
   */
  private void refuseInvalidBatch(InvalidBatchException cause, ProduceCallback callback) {
    if (cause.getError() != ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER) {
      context.refuseBatch(callback, cause.getError(), cause.getMessage());
      return;
    }
    replica.confirmLeadership(
        isLeader -> {
          if (isLeader) {
            context.refuseBatch(callback, cause.getError(), cause.getMessage());
          } else {
            context.refuseBatch(
                callback,
                ProduceError.NOT_LEADER_OR_FOLLOWER,
                "no quorum confirmed the leadership");
          }
        });
  }

  private void answerDuplicate(ProducerTable.Batch original, ProduceCallback callback) {
    context.metrics().duplicateBatches.increment();
    Reply reply = new Reply(context, callback, original.baseOffset());
    if (original.baseOffset() < replica.getCommitOffset()) {
      reply.onCommitted();
    } else {
      appender.awaitCommit(reply);
    }
  }

  private void appendBatch(ByteBuffer source, long maxTimestamp, ProduceCallback callback) {
    EntryBuffer entry = appender.getOpenEntry();
    long baseOffset = entry.batches().getEndOffset();
    if (recordCheck.takeRetainedFlag()) {
      if (!retainedQuota.tryReserve(
          context.recordReader().wrap(source),
          baseOffset + batch.getRecordCount(),
          context.loop().getWallClockMillis())) {
        context.refuseBatch(
            callback,
            ProduceError.POLICY_VIOLATION,
            "retained messages exceed maxRetainedBytes=" + context.config().maxRetainedBytes());
        return;
      }
      appender.markRetainedRecord();
    }
    entry.batches().appendBatch(source, maxTimestamp);
    if (batch.getProducerId() != RecordBatch.NO_PRODUCER_ID) {
      long ledNanos = context.loop().getMonotonicNanos() - epochStartNanos;
      state.addProducerBatch(
          new ProducerTable.Batch(
              batch.getProducerId(),
              batch.getProducerEpoch(),
              batch.getBaseSequence(),
              batch.getRecordCount(),
              baseOffset,
              epochStartLoggedTimeMs + TimeUnit.NANOSECONDS.toMillis(ledNanos)),
          entry.changes());
      expireProducers(entry);
    }
    appender.awaitCommit(new Reply(context, callback, baseOffset));
    if (appender.isFull()) {
      appender.flush();
    }
  }

  private void expireProducers(EntryBuffer entry) {
    for (int i = 0; i < MAX_EXPIRIES_PER_BATCH; i++) {
      long producerId = state.getProducers().findExpiredProducer(context.config());
      if (producerId == RecordBatch.NO_PRODUCER_ID) {
        return;
      }
      state.expireProducer(producerId, entry.changes());
      context.metrics().expiredProducers.increment();
    }
  }
}

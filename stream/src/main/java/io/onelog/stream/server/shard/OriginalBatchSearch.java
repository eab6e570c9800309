package io.onelog.stream.server.shard;

import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.mapping.MessageFingerprint;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.producer.ProducerTable;
import java.nio.ByteBuffer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers a retry that is older than its producer's listed batches, from the committed log. The
 * original usually just precedes those, so the search goes backward in windows that double in size.
 */
final class OriginalBatchSearch implements CommitWaiter, ReadListener {
  private static final int READ_BYTES = 128 << 10;
  private static final long FIRST_WINDOW_RECORD_COUNT = 1_024;

  /** A read from the object store costs far more than one from the disk. */
  private static final long FIRST_REMOTE_WINDOW_RECORD_COUNT = 8;

  private final StreamShardContext context;
  private final Replica replica;
  private final TransactionGate transactionGate;
  private final IntSupplier currentEpoch;
  private final ProduceCallback callback;
  private final boolean isTransactional;
  private final long producerId;
  private final int producerEpoch;
  private final int baseSequence;
  private final long fingerprint;
  private final long endOffset;
  private long windowStartOffset;
  private long windowEndOffset;
  private long readOffset;
  private boolean hasFoundOtherRecords;
  private @Nullable ProduceResult result;

  /** The search starts when the records below {@code endOffset} are committed. */
  OriginalBatchSearch(
      StreamShardContext context,
      Replica replica,
      TransactionGate transactionGate,
      IntSupplier currentEpoch,
      ProducedBatch retry,
      long endOffset,
      ProduceCallback callback) {
    this.context = context;
    this.replica = replica;
    this.transactionGate = transactionGate;
    this.currentEpoch = currentEpoch;
    this.callback = callback;
    this.endOffset = endOffset;
    RecordBatch header = new RecordBatch().wrap(retry.sent(), retry.sent().position());
    isTransactional = header.isTransactional();
    producerId = header.getProducerId();
    producerEpoch = header.getProducerEpoch();
    baseSequence = header.getBaseSequence();
    fingerprint = retry.fingerprint();
    windowStartOffset = endOffset;
  }

  @Override
  public void onCommitted() {
    if (context.budgets().tryReserveLookupBytes(READ_BYTES)) {
      readPreviousWindow();
    } else {
      context.refuseBatch(
          callback, ProduceError.REQUEST_TIMED_OUT, "too many log searches are in progress");
    }
  }

  @Override
  public void onAborted() {
    context.refuseBatch(
        callback, ProduceError.NOT_LEADER_OR_FOLLOWER, "leadership ended before the commit");
  }

  @Override
  public boolean visitEntry(Entry entry) {
    ByteBuffer records = entry.sliceRecords();
    RecordBatch batch = new RecordBatch();
    for (int start = 0; start < records.limit(); start += batch.getSizeBytes()) {
      batch.wrap(records, start);
      if (batch.getProducerId() != producerId
          || batch.getProducerEpoch() != producerEpoch
          || ProducerTable.computeDistance(batch.getBaseSequence(), baseSequence)
              >= ProducerTable.MAX_SEQUENCE_DISTANCE) {
        continue;
      }
      if (batch.getBaseSequence() == baseSequence
          && !(isTransactional && transactionGate.mayBeAborted(producerId, batch.getBaseOffset()))
          && computeFingerprint(records.slice(start, batch.getSizeBytes())) == fingerprint) {
        result =
            ProduceResult.createSuccess(
                batch.getBaseOffset(),
                batch.hasLogAppendTime() ? batch.getMaxTimestamp() : RecordBatch.NO_TIMESTAMP);
        return false;
      }
      hasFoundOtherRecords = true;
    }
    return entry.getEndOffset() < windowEndOffset;
  }

  @Override
  public void onReadCompleted(long nextOffset) {
    if (result != null) {
      completeSearch(result);
    } else if (nextOffset < windowEndOffset) {
      readRecords(nextOffset);
    } else if (hasFoundOtherRecords) {
      failSearch(ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER, "was used for other records");
    } else {
      readPreviousWindow();
    }
  }

  @Override
  public void onReadFailed() {
    if (readOffset < replica.getLogStartOffset()) {
      onReadCompleted(replica.getLogStartOffset());
    } else {
      failSearch(ProduceError.DUPLICATE_SEQUENCE_NUMBER, "is in an unreadable part of the log");
    }
  }

  private void readPreviousWindow() {
    windowEndOffset = windowStartOffset;
    boolean isLocal = windowEndOffset > replica.getLocalStartOffset();
    long firstRecordCount = isLocal ? FIRST_WINDOW_RECORD_COUNT : FIRST_REMOTE_WINDOW_RECORD_COUNT;
    windowStartOffset =
        Math.max(
            isLocal ? replica.getLocalStartOffset() : replica.getLogStartOffset(),
            windowEndOffset - (firstRecordCount + endOffset - windowEndOffset));
    if (windowStartOffset < windowEndOffset) {
      readRecords(windowStartOffset);
    } else {
      failSearch(ProduceError.DUPLICATE_SEQUENCE_NUMBER, "precedes the start of the log");
    }
  }

  private void readRecords(long offset) {
    readOffset = offset;
    replica.readRecords(offset, READ_BYTES, IoClass.HISTORICAL, this);
  }

  private long computeFingerprint(ByteBuffer batch) {
    long hash = MessageFingerprint.UNKNOWN;
    RecordReader reader = context.recordReader().wrap(batch);
    while (reader.next()) {
      hash = MessageFingerprint.addRecord(hash, reader);
    }
    return hash;
  }

  /**
   * Clients take a duplicate for stored, although an unread original may have been aborted. A
   * marker may also have fenced the producer during the search.
   */
  private void failSearch(ProduceError error, String reason) {
    ProduceError transactionalError =
        producerEpoch < currentEpoch.getAsInt()
            ? ProduceError.INVALID_PRODUCER_EPOCH
            : ProduceError.UNKNOWN_PRODUCER_ID;
    completeSearch(
        ProduceResult.createFailure(
            isTransactional ? transactionalError : error,
            "baseSequence=" + baseSequence + " " + reason));
  }

  private void completeSearch(ProduceResult outcome) {
    context.budgets().releaseLookupBytes(READ_BYTES);
    callback.onComplete(outcome);
  }
}

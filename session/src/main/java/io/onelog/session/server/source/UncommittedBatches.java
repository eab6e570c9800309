package io.onelog.session.server.source;

import io.onelog.replication.ReadIsolation;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.stream.record.RecordReader;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The batches of open and aborted transactions that one scan has met. */
final class UncommittedBatches implements ReadIsolation.BatchListener {
  private @Nullable Long2ObjectHashMap<SourceMessage.Uncommitted> transactionsByBatchOffset;

  @Override
  public void onUncommittedBatch(long batchOffset, long transactionOffset, boolean isAborted) {
    if (transactionsByBatchOffset == null) {
      transactionsByBatchOffset = new Long2ObjectHashMap<>();
    }
    transactionsByBatchOffset.put(
        batchOffset,
        new SourceMessage.Uncommitted(
            transactionOffset,
            isAborted ? SourceMessage.Status.ABORTED : SourceMessage.Status.UNDECIDED));
  }

  /** Returns null if the current record of {@code reader} is committed. */
  SourceMessage.@Nullable Uncommitted findTransaction(RecordReader reader) {
    return transactionsByBatchOffset == null
        ? null
        : transactionsByBatchOffset.get(reader.getBatch().getBaseOffset());
  }
}

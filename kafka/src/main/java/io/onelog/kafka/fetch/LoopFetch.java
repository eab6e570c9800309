package io.onelog.kafka.fetch;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.protocol.CompletionCounter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The partitions of one Fetch that belong to one shard loop. Confined to that loop. */
final class LoopFetch {
  private static final Duration QUEUE_POLL_INTERVAL = Duration.ofMillis(1);

  private final ShardReader reader;
  private final FetchOperation operation;
  private final List<PartitionRead> reads = new ArrayList<>();
  private int maxBytes;

  LoopFetch(ShardReader reader, FetchOperation operation) {
    this.reader = reader;
    this.operation = operation;
  }

  ShardReader getReader() {
    return reader;
  }

  /** The list is complete before the first task on the shard loop. */
  List<PartitionRead> getReads() {
    return reads;
  }

  List<ShardId> getShardIds() {
    return reads.stream().map(PartitionRead::getShardId).toList();
  }

  /**
   * Copies at most {@code newMaxBytes} or one batch from memory, makes the permitted disk reads,
   * and reports to the operation. Without records, it then watches the shards.
   */
  void startRead(int newMaxBytes) {
    stopWaiting();
    maxBytes = newMaxBytes;
    continueRead();
  }

  /** Confirms each leadership that has not been confirmed since {@code sinceNanos}. */
  void reconfirmLeaders(long sinceNanos, Runnable onDone) {
    confirmLeaders(read -> read.findLeaderToReconfirm(reader.confirmations(), sinceNanos), onDone);
  }

  void wake() {
    stopWaiting();
    operation.reportChange(this);
  }

  void stopWaiting() {
    reader.waiters().removeFetch(this);
  }

  private void continueRead() {
    int sizeBytes = inspectPartitions();
    if (hasRead(read -> read.findUnconfirmedLeader() != null)) {
      confirmLeaders(PartitionRead::findUnconfirmedLeader, this::continueRead);
    } else if (hasRead(LoopFetch::isBeyondEnd)) {
      settleReads(LoopFetch::isBeyondEnd, PartitionRead::confirmLogEnd);
    } else if (hasRead(PartitionRead::needsDiskRead)) {
      settleReads(
          PartitionRead::needsDiskRead,
          (read, onDone) -> read.readFromDisk(reader, operation.getColdBuffers(), onDone));
    } else if (sizeBytes > 0 && reader.queuedBytes().get() > reader.maxQueuedBytes()) {
      reader.loop().schedule(QUEUE_POLL_INTERVAL, this::continueRead);
    } else {
      completeRead();
    }
  }

  /** Shares {@code maxBytes} among the partitions in request order, and returns the bytes used. */
  private int inspectPartitions() {
    int limitBytes = Math.min(maxBytes, operation.getResponseAllowanceBytes());
    int sizeBytes = 0;
    for (PartitionRead read : reads) {
      read.inspectLog(reader, limitBytes - sizeBytes, sizeBytes == 0);
      sizeBytes += read.isFromDisk() ? 0 : read.sizeInBytes();
    }
    return sizeBytes;
  }

  private void completeRead() {
    int sizeBytes = 0;
    for (PartitionRead read : reads) {
      read.captureResult(reader);
      sizeBytes += read.sizeInBytes();
    }
    if (sizeBytes == 0) {
      reader.waiters().addFetch(this);
    }
    reader.queuedBytes().addAndGet(sizeBytes);
    operation.reportResult(this, sizeBytes, reader.shards().getCluster().isIsolated());
  }

  private void confirmLeaders(
      Function<PartitionRead, ShardAccess.@Nullable Granted> selector, Runnable onDone) {
    CompletionCounter completion = new CompletionCounter(onDone);
    for (PartitionRead read : reads) {
      ShardAccess.Granted access = selector.apply(read);
      if (access != null) {
        completion.startOperation();
        reader
            .confirmations()
            .confirmLeadership(access, read.getReceivedNanos(), completion::completeOperation);
      }
    }
    completion.seal();
  }

  /** The read continues in a task of its own, because a replica may be changing its role. */
  private void settleReads(
      Predicate<PartitionRead> selector, BiConsumer<PartitionRead, Runnable> action) {
    CompletionCounter completion =
        new CompletionCounter(() -> reader.loop().execute(this::continueRead));
    for (PartitionRead read : reads) {
      if (selector.test(read)) {
        completion.startOperation();
        action.accept(read, completion::completeOperation);
      }
    }
    completion.seal();
  }

  private boolean hasRead(Predicate<PartitionRead> condition) {
    return PartitionRead.anyMatches(reads, condition);
  }

  private static boolean isBeyondEnd(PartitionRead read) {
    return read.getStatus() == PartitionRead.Status.BEYOND_END;
  }
}

package io.onelog.stream.server.shard;

import io.onelog.core.StageSampler;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.time.AppendTime;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.BatchConfig;
import io.onelog.metadata.ExpiryStart;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.Replica;
import io.onelog.storage.SegmentSummary;
import io.onelog.stream.record.BatchWriter;
import io.onelog.stream.server.retained.LoggedReplacements;
import io.onelog.stream.server.retained.ReplacedMessage;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.shard.EntryBufferPool.EntryBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** Merges a leader's accepted requests into one entry per group commit, and holds their replies. */
final class EntryAppender {
  /** The delay that stands for a {@link Replica#requestBulkFlush}. */
  static final long BULK_DELAY = Long.MIN_VALUE;

  /** Bounds the work of a read of one copy, unless that is larger. */
  private static final int MAX_COPY_ENTRY_BYTES = 64 << 10;

  /** An entry whose requests wait for {@code expectedIndex}, which a preceding copy has taken. */
  private record DisplacedEntry(long expectedIndex, long index) {}

  private final StreamShardContext context;
  private final LoggedReplacements loggedReplacements;
  private final Replica replica;
  private final StreamShardState state;
  private final Supplier<StreamConfig> config;
  private final ArrayDeque<CommitWaiter> waiters = new ArrayDeque<>();
  private final LongArrayQueue waiterIndexes = new LongArrayQueue(-1);
  private final ArrayDeque<DisplacedEntry> displacedEntries = new ArrayDeque<>();
  private @Nullable EntryBuffer openEntry;

  /** The settings by which the sizes of the batches in {@link #openEntry} were checked. */
  private BatchConfig format = BatchConfig.DEFAULT;

  /** The timestamps of {@link #openEntry} minus their elapsed times. */
  private long stepOffsetMillis;

  /** Whether the records of {@link #openEntry} expire from the append. */
  private boolean startsExpiry;

  EntryAppender(
      StreamShardContext context,
      Replica replica,
      StreamShardState state,
      Supplier<StreamConfig> config) {
    this.state = state;
    this.config = config;
    this.context = context;
    this.replica = replica;
    loggedReplacements =
        new LoggedReplacements(
            state.getRetainedPart(),
            Math.min(context.config().entryBytes(), MAX_COPY_ENTRY_BYTES),
            replica::appendState);
  }

  /** Precedes a deletion below {@code expiredOffset}, and follows the log into its last segment. */
  void prepareDeletion(long expiredOffset) {
    loggedReplacements.copyMessagesBelow(expiredOffset);
    List<SegmentSummary> segments =
        state.getRetainedPart().isUsed() ? replica.getSegments() : List.of();
    if (!segments.isEmpty()) {
      loggedReplacements.copyMessagesBelow(segments.getLast().baseOffset());
    }
  }

  /** Returns the entry that the next flush appends. It is valid until then. */
  EntryBuffer getOpenEntry() {
    return getOpenEntry(0, false);
  }

  /** As {@link #getOpenEntry()}, for a request whose flush may wait for {@code maxDelayNanos}. */
  private EntryBuffer getOpenEntry(long maxDelayNanos, boolean isPeriodic) {
    if (openEntry != null && !format.equals(config.get().batches())) {
      flush();
    }
    if (maxDelayNanos == BULK_DELAY) {
      replica.requestBulkFlush();
    } else if (isPeriodic) {
      replica.requestPeriodicFlush(maxDelayNanos);
    } else {
      replica.requestDeferredFlush(maxDelayNanos);
    }
    return openEntry == null ? startEntry() : openEntry;
  }

  /**
   * As {@link #getOpenEntry(long, boolean)}, for publishes, whose timestamps show their receipt.
   *
   * @param senderStepOffsetMillis the {@link ClusterClock#getStepOffsetMillis} of the receiving
   *     node
   */
  EntryBuffer getEntryForPublishes(long maxDelayNanos, long senderStepOffsetMillis) {
    // In holdover, such timestamps rest on one monotonic clock, which may be slow.
    return getEntryForRecords(
        maxDelayNanos, true, senderStepOffsetMillis, context.loop().getClock().isInHoldover());
  }

  /** As {@link #getOpenEntry(long, boolean)}, for a Kafka producer's batch. */
  EntryBuffer getEntryForBatch(long maxDelayNanos, ExpiryStart expiryStart) {
    return getEntryForRecords(
        maxDelayNanos,
        false,
        context.loop().getClock().getStepOffsetMillis(),
        expiryStart == ExpiryStart.APPEND);
  }

  boolean hasOpenEntry() {
    return openEntry != null;
  }

  /** An entry has one {@link AppendTime}, so records that need another one start a new entry. */
  private EntryBuffer getEntryForRecords(
      long maxDelayNanos, boolean isPeriodic, long newStepOffsetMillis, boolean newStartsExpiry) {
    if (openEntry != null
        && openEntry.batches().getRecordCount() > 0
        && (newStepOffsetMillis != stepOffsetMillis || newStartsExpiry != startsExpiry)) {
      flush();
    }
    EntryBuffer entry = getOpenEntry(maxDelayNanos, isPeriodic);
    stepOffsetMillis = newStepOffsetMillis;
    startsExpiry = newStartsExpiry;
    return entry;
  }

  /**
   * Must precede a change that covers the retained records accepted so far, because a table gets an
   * entry's records only after its changes.
   */
  void flushRetainedRecords() {
    if (state.getRetainedPart().hasRetainedRecords()) {
      flush();
    }
  }

  /** Makes the next record the first of its entry. */
  void flushRecords() {
    if (openEntry != null && openEntry.batches().getRecordCount() > 0) {
      flush();
    }
  }

  private EntryBuffer startEntry() {
    EntryBuffer entry =
        context.bufferPool().acquire(replica.getEndOffset(), replica.getLeaderEpoch());
    openEntry = entry;
    format = config.get().batches();
    stepOffsetMillis = context.loop().getClock().getStepOffsetMillis();
    return entry;
  }

  /** Announces that the next record of the open entry, or a later one, may be retained. */
  void markRetainedRecord() {
    EntryBuffer entry = getOpenEntry();
    RetainedTable.Policy policy =
        new RetainedTable.Policy(
            state.getRetainedTable().computeRemovalTimeMs(context.loop().getClock()),
            Long.MAX_VALUE);
    state
        .getRetainedPart()
        .markRetainedRecords(entry.batches().getEndOffset(), policy, entry.changes());
    keepRetainedTimestamps(entry);
  }

  @Since(ClusterVersion.V4)
  private void keepRetainedTimestamps(EntryBuffer entry) {
    if (replica.getVersionGate().isActive(ClusterVersion.V4)) {
      state.getRetainedPart().keepTimestamps(replica.getVersionGate(), entry.changes());
    }
  }

  /** Logs the result of {@code createChange}, which gets the end offset of the accepted records. */
  void logRetainedChange(LongFunction<RetainedChange> createChange) {
    EntryBuffer entry = getOpenEntry();
    state
        .getRetainedPart()
        .logChange(createChange.apply(entry.batches().getEndOffset()), entry.changes());
  }

  @Since(ClusterVersion.V4)
  void logArchiveChange(LongFunction<RetainedChange.ArchiveChange> createChange) {
    replica.getVersionGate().requireActive(ClusterVersion.V4, "an archive of retained messages");
    EntryBuffer entry = getOpenEntry();
    state
        .getRetainedPart()
        .logArchiveChange(createChange.apply(entry.batches().getEndOffset()), entry.changes());
  }

  boolean isFull() {
    return openEntry != null
        && openEntry.changes().getSize()
                + openEntry.batches().getSizeBytes()
                + state
                    .getRetainedPart()
                    .estimateReplacementBytes(openEntry.batches().getEndOffset())
            >= context.config().entryBytes();
  }

  /**
   * Holds {@code waiter} until everything accepted so far is committed. Something must be
   * uncommitted.
   */
  void awaitCommit(CommitWaiter waiter) {
    waiters.add(waiter);
    waiterIndexes.addLong(getLastAcceptedIndex());
  }

  /** As {@link #awaitCommit(CommitWaiter)}, for a request in the open entry, which is timed. */
  void awaitCommit(CommitWaiter waiter, StageSampler appendStage) {
    appendStage.startStage(this, getLastAcceptedIndex());
    awaitCommit(waiter);
  }

  /** Everything accepted so far is committed once {@link #findAnswerableIndex} reaches this. */
  long getLastAcceptedIndex() {
    return replica.getLastIndex() + (openEntry == null ? 0 : 1);
  }

  void flush() {
    EntryBuffer entry = openEntry;
    if (entry == null) {
      return;
    }
    long expectedIndex = getLastAcceptedIndex();
    openEntry = null;
    BatchWriter batches = entry.batches();
    long nowMillis = context.loop().getClock().getTimeMillis();
    ByteBuffer records = context.converter().convertBatches(batches.finish(), format, nowMillis);
    long maxTimestamp = batches.getMaxTimestamp();
    // Storage takes an entry without a timestamp for one without records.
    if ((maxTimestamp < 0 || format.useLogAppendTime()) && batches.getRecordCount() > 0) {
      maxTimestamp = Math.max(maxTimestamp, nowMillis);
    }
    long elapsedMillis = context.loop().getClock().getAppendTime().elapsedMillis();
    AppendTime appendTime =
        new AppendTime(
            elapsedMillis + stepOffsetMillis,
            elapsedMillis,
            startsExpiry || format.useLogAppendTime());
    ByteBuffer changes = entry.changes().getView();
    if (state.getRetainedPart().hasRetainedRecords()) {
      List<ReplacedMessage> replacements = new ArrayList<>();
      state
          .getRetainedPart()
          .applyRecords(context.recordReader(), records, appendTime, replacements);
      changes =
          loggedReplacements.logReplacements(
              replacements, replica.getEndOffset(), replica.getLogStartOffset(), entry.changes());
    }
    if (replica.getLastIndex() >= expectedIndex) {
      displacedEntries.add(new DisplacedEntry(expectedIndex, replica.getLastIndex() + 1));
    }
    replica.append(changes, records, batches.getRecordCount(), maxTimestamp, appendTime);
    ShardMetrics metrics = context.metrics();
    metrics.publishAppendStage.finishStage(
        this, replica.getLastIndex(), metrics.publishCommitStage);
    metrics.produceAppendStage.finishStage(
        this, replica.getLastIndex(), metrics.produceCommitStage);
    metrics.appendedEntries.increment();
    metrics.appendedRecords.increment(batches.getRecordCount());
    context.bufferPool().release(entry);
  }

  /** Returns the greatest {@link #getLastAcceptedIndex} that {@code commitIndex} covers. */
  long findAnswerableIndex(long commitIndex) {
    while (!displacedEntries.isEmpty() && displacedEntries.element().index() <= commitIndex) {
      displacedEntries.remove();
    }
    return displacedEntries.isEmpty()
        ? commitIndex
        : Math.min(commitIndex, displacedEntries.element().expectedIndex() - 1);
  }

  /** {@code commitIndex} is a result of {@link #findAnswerableIndex}. */
  void onCommit(long commitIndex) {
    context.metrics().publishCommitStage.finishStage(this, commitIndex);
    context.metrics().produceCommitStage.finishStage(this, commitIndex);
    while (!waiters.isEmpty() && waiterIndexes.peekLong() <= commitIndex) {
      removeWaiter().onCommitted();
    }
  }

  void abortWaiters() {
    while (!waiters.isEmpty()) {
      removeWaiter().onAborted();
    }
  }

  private CommitWaiter removeWaiter() {
    waiterIndexes.pollLong();
    return waiters.remove();
  }
}

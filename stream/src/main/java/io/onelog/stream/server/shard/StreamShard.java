package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.AppendTime;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.replication.LossRecovery;
import io.onelog.replication.ReadIsolation;
import io.onelog.replication.RecordSource;
import io.onelog.replication.Replica;
import io.onelog.replication.RetentionPolicy;
import io.onelog.replication.ShardStateMachine;
import io.onelog.replication.SlicedTask;
import io.onelog.storage.Entry;
import io.onelog.stream.server.compaction.CompactedChunkIndex;
import io.onelog.stream.server.compaction.CompactedRecords;
import io.onelog.stream.server.compaction.CompactionState;
import io.onelog.stream.server.fence.ClientFences;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.RetainedQuota;
import io.onelog.stream.server.retained.RetainedRemover;
import io.onelog.stream.server.retained.RetainedSource;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.state.RecordTimes;
import io.onelog.stream.server.transaction.OpenTransaction;
import io.onelog.stream.server.transaction.TransactionReader;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one replica of a stream's shard. Followers read only the records of entries
 * that have retained messages.
 */
final class StreamShard
    implements ShardStateMachine,
        RetainedSource,
        RetainedRemover,
        DeletionOffsetSource,
        SubscriptionBarrier {
  /** Each takes one or two work units. */
  private static final int REMOVALS_PER_TASK = 512;

  /** Twice what leaders admit in a burst. */
  private static final int MAX_FENCE_BUDGET_PERCENT = 400;

  private static final int MIN_DROPPED_FENCE_COUNT = 1_024;

  private final StreamShardContext context;
  private final Replica replica;
  private final TopicTemplate template;

  private final Consumer<@Nullable Leadership> leadershipListener;

  private final ShardBudgets.Accounts accounts;
  private final DeferredChanges deferredChanges = new DeferredChanges();
  private final StreamRetention retention;
  private final TransactionReader transactionReader;
  private StreamConfig config;

  private StreamShardState state;
  private @Nullable Leadership leadership;
  private boolean isRemovalScheduled;
  private boolean isClosed;

  /** The parts that exist only while this replica is a ready leader. */
  record Leadership(
      EntryAppender appender,
      ShardBatchHandler shardBatches,
      ProducerBatchHandler batches,
      EventBatchHandler eventBatches,
      ProducerClock producerClock,
      TransactionGate transactionGate,
      MarkerAppender markers,
      OrphanDetector orphanDetector,
      RetainedQuota retainedQuota,
      RetainedTransfers retainedTransfers,
      TombstoneCollector tombstoneCollector,
      RetainedExpirer retainedExpirer,
      SupersededMessageRemover supersededMessages,
      ShardGrowth growth) {}

  /** {@code leadershipListener} gets each leadership when it is ready, and null when it ends. */
  StreamShard(
      StreamShardContext context,
      Replica replica,
      StreamInfo stream,
      Consumer<@Nullable Leadership> leadershipListener) {
    this.leadershipListener = leadershipListener;
    this.context = context;
    this.replica = replica;
    template = stream.config().template();
    config = stream.config();
    state = new StreamShardState(template);
    accounts = context.budgets().openAccounts(replica.getShardId());
    retention =
        new StreamRetention(
            context,
            replica,
            () -> state,
            () -> leadership == null ? null : leadership.appender(),
            this::getConfig,
            () -> {
              if (leadership != null) {
                leadership.growth().onEntriesLost();
              }
            });
    transactionReader =
        new TransactionReader(
            replica,
            () -> state.getTransactions(),
            context.markerCache(),
            context.metrics().markerSearches);
  }

  @Nullable Leadership getLeadership() {
    return leadership;
  }

  ShardTransactions getTransactions() {
    return new TransactionAccess(replica, state, leadership, context.loop().getClock());
  }

  void updateRetainedTransfers() {
    if (leadership != null) {
      leadership.retainedTransfers().logStreamChanges(context.view().getMetadata());
    }
  }

  @Override
  public RetainedTable getRetainedTable() {
    commitRetainedChanges(Integer.MAX_VALUE);
    return state.getRetainedTable();
  }

  @Override
  public boolean isRemovingMessages() {
    return isRemovalScheduled;
  }

  @Override
  public long getReplacementEndOffset() {
    return state.getRetainedPart().getSpans().getEndOffset();
  }

  @Override
  public long getDeletionOffset(int streamId) {
    return Math.min(
        state.getRetainedPart().getDeletionOffsets().getOrDefault(streamId, Long.MAX_VALUE),
        replica.getCommitOffset());
  }

  @Override
  public long getDeletionNumber() {
    return state.getRetainedPart().getDeletionNumber();
  }

  @Override
  public void prepareSubscription(Runnable action) {
    if (leadership != null) {
      leadership.batches().getMovedKeyGuard().prepareSubscription(action);
    }
  }

  @Override
  public void apply(Entry entry) {
    ByteBuffer changes = entry.sliceState();
    if (leadership == null && deferredChanges.tryAddEntry(changes)) {
      return;
    }
    deferredChanges.applyTo(state);
    CompactionState compaction = state.getCompaction();
    state.apply(changes);
    if (!state.getCompaction().equals(compaction)) {
      retention.setCompactionIndex(entry.getIndex());
    }
    state.getTransactions().commitMarkers(replica.getCommitOffset());
    state = state.reduceIfSealed(template);
    if (state.getRetainedPart().hasRetainedRecords()) {
      AppendTime appendTime = RecordTimes.fromEntry(entry).getAppendTime(entry.getBaseOffset());
      state
          .getRetainedPart()
          .applyRecords(context.recordReader(), entry.sliceRecords(), appendTime, null);
    }
    updateAccounts();
  }

  @Override
  public byte[] takeSnapshot() {
    deferredChanges.applyTo(state);
    return state.takeSnapshot();
  }

  @Override
  public SlicedTask beginSnapshot(WireWriter output) {
    deferredChanges.applyTo(state);
    return state.beginSnapshot(output);
  }

  @Override
  public void restoreSnapshot(byte @Nullable [] snapshot) {
    beginRestore(snapshot == null ? null : ByteBuffer.wrap(snapshot)).runSlice(Integer.MAX_VALUE);
  }

  @Override
  public SlicedTask beginRestore(@Nullable ByteBuffer snapshot) {
    deferredChanges.clear();
    retention.setCompactionIndex(0);
    state = new StreamShardState(template);
    SlicedTask restore = snapshot == null ? SlicedTask.COMPLETE : state.beginRestore(snapshot);
    return sliceBytes -> {
      boolean isComplete = restore.runSlice(sliceBytes);
      updateAccounts();
      return isComplete;
    };
  }

  @Override
  public void removeRetainedMessages(
      long clientKey, @Nullable String keyTopic, Consumer<Boolean> callback) {
    if (leadership != null) {
      leadership.appender().flushRetainedRecords();
    }
    if (leadership != null && leadership.growth().isHandingOff()) {
      // The children would inherit the messages nonetheless.
      callback.accept(false);
    } else if (leadership != null && state.getRetainedTable().isUnused()) {
      replica.confirmLeadership(callback::accept);
    } else if (leadership == null || !replica.isWritable()) {
      callback.accept(false);
    } else {
      leadership
          .appender()
          .logRetainedChange(
              endOffset -> new RetainedChange.Removal(endOffset, clientKey, keyTopic));
      leadership.appender().awaitCommit(new CallbackWaiter(callback));
    }
  }

  @Override
  public void flush() {
    if (leadership != null) {
      leadership.appender().flush();
    }
  }

  @Override
  public void onLeadershipAcquired() {
    deferredChanges.applyTo(state);
    if (context.view().getMetadata().isStreamDeleted(replica.getShardId().streamId())
        && !context.view().getMetadata().awaitsLastBackup(replica.getShardId())
        && replica.isAvailableForRemovals()) {
      replica.appendState(SealChange.encodeChange());
      state.apply(SealChange.encodeChange());
      state = state.reduceIfSealed(template);
    }
    EntryAppender appender = new EntryAppender(context, replica, state, this::getConfig);
    RestoredStateCleaner.discardStaleState(context, replica, state, appender);
    commitRetainedChanges(Integer.MAX_VALUE);
    RetainedQuota quota =
        new RetainedQuota(
            state.getRetainedPart(),
            template,
            context.config().maxRetainedBytes(),
            accounts.retainedMessages());
    RetainedTransfers transfers =
        new RetainedTransfers(context.loop().getClock(), replica, template, state, appender);
    ProducerClock clock = new ProducerClock(context.loop().getClock(), state.getProducers());
    ProducerAdmission admission =
        new ProducerAdmission(
            context, state, appender, accounts.producers(), replica.getVersionGate());
    MarkerAppender markers =
        new MarkerAppender(context, replica, state, appender, this::getConfig, clock, admission);
    TransactionGate gate =
        new TransactionGate(context, replica.getShardId(), state.getTransactions(), markers);
    ClientFences fences = state.getClientFences();
    ConnectionOrderGuard orderGuard =
        new ConnectionOrderGuard(
            state,
            ageNanos ->
                ConnectionOrderGuard.computeMaxGenerationCount(
                    accounts.clientFences(), fences, ageNanos));
    ShardGrowth growth =
        new ShardGrowth(context, replica, state, appender, orderGuard, accounts.clientFences());
    leadership =
        new Leadership(
            appender,
            new ShardBatchHandler(
                context, replica, state, appender, quota, accounts, transfers, growth, orderGuard),
            new ProducerBatchHandler(
                context, replica, state, appender, this::getConfig, quota, admission, clock, gate),
            new EventBatchHandler(
                context.loop().getWorkBudget(), replica, state.getWriters(), appender),
            clock,
            gate,
            markers,
            new OrphanDetector(context, replica, state.getTransactions(), markers),
            quota,
            transfers,
            new TombstoneCollector(context, replica, state, appender),
            new RetainedExpirer(context.loop(), replica, state, appender),
            new SupersededMessageRemover(context, replica, state, appender),
            growth);

    RestoredStateCleaner.abortStaleTransactions(context, replica, state, markers);
    leadership.tombstoneCollector().startCollectionIfDue();
    leadership.retainedExpirer().scheduleCheckIfNeeded();
    leadership.supersededMessages().scheduleQueryIfNeeded();
    leadership.orphanDetector().scheduleCheckIfNeeded();
    updateRetainedTransfers();
    leadershipListener.accept(leadership);
  }

  @Override
  public void onLeadershipLost() {
    Leadership lost = leadership;
    leadership = null;
    if (lost != null) {
      leadershipListener.accept(null);
      lost.tombstoneCollector().endCollection();
      lost.retainedExpirer().close();
      lost.supersededMessages().close();

      lost.orphanDetector().close();
      lost.appender().abortWaiters();
      lost.transactionGate().close();
    }
  }

  @Override
  public void onCommit(long commitIndex) {
    state.getTransactions().commitMarkers(replica.getCommitOffset());
    commitRetainedChanges(isRemovalScheduled ? 1 : REMOVALS_PER_TASK);
    if (leadership != null) {
      long answerableIndex = leadership.appender().findAnswerableIndex(commitIndex);
      leadership.shardBatches().onCommit(answerableIndex);
      leadership.appender().onCommit(answerableIndex);
      leadership.orphanDetector().scheduleCheckIfNeeded();
      leadership.growth().onCommit();
    }
    startRetainedTasks();
    updateRetainedTransfers();
  }

  @Override
  public RetentionPolicy getRetentionPolicy() {
    return retention;
  }

  @Override
  public LossRecovery getLossRecovery() {
    return retention;
  }

  /**
   * A replica that is replaying or catching up may know a log start, but not yet whether chunks lie
   * below it.
   */
  @Override
  public RecordSource extendRecords(Replica log) {
    CompactedChunkIndex compacted = state.getCompaction().getServedIndex(log.getLogStartOffset());
    boolean mayHaveChunks =
        state.getCompaction().getLatestIndex().coversLogStart(log.getLogStartOffset())
            || (!log.isStateCurrent() && log.getLogStartOffset() > 0);
    return mayHaveChunks
        ? new CompactedRecords(context.loop(), log, compacted, context.recordReader())
        : log;
  }

  @Override
  public RecordSource isolateRecords(RecordSource records, ReadIsolation isolation) {
    return transactionReader.isolateRecords(records, isolation);
  }

  @Override
  public long getOpenTransactionStartMillis() {
    OpenTransaction oldest = state.getTransactions().findOldestOpenTransaction();
    return oldest == null ? 0 : oldest.startTimeMillis();
  }

  @Override
  public boolean holdsPacketIds() {
    return state.getSessions().holdsPacketIds();
  }

  @Override
  public void close() {
    isClosed = true;
    if (leadership != null) {
      leadershipListener.accept(null);
      leadership.supersededMessages().close();
    }
    accounts.close();
  }

  private void updateAccounts() {
    if (!state.takeSizeChange()) {
      return;
    }

    accounts
        .retainedMessages()
        .setUsedBytes(
            leadership == null
                ? state.getRetainedPart().getSizeBytes()
                : leadership.retainedQuota().getChargedBytes());
    accounts.packetIds().setUsedBytes(state.getSessions().getSizeBytes());
    dropExcessInheritedFences();
    accounts.clientFences().setUsedBytes(state.getClientFences().getSizeBytes());
    accounts.producers().setUsedBytes(state.getProducerBytes());
  }

  /** Earlier releases logged all of a parent's fences in each child, which may exceed the heap. */
  private void dropExcessInheritedFences() {
    ClientFences fences = state.getClientFences();
    if (fences.getFenceCount() > MIN_DROPPED_FENCE_COUNT
        && state.getGrowth().isChild()
        && !accounts.clientFences().hasRoom(0, MAX_FENCE_BUDGET_PERCENT)) {
      fences.replaceByFloors();
    }
  }

  /** Returns the stream's current settings, or its last ones if it has been deleted. */
  private StreamConfig getConfig() {
    StreamInfo stream = context.view().getMetadata().getStream(replica.getShardId().streamId());
    if (stream != null) {
      config = stream.config();
    }
    return config;
  }

  private void commitRetainedChanges(int maxRemovedCount) {
    if (state.getRetainedPart().isUsed()) {
      long commitOffset = replica.getCommitOffset();
      long stopOffset = state.getRetainedTable().commitSlice(commitOffset, maxRemovedCount);
      if (leadership != null) {
        leadership.retainedQuota().releaseCommitted(stopOffset < 0 ? commitOffset : stopOffset);
      }
      if (stopOffset >= 0 && !isRemovalScheduled) {
        isRemovalScheduled = true;
        context.loop().executeInNextCycle(this::continueRemoval);
      }
    }
    updateAccounts();
  }

  private void continueRemoval() {
    if (isClosed) {
      return;
    }
    isRemovalScheduled = false;
    context.loop().getWorkBudget().exhaust();
    commitRetainedChanges(REMOVALS_PER_TASK);
    if (!isRemovalScheduled) {
      startRetainedTasks();
    }
  }

  private void startRetainedTasks() {
    if (leadership != null && state.getRetainedPart().isUsed()) {
      leadership.tombstoneCollector().startCollectionIfDue();
      leadership.retainedExpirer().scheduleCheckIfNeeded();
      leadership.supersededMessages().scheduleQueryIfNeeded();
    }
  }
}

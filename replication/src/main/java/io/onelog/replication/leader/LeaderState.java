package io.onelog.replication.leader;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.time.AppendTime;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.replication.ResultCallback;
import io.onelog.replication.RetentionGuard;
import io.onelog.replication.ShardStateMachine;
import io.onelog.replication.SkippedOffsets;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.log.EpochHistories;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.replication.log.UnreportedDeletions;
import io.onelog.replication.protocol.Ack;
import io.onelog.replication.round.RoundClock;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.storage.ShardLog;
import io.onelog.storage.WriteCapacity;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayQueue;

/**
 * One epoch in which this node leads a shard. It begins with an epoch-start entry, and is
 * <em>ready</em> once that entry is committed and the state machine has reached it. After an
 * accepted loss, the same holds for the entries that end the {@link LostOffsetSearch}.
 */
public final class LeaderState {
  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0).asReadOnlyBuffer();

  private final ReplicationContext context;
  private final GroupCommit groupCommit;
  private final RoundClock roundClock;
  private final ReplicaLog log;
  private final LogStartCommitter logStartCommitter;
  private final ShardLog storedLog;
  private final ShardStateMachine stateMachine;
  private final int epoch;
  private final long epochStartIndex;
  private final List<FollowerLink> links = new ArrayList<>();
  private final InSyncSet inSyncSet;
  private final LeaderTransfer leaderTransfer;
  private final LostOffsetSearch lostOffsetSearch;
  private final BaseOffsetInitializer baseOffsetInitializer;
  private final DamagedLogRecovery damagedLogRecovery;
  private final LeaderUploads uploads;
  private final WaiterQueue confirmations = new WaiterQueue();
  private final WaiterQueue commitWaiters = new WaiterQueue();
  private final Entry encodedEntry = new Entry();

  /** For each uncommitted entry of this epoch: its end offset, then its length. */
  private final LongArrayQueue uncommittedEntries = new LongArrayQueue();

  private long uncommittedBytes;
  private long round;
  private long inSyncLinkStateVersion = -1;

  /** The uncommitted entry whose latency is being measured, or 0. */
  private long timedIndex;

  private long timedSinceNanos;

  /** The calls of {@link #propagateCommit} until the commit index is sent, or 0 if it has been. */
  private int propagationCountdown;

  private boolean propagationRequested;
  private boolean ready;
  private boolean flushRequested;
  private boolean deferredFlushRequested;
  private boolean bulkFlushRequested;
  private boolean writeRefused;

  /** Starts to lead in {@code shard.leaderEpoch()}. */
  public LeaderState(
      ReplicationContext context,
      GroupCommit groupCommit,
      ReplicaLog log,
      ShardInfo shard,
      RetentionGuard guard) {
    this.context = context;
    this.groupCommit = groupCommit;
    this.roundClock = context.getSharedState().getRoundClock();
    this.log = log;
    this.logStartCommitter = new LogStartCommitter(context, this);
    this.storedLog = log.getStoredLog();
    this.stateMachine = log.getDriver().getStateMachine();
    this.epoch = shard.leaderEpoch();
    this.epochStartIndex = appendControlEntry(EntryType.EPOCH_START, NO_BYTES);
    updateLinks(shard);
    this.inSyncSet = new InSyncSet(context, storedLog, links, shard);
    this.leaderTransfer = new LeaderTransfer(context, storedLog, links, inSyncSet);
    this.lostOffsetSearch = new LostOffsetSearch(context, this, guard);
    this.baseOffsetInitializer = new BaseOffsetInitializer(context, this);
    this.damagedLogRecovery = new DamagedLogRecovery(context, log, links, inSyncSet);
    this.uploads = new LeaderUploads(context, this);
    links.forEach(FollowerLink::startEpoch);
  }

  public LeaderUploads getUploads() {
    return uploads;
  }

  public boolean isReady() {
    return ready;
  }

  /** See {@link io.onelog.replication.Replica#isWritable}. */
  public boolean isWritable() {
    boolean isWritable =
        uncommittedBytes < context.getLimits().uncommittedBytes() && isAvailableForWrites();
    writeRefused |= !isWritable;
    return isWritable;
  }

  public boolean isAvailableForWrites() {
    return ready && !leaderTransfer.isHandingOver() && hasInSyncFollower() && hasDiskSpace();
  }

  /** See {@link io.onelog.replication.Replica#isAvailableForRemovals}. */
  public boolean isAvailableForRemovals() {
    return ready
        && !leaderTransfer.isHandingOver()
        && uncommittedBytes < 2L * context.getLimits().uncommittedBytes()
        && context.getStore().getWriteCapacity() != WriteCapacity.RETENTION_ONLY
        && hasResponsiveMember()
        && links.stream().noneMatch(link -> link.isRetentionOnly() && isRequiredForCommit(link));
  }

  /** See {@link io.onelog.replication.Replica#getWritableBytes}. */
  public long getWritableBytes() {
    return Math.min(
        context.getStore().getWritableBytes(),
        inSyncSet.getIntactMembers().stream()
            .filter(FollowerLink::isResponsive)
            .mapToLong(FollowerLink::getWritableBytes)
            .max()
            .orElse(0));
  }

  /** Every request asks this, so a true result is cached instead of reading the links again. */
  private boolean hasInSyncFollower() {
    long version = context.getLinkStateVersion();
    if (inSyncLinkStateVersion != version && inSyncSet.countInSyncFollowers() > 0) {
      inSyncLinkStateVersion = version;
    }
    return inSyncLinkStateVersion == version;
  }

  boolean hasResponsiveMember() {
    return inSyncSet.getIntactMembers().stream().anyMatch(FollowerLink::isResponsive);
  }

  boolean mayUseReserve() {
    return StreamKind.fromStreamId(storedLog.getShardId().streamId()).isInternal();
  }

  boolean haveAllReplicasDiskSpace() {
    return hasDiskSpace()
        && links.stream().allMatch(link -> !link.isResponsive() || link.hasDiskSpace());
  }

  boolean hasDiskSpace() {
    return context.getStore().getWriteCapacity().admitsWrite(mayUseReserve());
  }

  public void requestFlush() {
    if (ready) {
      groupCommit.requestFlush(this, flushRequested);
      flushRequested = true;
    }
  }

  /**
   * See {@link io.onelog.replication.Replica#requestDeferredFlush}, and {@code
   * requestPeriodicFlush}.
   */
  public void requestDeferredFlush(long maxDelayNanos, boolean isPeriodic) {
    long roundCount = roundClock.countRoundsWithin(maxDelayNanos);
    if (roundCount == 1) {
      requestFlush();
    } else if (ready) {
      groupCommit.requestDeferredFlush(this, deferredFlushRequested, roundCount, isPeriodic);
      deferredFlushRequested = true;
    }
  }

  /** Makes the state machine append what it has buffered, so that its state equals the log. */
  public void flushStateMachine() {
    if (ready) {
      stateMachine.flush();
    }
  }

  /** See {@link io.onelog.replication.Replica#append}. */
  public long appendData(
      ByteBuffer state,
      ByteBuffer records,
      int recordCount,
      long maxTimestamp,
      AppendTime appendTime) {
    checkInvariant(ready, "append in epoch=%d before its start is committed", epoch);
    log.appendApplied(
        encodeEntry(EntryType.DATA, state, records, recordCount, maxTimestamp, appendTime));
    return replicateEncodedEntry();
  }

  /** Deletes the committed records below {@code offset}. A ready leader is required. */
  public void advanceLogStart(long offset, ResultCallback callback) {
    logStartCommitter.commitLogStart(offset, List.of(), callback);
  }

  void commitLogStartEntry(long offset, UnreportedDeletions deletions, ResultCallback callback) {
    flushStateMachine();
    commitWaiters.addWaiter(appendLogStart(offset, deletions), context.getTickNanos(), callback);
  }

  /**
   * Raises the log end to at least {@code endOffset} without records. A second epoch-start entry
   * then tells later leaders that this is done, also if no offset was skipped.
   */
  void skipOffsets(long endOffset) {
    while (storedLog.getEndOffset() < endOffset) {
      int offsetCount = (int) Math.min(endOffset - storedLog.getEndOffset(), Integer.MAX_VALUE);
      ByteBuffer batch =
          stateMachine
              .getLossRecovery()
              .encodeEmptyBatch(storedLog.getEndOffset(), offsetCount, epoch);
      log.appendAndApply(
          encodeEntry(
              EntryType.DATA, NO_BYTES, batch, offsetCount, Entry.NO_TIMESTAMP, AppendTime.NONE));
      replicateEncodedEntry();
    }
    appendControlEntry(EntryType.EPOCH_START, NO_BYTES);
  }

  SkippedOffsets getSkippedOffsets() {
    return EpochHistories.findSkippedOffsets(storedLog, context.getMetadata());
  }

  /** Appends an entry that the state machine does not see. A ready leader is required. */
  void commitControlEntry(EntryType type, ByteBuffer state, ResultCallback callback) {
    flushStateMachine();
    commitWaiters.addWaiter(appendControlEntry(type, state), context.getTickNanos(), callback);
  }

  /** {@code deletions} must be empty unless cluster version 3 is active. */
  long appendLogStart(long offset, UnreportedDeletions deletions) {
    ByteBuffer suffix = deletions.isEmpty() ? NO_BYTES.duplicate() : deletions.encode();
    return appendControlEntry(
        EntryType.LOG_START,
        ByteBuffer.allocate(Long.BYTES + suffix.remaining()).putLong(offset).put(suffix).flip());
  }

  LogStartCommitter getLogStartCommitter() {
    return logStartCommitter;
  }

  /** Starts a round whose answer proves that a quorum had not yet voted in a later epoch. */
  public void confirmLeadership(ResultCallback callback) {
    confirmations.addWaiter(beginRound(), context.getTickNanos(), callback);
    for (FollowerLink link : links) {
      if (link.isResponsive()) {
        link.requestConfirmation(round);
      }
    }
  }

  /** Starts a handover to any suitable follower, and returns whether one is in progress. */
  public boolean handOver() {
    boolean isHandingOver = leaderTransfer.handOverToAnyFollower();
    advanceCommit();
    return isHandingOver;
  }

  /** Returns the first entry that a follower or a backup is about to receive. */
  public long getRetainedIndex() {
    return links.stream()
        .mapToLong(FollowerLink::getRetainedIndex)
        .reduce(uploads.getRetainedIndex(), Math::min);
  }

  /** Returns how many entries the followers that are catching up have yet to make durable. */
  public long getCatchUpEntries() {
    return links.stream()
        .filter(link -> link.isResponsive() && !link.isInSync())
        .mapToLong(link -> log.getLastIndex() - link.getDurableIndex())
        .sum();
  }

  /** Adopts the controller's record for this epoch. */
  public void onShardChanged(ShardInfo shard) {
    updateLinks(shard);
    inSyncSet.update(shard);
    context.advanceLinkStateVersion();
    for (FollowerLink link : links) {
      link.observeIncarnation(context.getMetadata().getIncarnation(link.getNodeId()));
    }
    inSyncSet.proposeChange();
    advanceCommit();
  }

  public void onAck(int nodeId, long incarnation, Ack ack) {
    for (int i = 0; i < links.size(); i++) {
      FollowerLink link = links.get(i);
      if (link.getNodeId() == nodeId) {
        link.onAck(ack, incarnation);
        inSyncSet.onProgress(link);
      }
    }
    advanceCommit();
  }

  public void onConnected(int nodeId) {
    forLinkTo(nodeId, FollowerLink::onConnected);
  }

  public void onDisconnected(int nodeId) {
    forLinkTo(nodeId, FollowerLink::onDisconnected);
  }

  public void onBulkDisconnected(int nodeId) {
    forLinkTo(nodeId, FollowerLink::onBulkDisconnected);
  }

  public void onTick() {
    links.forEach(FollowerLink::onTick);
    inSyncSet.proposeChange();
    lostOffsetSearch.onTick();
    baseOffsetInitializer.retryIfWaiting();
    damagedLogRecovery.onTick();
    logStartCommitter.onTick();
    leaderTransfer.onTick(hasDiskSpace(), !ready && !log.getDriver().isCurrent());
    advanceCommit();
    int failedCount = confirmations.failExpired(context::isResponseOverdue);
    context.countEvents(ReplicationEvent.CONFIRMATION_FAILURES, failedCount);
  }

  public void onDurable() {
    context.getSyncStage().finishStage(this, storedLog.getDurableIndex());
    advanceCommit();
  }

  void advanceCommit() {
    if (uncommittedBytes > 0 && !uploads.areCommitsPaused()) {
      commitQuorumIndex();
    }
    completeConfirmations();
    if (leaderTransfer.isHandingOver()) {
      flushStateMachine();
      leaderTransfer.onProgress();
    }
    if (writeRefused && isWritable()) {
      writeRefused = false;
      stateMachine.onWritable();
    }
  }

  void completeConfirmations() {
    if (!confirmations.isEmpty()) {
      confirmations.completeUpTo(inSyncSet.findQuorumValue(round, FollowerLink::getConfirmedRound));
    }
  }

  /** Commits what a quorum holds. Entries of earlier epochs commit only with the epoch start. */
  private void commitQuorumIndex() {
    long quorumIndex =
        inSyncSet.findQuorumValue(storedLog.getDurableIndex(), FollowerLink::getDurableIndex);
    long releasedIndex = Math.max(log.getCommitIndex(), epochStartIndex - 1);
    if (quorumIndex <= releasedIndex) {
      return;
    }
    long endOffset = 0;
    for (; releasedIndex < quorumIndex; releasedIndex++) {
      endOffset = uncommittedEntries.pollLong();
      uncommittedBytes -= uncommittedEntries.pollLong();
    }
    log.commit(quorumIndex, endOffset);
    if (timedIndex != 0 && timedIndex <= quorumIndex) {
      timedIndex = 0;
      context
          .getStore()
          .recordCommitLatency(context.getLoop().getMonotonicNanos() - timedSinceNanos);
    }
    requestCommitPropagation();
    commitWaiters.completeUpTo(quorumIndex);
  }

  /** Becomes ready if the whole log is committed and the state machine has reached its end. */
  public void checkReadiness() {
    if (!ready
        && !lostOffsetSearch.isPending()
        && log.getCommitIndex() == log.getLastIndex()
        && log.getDriver().isCurrent()
        && baseOffsetInitializer.tryInitializeLog()
        && uncommittedBytes == 0) {
      ready = true;
      writeRefused = false;
      context.countEvent(ReplicationEvent.LEADERSHIPS_ACQUIRED);
      stateMachine.onLeadershipAcquired();
    }
  }

  /** Sends the followers everything that the state machine has, ahead of {@link #close}. */
  public void sendFinalAppends() {
    flushStateMachine();
    groupCommit.sendFramesNow();
  }

  /** Ends the epoch and fails everything that waits for it. */
  public void close() {
    boolean wasReady = ready;
    flushStateMachine();
    ready = false;
    lostOffsetSearch.close();
    damagedLogRecovery.close();
    logStartCommitter.close();
    links.forEach(FollowerLink::close);
    if (wasReady) {
      stateMachine.onLeadershipLost();
    }
    confirmations.failAll();
    commitWaiters.failAll();
  }

  ReplicaLog getLog() {
    return log;
  }

  int getEpoch() {
    return epoch;
  }

  long getRound() {
    return round;
  }

  long beginRound() {
    return ++round;
  }

  boolean isIntactMember(FollowerLink link) {
    return inSyncSet.getIntactMembers().contains(link);
  }

  /** Returns whether {@code link} is in the ISR and no member is in sync. */
  boolean isRequiredForCommit(FollowerLink link) {
    return inSyncSet.isMember(link) && inSyncSet.countInSyncFollowers() == 0;
  }

  /** Returns whether {@code link} is in the ISR of a moving shard whose leader's disk is full. */
  boolean isRequiredForMove(FollowerLink link) {
    return inSyncSet.isMember(link) && inSyncSet.getShard().move() != null && !hasDiskSpace();
  }

  void onDeferredFlushDue() {
    deferredFlushRequested = false;
    flushStateMachine();
  }

  /** See {@link io.onelog.replication.Replica#requestBulkFlush}. */
  public void requestBulkFlush() {
    if (ready) {
      groupCommit.requestBulkFlush(this, bulkFlushRequested);
      bulkFlushRequested = true;
    }
  }

  void onBulkFlushDue() {
    bulkFlushRequested = false;
    flushStateMachine();
  }

  void onFlushDue() {
    flushRequested = false;
    flushStateMachine();
  }

  /**
   * Sends a commit index that no entry has carried since before the previous call. Returns whether
   * none is left to send.
   */
  boolean propagateCommit() {
    if (propagationCountdown > 0 && --propagationCountdown == 0) {
      markLinksPending();
    }
    propagationRequested = propagationCountdown > 0;
    return !propagationRequested;
  }

  private void requestCommitPropagation() {
    if (propagationCountdown == 0) {
      propagationCountdown = 2;
    }
    if (!propagationRequested) {
      propagationRequested = true;
      groupCommit.requestCommitPropagation(this);
    }
  }

  private void markLinksPending() {
    propagationCountdown = 0;
    links.forEach(FollowerLink::markPending);
  }

  /** A change of the replicas comes with a new ISR version, at which new links start to probe. */
  private void updateLinks(ShardInfo shard) {
    for (int i = links.size() - 1; i >= 0; i--) {
      if (!shard.replicas().contains(links.get(i).getNodeId())) {
        links.remove(i).close();
      }
    }
    for (int nodeId : shard.replicas()) {
      if (nodeId != context.getNodeId()
          && links.stream().noneMatch(link -> link.getNodeId() == nodeId)) {
        links.add(new FollowerLink(context, this, groupCommit.getChannel(nodeId)));
      }
    }
  }

  private long appendControlEntry(EntryType type, ByteBuffer state) {
    AppendTime appendTime = context.getLoop().getClock().getAppendTime();
    log.appendAndApply(encodeEntry(type, state, NO_BYTES, 0, Entry.NO_TIMESTAMP, appendTime));
    return replicateEncodedEntry();
  }

  private Entry encodeEntry(
      EntryType type,
      ByteBuffer state,
      ByteBuffer records,
      int recordCount,
      long maxTimestamp,
      AppendTime appendTime) {
    return encodedEntry.encode(
        groupCommit.reserveEntryBuffer(Entry.computeLength(state.remaining(), records.remaining())),
        type,
        epoch,
        storedLog.getLastIndex() + 1,
        storedLog.getEndOffset(),
        recordCount,
        maxTimestamp,
        appendTime,
        state,
        records);
  }

  private long replicateEncodedEntry() {
    uncommittedEntries.addLong(encodedEntry.getEndOffset());
    uncommittedEntries.addLong(encodedEntry.getLength());
    uncommittedBytes += encodedEntry.getLength();
    context.getAppendedEntries().increment();
    context.getSyncStage().startStage(this, encodedEntry.getIndex());
    // The entries of a round commit together, so only the first is timed.
    if (timedIndex == 0 && ready && !groupCommit.hasNewEntries()) {
      timedIndex = encodedEntry.getIndex();
      timedSinceNanos = context.getLoop().getMonotonicNanos();
    }
    markLinksPending();
    groupCommit.onEntryAppended();
    return encodedEntry.getIndex();
  }

  private void forLinkTo(int nodeId, Consumer<FollowerLink> action) {
    links.stream().filter(link -> link.getNodeId() == nodeId).forEach(action);
  }
}

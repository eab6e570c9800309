package io.onelog.session.testing;

import io.onelog.core.ShardId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.AlignedTimer;
import io.onelog.core.time.AppendTime;
import io.onelog.replication.EntryVisitor;
import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.replication.Replica.EpochEnd;
import io.onelog.replication.ResultCallback;
import io.onelog.replication.RetentionGuard;
import io.onelog.replication.ShardStateMachine;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.storage.SegmentSummary;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** One node's view of an {@link InMemoryShard}. */
final class InMemoryReplica implements Replica {
  private static final Duration IO_DELAY = Duration.ofMillis(1);

  private final InMemoryShard shard;
  private final ShardLoop owner;
  private final ShardStateMachine stateMachine;
  private final InMemoryRetainedShard retainedShard;
  private int appliedIndex;
  private boolean leader;
  private boolean isLagging;

  private final AlignedTimer bulkTimer;

  InMemoryReplica(InMemoryShard shard, ShardLoop owner) {
    this.shard = shard;
    this.owner = owner;
    bulkTimer = new AlignedTimer(owner.loop, Duration.ofMillis(20), this::requestFlush);
    retainedShard = new InMemoryRetainedShard(shard);
    stateMachine = shard.shardId.streamId() == 0 ? owner.service.createStateMachine(this) : null;
    if (stateMachine != null) {
      stateMachine.restoreSnapshot(null);
    }
    applyCommittedEntries();
  }

  void setLagging(boolean isNowLagging) {
    isLagging = isNowLagging;
    stateMachine.restoreSnapshot(null);
    appliedIndex = 0;
    applyCommittedEntries();
  }

  void applyCommittedEntries() {
    if (isLagging) {
      return;
    }
    for (; appliedIndex < shard.commitIndex && stateMachine != null; appliedIndex++) {
      stateMachine.apply(shard.entries.get(appliedIndex));
    }
  }

  void restoreSnapshot(byte[] snapshot) {
    stateMachine.restoreSnapshot(snapshot);
    appliedIndex = shard.commitIndex;
  }

  void acquireLeadership() {
    leader = true;
    if (stateMachine != null) {
      stateMachine.onLeadershipAcquired();
    }
    notifyCommit();
  }

  void resignLeadership() {
    if (stateMachine != null) {
      stateMachine.flush();
      stateMachine.onLeadershipLost();
    }
    leader = false;
  }

  void notifyWritable() {
    owner.loop.execute(stateMachine::onWritable);
  }

  void notifyAppend(Entry entry) {
    int epoch = shard.leaderEpoch;
    owner.loop.execute(
        () -> {
          if (leader && epoch == shard.leaderEpoch) {
            owner.notifyAppendListeners(this, entry.sliceRecords(), entry.getRecordCount());
          }
        });
  }

  void notifyCommit() {
    owner.loop.execute(
        () -> {
          applyCommittedEntries();
          if (stateMachine != null) {
            stateMachine.onCommit(shard.commitIndex);
          }
          owner.notifyCommitListeners(this);
        });
  }

  @Override
  public RetentionGuard getRetentionGuard() {
    return RetentionGuard.NONE;
  }

  @Override
  public VersionGate getVersionGate() {
    return owner.versionGate;
  }

  @Override
  public ShardId getShardId() {
    return shard.shardId;
  }

  @Override
  public ShardStateMachine getStateMachine() {
    return stateMachine == null ? retainedShard : stateMachine;
  }

  @Override
  public boolean isStateCurrent() {
    return !isLagging;
  }

  @Override
  public boolean isLeader() {
    return leader;
  }

  @Override
  public boolean isWritable() {
    return leader && shard.writable && shard.leaderAvailable;
  }

  @Override
  public boolean isAvailableForRemovals() {
    return isWritable();
  }

  @Override
  public boolean isAvailableForWrites() {
    return isWritable();
  }

  @Override
  public long getWritableBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public int getLeaderEpoch() {
    return shard.leaderEpoch;
  }

  @Override
  public long getLastIndex() {
    return shard.entries.size();
  }

  @Override
  public long getCommitIndex() {
    return shard.commitIndex;
  }

  @Override
  public long getEndOffset() {
    return shard.getEndOffset(shard.entries.size());
  }

  @Override
  public long getCommitOffset() {
    return shard.getEndOffset(shard.commitIndex);
  }

  @Override
  public long getPendingLogStartOffset() {
    return 0;
  }

  @Override
  public long getLogStartOffset() {
    return shard.logStartOffset;
  }

  @Override
  public void requestDeferredFlush(long maxDelayNanos) {
    requestFlush();
  }

  /** Waits as a busy node does. */
  @Override
  public void requestBulkFlush() {
    bulkTimer.requestRun();
  }

  @Override
  public void requestFlush() {
    owner.loop.execute(stateMachine::flush);
  }

  @Override
  public long append(
      ByteBuffer state,
      ByteBuffer records,
      int recordCount,
      long maxTimestamp,
      AppendTime appendTime) {
    if (!leader) {
      throw new IllegalStateException("append to shardId=" + shard.shardId + " by a follower");
    }
    appliedIndex++;
    return shard.appendEntry(state, records, recordCount, maxTimestamp, appendTime);
  }

  @Override
  public void confirmLeadership(ResultCallback callback) {
    if (!shard.leaderAvailable) {
      return;
    }
    int epoch = shard.leaderEpoch;
    owner.loop.schedule(IO_DELAY, () -> callback.onResult(leader && epoch == shard.leaderEpoch));
  }

  @Override
  public boolean canServeReads() {
    return shard.readable;
  }

  @Override
  public boolean isLeaderReachable() {
    return true;
  }

  @Override
  public long readCachedRecords(long offset, int maxBytes, EntryVisitor visitor) {
    return shard.cached && offset >= shard.localStartOffset
        ? visitEntries(offset, maxBytes, visitor)
        : CACHE_MISS;
  }

  @Override
  public void readRecords(long offset, int maxBytes, IoClass ioClass, ReadListener listener) {
    owner.loop.schedule(
        offset < shard.localStartOffset ? shard.storeDelay : IO_DELAY,
        () -> listener.onReadCompleted(visitEntries(offset, maxBytes, listener)));
  }

  @Override
  public long getLocalStartOffset() {
    return Math.max(shard.logStartOffset, shard.localStartOffset);
  }

  @Override
  public void advanceLogStart(long offset, ResultCallback callback) {
    throw new UnsupportedOperationException("sessions never delete records");
  }

  @Override
  public void findOffsetByTimestamp(long timestampMillis, LongConsumer callback) {
    throw new UnsupportedOperationException("sessions never search by time");
  }

  @Override
  public EpochEnd getEndOffsetForEpoch(int epoch) {
    throw new UnsupportedOperationException("sessions never search by epoch");
  }

  private long visitEntries(long offset, int maxBytes, EntryVisitor visitor) {
    int index = shard.commitIndex;
    while (index > 0 && shard.getEndOffset(index) > offset) {
      index--;
    }
    long nextOffset = offset;
    long sizeBytes = 0;
    for (Entry entry : shard.entries.subList(index, shard.commitIndex)) {
      sizeBytes += entry.getRecordsLength();
      if (nextOffset > offset && sizeBytes > maxBytes) {
        break;
      }
      nextOffset = entry.getEndOffset();
      if (entry.getRecordCount() > 0 && !visitor.visitEntry(entry)) {
        break;
      }
    }
    return nextOffset;
  }

  @Override
  public boolean hasConnectedPeer() {
    return true;
  }

  @Override
  public List<SegmentSummary> getSegments() {
    throw new UnsupportedOperationException("sessions do not use segments");
  }

  @Override
  public boolean isEntryDeleted(long index) {
    return false;
  }

  @Override
  public void readState(long index, Consumer<ByteBuffer> callback) {
    owner.loop.schedule(
        IO_DELAY, () -> callback.accept(shard.entries.get((int) index - 1).sliceState()));
  }
}

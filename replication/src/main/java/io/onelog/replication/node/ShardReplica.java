package io.onelog.replication.node;

import static io.onelog.core.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.time.AppendTime;
import io.onelog.metadata.OffsetGap;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.BulkWriteDetector;
import io.onelog.replication.EntrySpan;
import io.onelog.replication.EntryVisitor;
import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.replication.Replica.EpochEnd;
import io.onelog.replication.ResultCallback;
import io.onelog.replication.RetentionGuard;
import io.onelog.replication.ShardStateMachine;
import io.onelog.replication.SkippedOffsets;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.leader.LeaderState;
import io.onelog.replication.log.CommittedLogReader;
import io.onelog.replication.log.EpochHistories;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.replication.remote.CandidateSpans;
import io.onelog.replication.remote.PrefetchStatus;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.replication.remote.RemoteStore;
import io.onelog.storage.IoClass;
import io.onelog.storage.SegmentSummary;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Presents a log and its current role as a {@link Replica}. */
final class ShardReplica implements Replica {
  private final ShardId shardId;
  private final NodeServices services;
  private final ReplicationContext context;
  private final ShardStateMachine stateMachine;
  private final ReplicaLog log;
  private final CommittedLogReader reader;
  private final ReplicaRole role;
  private final List<OffsetGap> gaps;
  private boolean progressQueued;
  private boolean closed;
  private long appliedCommitIndex;
  private long announcedCommitIndex;

  ShardReplica(NodeServices services, StreamInfo stream, ShardId shardId) {
    this.shardId = shardId;
    this.gaps = stream.gaps();
    this.services = services;
    this.context = services.context();
    this.stateMachine = services.stateMachineFactory().createStateMachine(this, stream);
    this.log =
        new ReplicaLog(
            context,
            context
                .getStore()
                .openLog(shardId.toLogId(stream.shards().get(shardId.index()).logGeneration())),
            stateMachine,
            this::queueProgress);
    log.getStoredLog().setSegmentBytes(stream.config().segments().sizeBytes());
    this.reader = new CommittedLogReader(context.getLoop(), log);
    this.role = new ReplicaRole(services, log, stream.shards().get(shardId.index()));
    log.getDriver().restoreState();
  }

  ReplicaLog getLog() {
    return log;
  }

  ReplicaRole getRole() {
    return role;
  }

  /** Tells the state machine what has happened, and returns whether the commit index rose. */
  boolean dispatchProgress() {
    progressQueued = false;
    if (closed) {
      return false;
    }
    LeaderState leaderState = role.getLeadership();
    if (leaderState != null) {
      leaderState.checkReadiness();
    }
    long commitIndex = log.getCommitIndex();
    if (commitIndex != appliedCommitIndex && log.getDriver().isCurrent()) {
      appliedCommitIndex = commitIndex;
      stateMachine.onCommit(commitIndex);
    }
    boolean hasRisen = commitIndex > announcedCommitIndex;
    announcedCommitIndex = commitIndex;
    return hasRisen;
  }

  void close() {
    role.close();
    closed = true;
    log.close();
  }

  @Override
  public List<EntrySpan> listUnreadableSpans() {
    return log.getRepairer().listUnreadableSpans();
  }

  @Override
  public void acceptSpanLoss(List<EntrySpan> spans, List<Integer> lostNodeIds) {
    log.getRepairer().acceptSpanLoss(spans, lostNodeIds);
  }

  @Override
  public RetentionGuard getRetentionGuard() {
    return services.retentionGuard();
  }

  @Override
  public VersionGate getVersionGate() {
    return services.context().getVersionGate();
  }

  @Override
  public ShardId getShardId() {
    return shardId;
  }

  @Override
  public ShardStateMachine getStateMachine() {
    return stateMachine;
  }

  @Override
  public long getAppliedIndex() {
    return log.getDriver().getAppliedIndex();
  }

  @Override
  public boolean isStateCurrent() {
    return log.getDriver().isCurrent()
        && (role.getLeadership() != null
            || log.getDriver().getAppliedLogStartOffset() >= log.getLogStartOffset());
  }

  @Override
  public boolean isLeader() {
    return getReadyLeadership() != null;
  }

  @Override
  public boolean isWritable() {
    LeaderState leaderState = role.getLeadership();
    return leaderState != null && leaderState.isWritable();
  }

  @Override
  public boolean isAvailableForRemovals() {
    LeaderState leaderState = role.getLeadership();
    return leaderState != null && leaderState.isAvailableForRemovals();
  }

  @Override
  public boolean isAvailableForWrites() {
    LeaderState leaderState = role.getLeadership();
    return leaderState != null && leaderState.isAvailableForWrites();
  }

  @Override
  public long getWritableBytes() {
    LeaderState leaderState = role.getLeadership();
    return leaderState == null ? 0 : leaderState.getWritableBytes();
  }

  @Override
  public int getLeaderEpoch() {
    return role.getEpoch();
  }

  @Override
  public long getLastIndex() {
    return log.getLastIndex();
  }

  @Override
  public long getCommitIndex() {
    return log.getCommitIndex();
  }

  @Override
  public long getEndOffset() {
    return log.getStoredLog().getEndOffset();
  }

  @Override
  public long getCommitOffset() {
    return log.getCommitOffset();
  }

  @Override
  public long getLogStartOffset() {
    return log.getLogStartOffset();
  }

  @Override
  public long getLocalStartOffset() {
    return Math.max(log.getLogStartOffset(), log.getStoredLog().getStartOffset());
  }

  @Override
  public Duration getStreamRestorePeriod() {
    RemoteStore store = context.getRemoteStore();
    return store == null ? Duration.ZERO : store.streamRestorePeriod();
  }

  @Override
  public Duration getBackupInterval() {
    RemoteStore store = context.getRemoteStore();
    return store == null ? Duration.ZERO : store.backupInterval();
  }

  @Override
  public RemoteIndex getRemoteIndex() {
    return log.getRemoteTier().getIndex();
  }

  @Override
  public long getPendingLogStartOffset() {
    return role.getPendingLogStartOffset();
  }

  @Override
  public void requestPeriodicFlush(long maxDelayNanos) {
    LeaderState leaderState = role.getLeadership();
    if (leaderState != null) {
      leaderState.requestDeferredFlush(maxDelayNanos, true);
    }
  }

  @Override
  public BulkWriteDetector createBulkWriteDetector() {
    return new BulkWriteDetector(context.getSharedState().getBulkWriteRate(getShardId()));
  }

  @Override
  public void requestBulkFlush() {
    LeaderState leaderState = role.getLeadership();
    if (leaderState != null) {
      leaderState.requestBulkFlush();
    }
  }

  @Override
  public void requestDeferredFlush(long maxDelayNanos) {
    LeaderState leaderState = role.getLeadership();
    if (leaderState != null) {
      leaderState.requestDeferredFlush(maxDelayNanos, false);
    }
  }

  @Override
  public void requestFlush() {
    LeaderState leaderState = role.getLeadership();
    if (leaderState != null) {
      leaderState.requestFlush();
    }
  }

  @Override
  public long append(
      ByteBuffer state,
      ByteBuffer records,
      int recordCount,
      long maxTimestamp,
      AppendTime appendTime) {
    LeaderState leaderState = role.getLeadership();
    checkInvariant(
        leaderState != null,
        "append of recordCount=%d in epoch=%d without leadership, shardId=%s",
        recordCount,
        role.getEpoch(),
        shardId);
    long index =
        requireNonNull(leaderState)
            .appendData(state, records, recordCount, maxTimestamp, appendTime);
    for (int i = 0; recordCount > 0 && i < services.appendListeners().size(); i++) {
      services.appendListeners().get(i).onAppended(this, records, recordCount);
    }
    return index;
  }

  @Override
  public void confirmLeadership(ResultCallback callback) {
    LeaderState leaderState = getReadyLeadership();
    if (leaderState == null) {
      context.getLoop().execute(() -> callback.onResult(false));
    } else {
      leaderState.confirmLeadership(callback);
    }
  }

  @Override
  public void advanceLogStart(long offset, ResultCallback callback) {
    LeaderState leaderState = getReadyLeadership();
    if (leaderState == null) {
      context.getLoop().execute(() -> callback.onResult(false));
    } else {
      leaderState.advanceLogStart(offset, callback);
    }
  }

  @Override
  public boolean canServeReads() {
    return !closed && role.isIntactMember();
  }

  @Override
  public boolean canServeStaleReads() {
    return !closed && role.isLaggingReplica() && isStateCurrent();
  }

  @Override
  public boolean isLeaderReachable() {
    int leaderId = role.getLeaderId();
    return leaderId == context.getNodeId()
        || (leaderId != ShardInfo.NO_NODE && services.isNodeConnected().test(leaderId));
  }

  @Override
  public boolean hasConnectedPeer() {
    return role.hasConnectedPeer();
  }

  @Override
  public List<SegmentSummary> getSegments() {
    return log.getStoredLog().getSegments();
  }

  @Override
  public List<SegmentSummary> listSegmentsOfBothTiers() {
    LeaderState leaderState = role.getLeadership();
    return leaderState == null ? getSegments() : leaderState.getUploads().listSegmentsOfBothTiers();
  }

  @Override
  public void readState(long index, Consumer<@Nullable ByteBuffer> callback) {
    reader.readState(index, callback);
  }

  @Override
  public boolean isEntryDeleted(long index) {
    return log.isEntryDeleted(index);
  }

  @Override
  public long readCachedRecords(long offset, int maxBytes, EntryVisitor visitor) {
    return reader.readCachedRecords(offset, maxBytes, visitor);
  }

  @Override
  public void readRecords(long offset, int maxBytes, IoClass ioClass, ReadListener listener) {
    reader.readRecords(offset, maxBytes, ioClass, listener);
  }

  @Override
  public PrefetchStatus prefetchRecords(long offset, int maxBytes, Runnable onChange) {
    return reader.prefetchRecords(offset, maxBytes, onChange);
  }

  @Override
  public void findRemoteSpans(
      RecordQuery query, long fromOffset, Consumer<@Nullable CandidateSpans> callback) {
    log.getRemoteTier().findSpans(query, fromOffset, callback);
  }

  @Override
  public void findOffsetByTimestamp(long timestampMillis, LongConsumer callback) {
    reader.findOffsetByTimestamp(timestampMillis, callback);
  }

  @Override
  public @Nullable EpochEnd getEndOffsetForEpoch(int epoch) {
    return epoch > role.getEpoch() ? null : EpochHistories.findEpochEnd(log.getStoredLog(), epoch);
  }

  @Override
  public long skipRestoreGap(long offset) {
    return gaps.isEmpty()
        ? offset
        : OffsetGap.skipGaps(
            gaps,
            offset,
            getCommitOffset(),
            epoch -> EpochHistories.findEpochEnd(log.getStoredLog(), epoch).endOffset());
  }

  @Override
  public SkippedOffsets getSkippedOffsets() {
    return EpochHistories.findSkippedOffsets(log.getStoredLog(), context.getMetadata());
  }

  private @Nullable LeaderState getReadyLeadership() {
    LeaderState leaderState = role.getLeadership();
    return leaderState != null && leaderState.isReady() ? leaderState : null;
  }

  private void queueProgress() {
    if (!progressQueued) {
      progressQueued = true;
      services.commitDispatcher().enqueueReplica(this);
    }
  }
}

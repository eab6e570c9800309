package io.onelog.replication.leader;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.StreamKind;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.log.CommittedLogReader;
import io.onelog.replication.log.PlaceholderBuilder;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.replication.log.ShardSnapshot;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.replication.remote.RemoteRange;
import io.onelog.replication.remote.RemoteStore;
import io.onelog.replication.remote.ReplicaImage;
import io.onelog.replication.remote.UploadableLog;
import io.onelog.storage.EntryType;
import io.onelog.storage.IoClass;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.ShardLog;
import io.onelog.storage.Snapshot;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The uploads of one epoch, and retention's view of the log across both tiers. */
public final class LeaderUploads implements UploadableLog {
  private final ReplicationContext context;
  private final LeaderState leaderState;
  private final ReplicaLog log;
  private final ShardLog storedLog;
  private final CommittedLogReader reader;
  private RemoteIndex expandedIndex = RemoteIndex.EMPTY;
  private List<RemoteRange> expandedRanges = List.of();
  private long retainedIndex = Long.MAX_VALUE;
  private boolean areCommitsPaused;
  private long lastBackupEndOffset = -1;

  /** The end offset of the last range without records that this leader has uploaded. */
  private long emptyRangeEndOffset;

  LeaderUploads(ReplicationContext context, LeaderState leaderState) {
    this.context = context;
    this.leaderState = leaderState;
    this.log = leaderState.getLog();
    this.storedLog = log.getStoredLog();
    this.reader = new CommittedLogReader(context.getLoop(), log);
  }

  @Override
  public ShardId getShardId() {
    return log.getShardId();
  }

  @Override
  public int getEpoch() {
    return leaderState.getEpoch();
  }

  @Override
  public boolean isLeader() {
    return leaderState.isReady();
  }

  @Override
  public boolean isTiered() {
    return log.getRemoteTier().isTiered();
  }

  @Override
  public boolean canCommit() {
    return leaderState.isAvailableForRemovals();
  }

  @Override
  public RemoteIndex getRemoteIndex() {
    return log.getRemoteTier().getIndex();
  }

  @Override
  public long getLogStartOffset() {
    return log.getLogStartOffset();
  }

  @Override
  public long getTrimOffset() {
    long keptOffset = log.findFirstKeptOffset(log.getLogStartOffset());
    return getRemoteIndex().getEndOffset() > keptOffset ? keptOffset : log.getLogStartOffset();
  }

  @Override
  public long getCommitIndex() {
    return log.getCommitIndex();
  }

  @Override
  public long getCommitOffset() {
    return log.getCommitOffset();
  }

  @Override
  public long flushEntries() {
    leaderState.flushStateMachine();
    return storedLog.getLastIndex();
  }

  @Override
  public long getOpenTransactionStartMillis() {
    return log.getStateMachine().getOpenTransactionStartMillis();
  }

  @Override
  public long getFirstLocalIndex() {
    return storedLog.getFirstIndex();
  }

  @Override
  public boolean isContentBackedUp() {
    return StreamKind.fromStreamId(getShardId().streamId()).isInternal()
        || isTiered()
        || log.getStateMachine().getRetentionPolicy().keepsCompactedRecords();
  }

  /**
   * A backup without records still has the retained messages. A deletion frees full disks at once,
   * whatever the state of the store.
   */
  @Override
  public boolean needsLastBackup() {
    RemoteStore store = context.getRemoteStore();
    return context.getMetadata().awaitsLastBackup(getShardId())
        && store != null
        && !store.isReadOnly()
        && lastBackupEndOffset < storedLog.getEndOffset()
        && leaderState.haveAllReplicasDiskSpace();
  }

  @Override
  public void recordLastBackup(long endOffset) {
    lastBackupEndOffset = endOffset;
  }

  @Override
  public void setRetainedIndex(long index) {
    retainedIndex = index;
  }

  long getRetainedIndex() {
    return retainedIndex;
  }

  @Override
  public void setCommitsPaused(boolean isPaused) {
    boolean isResumed = areCommitsPaused && !isPaused;
    areCommitsPaused = isPaused;
    if (isResumed && isLeader()) {
      leaderState.advanceCommit();
    }
  }

  boolean areCommitsPaused() {
    return areCommitsPaused;
  }

  @Override
  public long estimatePendingBytes() {
    long uploadOffset = getUploadOffset();
    if (uploadOffset >= log.getCommitOffset()) {
      return uploadOffset > getLogStartOffset() && needsUploadWithoutRecords() ? 1 : 0;
    }
    double pendingBytes = 1;
    for (SegmentSummary segment : storedLog.getSegments()) {
      if (segment.endOffset() > uploadOffset) {
        long recordCount = Math.max(1, segment.endOffset() - segment.baseOffset());
        pendingBytes +=
            segment.sizeBytes()
                * Math.min(1, (double) (segment.endOffset() - uploadOffset) / recordCount);
      }
    }
    return (long) pendingBytes;
  }

  /** A full follower has its own segments, of which this node's eviction knows nothing. */
  private boolean needsUploadWithoutRecords() {
    return log.getRemoteTier().needsUploadWithoutRecords()
        || (emptyRangeEndOffset < getRemoteIndex().getEndOffset()
            && !leaderState.haveAllReplicasDiskSpace()
            && context.getVersionGate().isActive(ClusterVersion.V4));
  }

  @Override
  public boolean isBlockedByFullDisks() {
    return !leaderState.isAvailableForWrites() && !leaderState.haveAllReplicasDiskSpace();
  }

  @Override
  public boolean hasEntry(long index, int epoch) {
    return log.hasEntry(index, epoch);
  }

  @Override
  public void readPendingEntries(Consumer<@Nullable ByteBuffer> callback) {
    long startOffset = log.getLogStartOffset();
    long keptOffset = log.findFirstKeptOffset(startOffset);
    if (getRemoteIndex().getEndOffset() > keptOffset) {
      readEntries(
          Math.max(getRemoteIndex().getLastIndex() + 1, storedLog.getFirstIndex()), callback);
    } else if (keptOffset < startOffset && keptOffset < storedLog.getStartOffset()) {
      readEntries(storedLog.getFirstIndex(), callback);
    } else {
      reader.readLocalEntries(
          read ->
              storedLog.readByOffset(
                  keptOffset, context.getLimits().chunkBytes(), IoClass.HISTORICAL, read),
          callback);
    }
  }

  @Override
  public void readEntries(long index, Consumer<@Nullable ByteBuffer> callback) {
    reader.readLocalEntries(
        read ->
            storedLog.readByIndex(
                index, context.getLimits().chunkBytes(), IoClass.HISTORICAL, read),
        callback);
  }

  @Override
  public void commitRemoteIndex(RemoteIndex index, Consumer<Boolean> callback) {
    if (!isLeader()) {
      context.getLoop().execute(() -> callback.accept(false));
      return;
    }
    context.getVersionGate().requireActive(ClusterVersion.V3, "an object store");
    checkInvariant(
        index.getLastIndex() <= log.getCommitIndex()
            && index.findFirstOffset(storedLog.getStartOffset()) <= log.getLogStartOffset()
            && Math.max(index.getEndOffset(), index.startOffset())
                >= getRemoteIndex().getEndOffset(),
        "%s does not continue %s, logStartOffset=%d, commitIndex=%d, shardId=%s",
        index,
        getRemoteIndex(),
        log.getLogStartOffset(),
        log.getCommitIndex(),
        getShardId());
    if (getRemoteIndex().isContinuedWithoutRecordsBy(index)) {
      emptyRangeEndOffset = index.getEndOffset();
    }
    leaderState.commitControlEntry(EntryType.REMOTE_INDEX, index.encode(), callback::accept);
  }

  @Override
  public void setExpandedRanges(RemoteIndex index, List<RemoteRange> ranges) {
    expandedIndex = index;
    expandedRanges = ranges;
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    if (isLeader()) {
      leaderState.confirmLeadership(callback::accept);
    } else {
      context.getLoop().execute(() -> callback.accept(false));
    }
  }

  @Override
  public long getSnapshotIndex() {
    return storedLog.getSnapshotIndex();
  }

  @Override
  public int getSnapshotBytes() {
    return log.getSnapshotWriter().getLastSnapshotBytes();
  }

  @Override
  public void requestSnapshot() {
    log.getSnapshotWriter().requestSnapshot();
  }

  @Override
  public void readImage(Consumer<@Nullable ReplicaImage> callback) {
    storedLog.readSnapshot(
        stored ->
            callback.accept(
                stored == null || !isLeader() || isDeleted() ? null : createImage(stored)));
  }

  /** The shard of a deleted stream discards its records and state after its last backup. */
  private boolean isDeleted() {
    return context.getMetadata().isStreamDeleted(getShardId().streamId())
        && !context.getMetadata().awaitsLastBackup(getShardId());
  }

  /**
   * Compaction's copies are entries that no range holds. Other logs need entries only if tiered. A
   * log has no hole, so placeholders join the ranges of one that is no longer tiered to its end.
   */
  private ReplicaImage createImage(Snapshot stored) {
    ShardSnapshot snapshot = ShardSnapshot.decode(stored);
    long firstIndex = stored.index() + 1;
    boolean isCompacted = log.getStateMachine().getRetentionPolicy().keepsCompactedRecords();
    long uploadedOffset = snapshot.getRemoteIndex().getEndOffset();
    ByteBuffer placeholders = ByteBuffer.allocate(0);
    if (isTiered()) {
      firstIndex =
          Math.clamp(
              storedLog.getFirstIndex(), snapshot.getRemoteIndex().getLastIndex() + 1, firstIndex);
    } else if (isCompacted) {
      firstIndex = Math.min(firstIndex, storedLog.getFirstIndex());
    } else if (uploadedOffset > snapshot.getLogStartOffset()) {
      firstIndex -= Math.ceilDiv(snapshot.getEndOffset() - uploadedOffset, Integer.MAX_VALUE);
      placeholders =
          PlaceholderBuilder.encodeEntries(
              storedLog,
              log.getStateMachine(),
              firstIndex,
              stored.index(),
              uploadedOffset,
              snapshot.getEndOffset());
    }
    return new ReplicaImage(
        stored,
        snapshot.getEndOffset(),
        snapshot.getLogStartOffset(),
        snapshot.getRemoteIndex(),
        isCompacted,
        firstIndex,
        placeholders,
        storedLog.getEpochHistory().stream()
            .filter(start -> start.firstIndex() <= stored.index())
            .toList());
  }

  /**
   * Returns the ranges that only the store holds, followed by the local segments. A range that
   * overlaps those is cut, and counts no byte that they might count.
   */
  public List<SegmentSummary> listSegmentsOfBothTiers() {
    List<SegmentSummary> localSegments = storedLog.getSegments();
    long localStartOffset = storedLog.getStartOffset();
    if (log.getLogStartOffset() >= localStartOffset) {
      return localSegments;
    }
    RemoteIndex index = getRemoteIndex();
    return Stream.concat(
            (index.equals(expandedIndex) ? expandedRanges : index.ranges())
                .stream()
                    .map(RemoteRange::entries)
                    .filter(range -> range.baseOffset() < localStartOffset)
                    .map(range -> cutAtLocalStart(range, localSegments)),
            localSegments.stream())
        .toList();
  }

  private SegmentSummary cutAtLocalStart(SegmentSummary range, List<SegmentSummary> localSegments) {
    if (range.endOffset() <= storedLog.getStartOffset()) {
      return range;
    }
    long overlapBytes =
        localSegments.stream()
            .takeWhile(segment -> segment.firstIndex() <= range.lastIndex())
            .mapToLong(SegmentSummary::sizeBytes)
            .sum();
    return new SegmentSummary(
        range.firstIndex(),
        storedLog.getFirstIndex() - 1,
        range.baseOffset(),
        storedLog.getStartOffset(),
        range.maxTimestamp(),
        range.maxElapsedMillis(),
        Math.max(0, range.sizeBytes() - overlapBytes));
  }
}

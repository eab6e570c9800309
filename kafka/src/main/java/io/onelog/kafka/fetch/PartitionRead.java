package io.onelog.kafka.fetch;

import static io.onelog.core.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.net.Connection;
import io.onelog.core.net.OutputBufferPool;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.fetch.LogEndConfirmations.Outcome;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.StreamedRecords;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.EntryVisitor;
import io.onelog.replication.ReadIsolation;
import io.onelog.replication.ReadListener;
import io.onelog.replication.RecordSource;
import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import io.onelog.replication.remote.PrefetchStatus;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a Fetch: what the log holds for it, and the source of its response records. It
 * belongs to its shard loop while a {@link LoopFetch} reads, and otherwise to the I/O loop.
 */
final class PartitionRead implements StreamedRecords {
  /** The result of the latest {@link #inspectLog}. */
  enum Status {
    /** Nothing to send yet. It may carry an error, which an election or a retry may change. */
    WAITING,
    /** An error to send now. */
    FAILED,
    /** The consumer is sent to a follower in its rack. */
    REDIRECTED,

    /** The offset exceeds the log end, which is an error only if this node still leads. */
    BEYOND_END,
    /** The records are on disk, or loaded from the object store but still compressed. */
    COLD,
    /** Records exist, and as many as fit the limits are selected. */
    AVAILABLE
  }

  private static final int NO_DISK_READ = -1;

  private final FetchPartition query;
  private final ShardId shardId;
  private final ReplicaPreference preference;
  private final LargeBatchAdmission largeBatches;

  /** Null unless the consumer reads only committed transactions. */
  private final @Nullable AbortedTransactions aborted;

  private final long acceptedNanos;
  private final long receivedNanos;
  private final List<ByteBuffer> copiedRecords = new ArrayList<>(1);

  /** The fetch offset, or the end of {@link #skippedBatch}. */
  private long startOffset;

  /** It is sent only if no record follows, and does not end a long poll. */
  private @Nullable EmptyBatch skippedBatch;

  private @Nullable ColdRecords coldRecords;
  private Status status = Status.WAITING;
  private Errors error = Errors.NONE;
  private ShardAccess.@Nullable LeaderHint leaderHint;
  private ShardAccess.@Nullable Granted access;
  private @Nullable VisibleRecords visibleRecords;
  private @Nullable Errors asyncError;
  private int maxReadBytes;
  private int sizeBytes;
  private long nextOffset;
  private int diskBytes = NO_DISK_READ;
  private int preferredReplicaId = ShardInfo.NO_NODE;
  private long commitOffset;
  private LeaderQueries.LogRange reportedRange = LeaderQueries.LogRange.EMPTY;
  private boolean isConfirmedSinceAccepted;
  private boolean isConfirmedSinceReceived;

  /** Unless it is confirmed, another replica may have committed more than this one. */
  private Outcome confirmation = Outcome.FAILED;

  /**
   * Creates the read of {@code query}.
   *
   * @param acceptedNanos when the connection was accepted
   * @param receivedNanos when the request arrived
   */
  PartitionRead(
      FetchPartition query,
      ShardId shardId,
      ReplicaPreference preference,
      LargeBatchAdmission largeBatches,
      boolean isReadCommitted,
      long acceptedNanos,
      long receivedNanos) {

    this.query = query;
    this.startOffset = query.fetchOffset();
    this.shardId = shardId;
    this.preference = preference;
    this.largeBatches = largeBatches;
    this.aborted = isReadCommitted ? new AbortedTransactions() : null;
    this.acceptedNanos = acceptedNanos;
    this.receivedNanos = receivedNanos;
  }

  static boolean anyMatches(List<PartitionRead> reads, Predicate<PartitionRead> condition) {
    for (PartitionRead read : reads) {
      if (condition.test(read)) {
        return true;
      }
    }
    return false;
  }

  ShardId getShardId() {
    return shardId;
  }

  long getReceivedNanos() {
    return receivedNanos;
  }

  Status getStatus() {
    return status;
  }

  boolean isColdAtFollower() {
    return status == Status.COLD && requireNonNull(access).isFollower();
  }

  int getMaxBytes() {
    return Math.max(0, query.partitionMaxBytes());
  }

  boolean isFromDisk() {
    return coldRecords != null;
  }

  /**
   * Lets the next inspection that finds {@link Status#COLD} read {@code maxBytes}, or one batch.
   */
  void permitDiskRead(int maxBytes) {
    diskBytes = maxBytes;
  }

  boolean needsDiskRead() {
    return status == Status.COLD && diskBytes != NO_DISK_READ;
  }

  void discardRecords() {
    copiedRecords.clear();
    if (aborted != null) {
      aborted.clear();
    }
    if (coldRecords != null) {
      coldRecords.discard();
    }
    sizeBytes = 0;
  }

  /** Returns the access if the response should wait for its first confirmation. */
  ShardAccess.@Nullable Granted findUnconfirmedLeader() {
    return access != null && confirmation == Outcome.NONE ? access : null;
  }

  /** Returns the confirmed access if no confirmation has ended since {@code sinceNanos}. */
  ShardAccess.@Nullable Granted findLeaderToReconfirm(
      LogEndConfirmations confirmations, long sinceNanos) {
    return access != null
            && confirmation == Outcome.CONFIRMED
            && confirmations.getOutcome(access.replica(), sinceNanos) == Outcome.NONE
        ? access
        : null;
  }

  long getRecordCount() {
    return sizeBytes == 0 ? 0 : nextOffset - startOffset;
  }

  /** Returns the committed records from the fetch offset on, as of {@link #captureResult}. */
  long getLagRecords() {
    return Math.max(0, commitOffset - startOffset);
  }

  /** Returns whether committed records remain after the selected ones. */
  boolean hasBacklog() {
    return (status == Status.COLD || status == Status.AVAILABLE)
        && startOffset + getRecordCount() < commitOffset;
  }

  ShardAccess.@Nullable LeaderHint getLeaderHint() {
    return leaderHint;
  }

  /**
   * Updates the status and selects cached records. The selection is valid in this loop task only.
   *
   * @param isResponseEmpty whether one batch may exceed the limits, so that a consumer always makes
   *     progress
   */
  void inspectLog(ShardReader reader, int remainingBytes, boolean isResponseEmpty) {
    if (isFromDisk()) {
      status = Status.AVAILABLE;
      return;
    }
    discardRecords();
    error = Errors.NONE;
    leaderHint = null;
    access = null;
    preferredReplicaId = ShardInfo.NO_NODE;
    switch (preference.resolveShard(reader.shards(), shardId, query.currentLeaderEpoch())) {
      case ShardAccess.Denied denied -> {
        error = denied.error();
        leaderHint = denied.leaderHint();
        status = denied.isElectionPending() ? Status.WAITING : Status.FAILED;
      }
      case ShardAccess.Granted granted -> {
        access = granted;
        visibleRecords =
            aborted == null
                ? granted.getRecords()
                : VisibleRecords.ofIsolated(
                    granted.replica(), new ReadIsolation.Stable(aborted::addTransaction));
        if (reader.parentWaits().mustWait(shardId, startOffset, aborted != null)) {
          confirmation = checkConfirmation(reader.confirmations(), granted);
          status = Status.WAITING;
          return;
        }
        skipToBaseOffset(reader, granted.replica());
        if (tryRedirect(reader.shards(), granted)) {
          return;
        }
        long inspectedOffset;
        do {
          inspectedOffset = startOffset;
          confirmation = checkConfirmation(reader.confirmations(), granted);
          LeaderQueries.LogRange leaderRange = findLeaderRange(reader);
          if (isOutsideLeaderRange(leaderRange)) {
            fail(preference.getOutOfRangeError());
          } else if ((granted.isFollower() && startOffset < getRecords().getStartOffset())
              || (leaderRange != null && startOffset < leaderRange.startOffset())) {
            fail(Errors.OFFSET_NOT_AVAILABLE);
          } else {
            inspectReplica(granted, reader, remainingBytes, isResponseEmpty);
          }
        } while (startOffset > inspectedOffset);
        if (status == Status.COLD) {
          awaitObjectStore(reader.waiters());
        }
      }
    }
  }

  /** A follower would send the consumer back for an offset outside the leader's range. */
  private boolean tryRedirect(ShardResolver shards, ShardAccess.Granted granted) {
    if (preference.rack().isEmpty()
        || granted.role() != ShardAccess.ReadRole.LEADER
        || !LeaderQueries.describeRange(granted, false).contains(startOffset)) {
      return false;
    }
    preferredReplicaId = shards.findPreferredReplicaId(shardId, preference.rack());
    if (preferredReplicaId == ShardInfo.NO_NODE) {
      return false;
    }
    status = Status.REDIRECTED;
    access = null;
    return true;
  }

  /** Only the leader's range may make an offset out of range, which resets the consumer. */
  private boolean isOutsideLeaderRange(LeaderQueries.@Nullable LogRange leaderRange) {
    return leaderRange != null
        && (startOffset < leaderRange.deletedEndOffset()
            || startOffset > Math.max(leaderRange.endOffset(), getReplica().getCommitOffset()));
  }

  /** Returns the range that a follower's leader has confirmed since the request arrived. */
  private LeaderQueries.@Nullable LogRange findLeaderRange(ShardReader reader) {
    return confirmation == Outcome.CONFIRMED && requireNonNull(access).isFollower()
        ? reader.confirmations().getLeaderRange(getReplica())
        : null;
  }

  /**
   * A position below the base is in a deleted stream of this name. {@code OFFSET_OUT_OF_RANGE}
   * would reset the consumer to the end, so it gets the first records, or an empty batch up to the
   * base.
   */
  private void skipToBaseOffset(ShardReader reader, Replica replica) {
    long baseOffset = reader.shards().getCluster().getMetadata().getBaseOffset(shardId);
    if (startOffset < getRecords().getStartOffset()) {
      // A position in the gap of a restore has missed no record, even if retention has passed it.
      baseOffset = replica.skipRestoreGap(Math.max(startOffset, baseOffset));
    }
    if (startOffset >= 0 && startOffset < baseOffset) {
      startOffset = baseOffset;
      skippedBatch =
          new EmptyBatch(RecordBatch.encodeEmptyBatch(baseOffset - 1, 1, replica.getLeaderEpoch()));
    }
  }

  /**
   * Records that are still in the object store count as absent, so that they hold neither a permit
   * for cold reads nor the response of the other partitions.
   */
  private void awaitObjectStore(FetchWaiters waiters) {
    PrefetchStatus prefetch =
        getRecords().prefetchRecords(startOffset, getMaxBytes(), waiters.createWaker(shardId));
    status = prefetch == PrefetchStatus.READY ? Status.COLD : Status.WAITING;
    error = prefetch == PrefetchStatus.FAILED ? Errors.KAFKA_STORAGE_ERROR : Errors.NONE;
  }

  /** Settles {@link Status#BEYOND_END}. A deposed leader's log may merely be short. */
  void confirmLogEnd(Runnable onDone) {
    Replica replica = getReplica();
    replica.confirmLeadership(
        confirmed -> {
          if (!confirmed) {
            asyncError = Errors.NOT_LEADER_OR_FOLLOWER;
          } else if (startOffset > replica.getEndOffset()) {
            asyncError = Errors.OFFSET_OUT_OF_RANGE;
          }
          onDone.run();
        });
  }

  /** Settles {@link Status#COLD} by copying the permitted bytes from disk. */
  void readFromDisk(ShardReader reader, OutputBufferPool pool, Runnable onDone) {
    maxReadBytes = diskBytes;
    diskBytes = NO_DISK_READ;
    ReadListener listener =
        new ReadListener() {
          @Override
          public boolean visitEntry(Entry entry) {
            if (trySkipEmptyBatch(entry)) {
              diskBytes = sizeBytes == 0 ? maxReadBytes : NO_DISK_READ;
              return false;
            }
            if (sizeBytes == 0 && !admitsBytes(reader, selectBatches(entry).remaining())) {
              return false;
            }
            coldRecords = coldRecords == null ? new ColdRecords(pool) : coldRecords;
            coldRecords.appendBatches(selectBatches(entry));
            return measureEntry(entry);
          }

          @Override
          public void onReadCompleted(long endOffset) {
            onDone.run();
          }

          @Override
          public void onReadFailed() {
            asyncError = Errors.KAFKA_STORAGE_ERROR;
            onDone.run();
          }
        };
    getRecords().readRecords(startOffset, maxReadBytes, IoClass.HISTORICAL, listener);
  }

  void fail(Errors newError) {
    status = Status.FAILED;
    error = newError;
  }

  /**
   * Copies what {@link #inspectLog} has selected in this task, so that the I/O loop needs no
   * replica.
   */
  void captureResult(ShardReader reader) {
    diskBytes = NO_DISK_READ;
    if (error == Errors.NOT_LEADER_OR_FOLLOWER) {
      preferredReplicaId = preference.findRedirectTargetId(reader.shards(), shardId, query, access);
    }
    if (access == null) {
      return;
    }
    Replica replica = access.replica();
    commitOffset = getRecords().getEndOffset();
    reportedRange = LeaderQueries.describeReplica(replica, getRecords(), findLeaderRange(reader));
    long confirmedNanos =
        confirmation == Outcome.CONFIRMED
            ? reader.confirmations().getConfirmedNanos(replica)
            : Long.MIN_VALUE;
    isConfirmedSinceAccepted = confirmedNanos >= acceptedNanos;
    isConfirmedSinceReceived = confirmedNanos >= receivedNanos;
    if (sizeBytes > 0 && copiedRecords.isEmpty() && !isFromDisk()) {
      ByteBuffer records = copyCachedRecords();
      copiedRecords.add(records);
      reader
          .sharedReads()
          .addRecords(
              replica, startOffset, nextOffset, records, aborted != null && aborted.isEmpty());
    }
  }

  /** A response without records has high watermarks only after a confirmation since its request. */
  PartitionData describeResult(ErrorCounter errors, int version, boolean isResponseEmpty) {
    PartitionData result =
        new PartitionData()
            .setPartitionIndex(query.partition())
            .setErrorCode(errors.recordError(error))
            .setHighWatermark(-1)
            .setRecords(this);
    if (preferredReplicaId != ShardInfo.NO_NODE) {
      result.setErrorCode(Errors.NONE.code()).setPreferredReadReplica(preferredReplicaId);
    } else if (error == Errors.NONE) {
      boolean isConfirmed = isResponseEmpty ? isConfirmedSinceReceived : isConfirmedSinceAccepted;
      result
          .setHighWatermark(isConfirmed ? reportedRange.endOffset() : -1)
          .setLastStableOffset(isConfirmed ? reportedRange.stableOffset() : -1)
          .setLogStartOffset(reportedRange.startOffset());
      if (aborted != null) {
        result.setAbortedTransactions(aborted.listTransactions());
      }
      if (sizeBytes == 0 && skippedBatch != null && version >= EmptyBatch.FIRST_FETCH_VERSION) {
        result.setRecords(skippedBatch);
      }
    }
    return result;
  }

  @Override
  public int sizeInBytes() {
    return sizeBytes;
  }

  @Override
  public void writeTo(Consumer<ByteBuffer> output) {
    for (ByteBuffer records : copiedRecords) {
      // Other I/O loops may be writing the same buffer.
      output.accept(records.duplicate());
    }
    if (coldRecords != null) {
      coldRecords.writeTo(output);
    }
  }

  @Override
  public void transferTo(Connection connection) {
    if (coldRecords != null) {
      coldRecords.transferTo(connection);
    } else {
      writeTo(connection::write);
    }
  }

  private ByteBuffer copyCachedRecords() {
    ByteBuffer copy = ByteBuffer.allocate(sizeBytes);
    EntryVisitor writer =
        entry -> {
          copy.put(selectBatches(entry));
          return entry.getEndOffset() < nextOffset;
        };
    long endOffset = getRecords().readCachedRecords(startOffset, maxReadBytes, writer);
    checkInvariant(
        endOffset >= nextOffset, "copied up to offset=%d but measured %d", endOffset, nextOffset);
    return copy.flip();
  }

  private Outcome checkConfirmation(
      LogEndConfirmations confirmations, ShardAccess.Granted granted) {
    if (granted.isFallbackLeader()) {
      return Outcome.FAILED;
    }
    // A follower cannot tell how far it lags, so each of its high watermarks comes from the leader.
    long sinceNanos =
        !granted.isFollower() && startOffset < getRecords().getEndOffset()
            ? acceptedNanos
            : receivedNanos;
    Outcome outcome = confirmations.getOutcome(granted.replica(), sinceNanos);
    if (outcome == Outcome.FAILED) {
      confirmations.retryConfirmation(granted);
    }
    return outcome;
  }

  private void inspectReplica(
      ShardAccess.Granted granted,
      ShardReader reader,
      int remainingBytes,
      boolean isResponseEmpty) {
    Replica replica = granted.replica();
    long offset = startOffset;
    VisibleRecords records = getRecords();
    if (offset < records.getStartOffset()) {
      fail(Errors.OFFSET_OUT_OF_RANGE);
    } else if (asyncError != null) {
      fail(asyncError);
    } else if (offset < replica.getPendingLogStartOffset()) {
      status = Status.WAITING;
    } else if (offset >= records.getEndOffset() && confirmation == Outcome.FAILED) {
      error = Errors.NOT_LEADER_OR_FOLLOWER;
      status = Status.WAITING;
    } else if (offset >= records.getEndOffset()) {
      status =
          !granted.isFollower() && offset > replica.getEndOffset()
              ? Status.BEYOND_END
              : Status.WAITING;
    } else if (remainingBytes <= 0 && !isResponseEmpty && diskBytes == NO_DISK_READ) {
      status = Status.AVAILABLE;
    } else if (largeBatches.isRefused(shardId, offset, reader.loop().getCycleNanos())) {
      status = Status.WAITING;
    } else {
      maxReadBytes = Math.clamp(remainingBytes, 0, getMaxBytes());
      selectCachedRecords(reader.sharedReads().findRecords(replica, offset, aborted != null));
      if (sizeBytes > maxReadBytes && !isResponseEmpty) {
        discardRecords();
      } else if (!admitsBytes(reader, sizeBytes)) {
        discardRecords();
        status = Status.WAITING;
      }
    }
  }

  /** Only a first batch can exceed the limit. */
  private boolean admitsBytes(ShardReader reader, int selectedBytes) {
    return selectedBytes <= maxReadBytes
        || largeBatches.tryAdmit(
            shardId, startOffset, selectedBytes, reader.loop().getCycleNanos());
  }

  private void selectCachedRecords(@Nullable ByteBuffer sharedRecords) {
    status = Status.AVAILABLE;
    if (sharedRecords != null && sharedRecords.remaining() <= maxReadBytes) {
      copiedRecords.add(sharedRecords);
      sizeBytes = sharedRecords.remaining();
      nextOffset = getRecords().getEndOffset();
    } else if (getRecords().readCachedRecords(startOffset, maxReadBytes, this::measureEntry)
        == RecordSource.CACHE_MISS) {
      status = Status.COLD;
    }
  }

  /**
   * A response starts after an empty batch, or ends before it. That may also stand for a lost abort
   * marker, without which a consumer would discard the producer's next transaction in the response.
   */
  private boolean trySkipEmptyBatch(Entry entry) {
    if (sizeBytes == 0 && EmptyBatch.isStoredIn(entry)) {
      skippedBatch = EmptyBatch.copyOf(entry);
      startOffset = entry.getEndOffset();
    }
    return EmptyBatch.isStoredIn(entry);
  }

  /** Adds the selected batches of {@code entry}, and returns whether they reach its end. */
  private boolean measureEntry(Entry entry) {
    if (trySkipEmptyBatch(entry)) {
      return false;
    }
    if (isSelectedWhole(entry)) {
      sizeBytes += entry.getRecordsLength();
      nextOffset = entry.getEndOffset();
    } else {
      ByteBuffer batches = selectBatches(entry);
      sizeBytes += batches.remaining();
      nextOffset = BatchSlicer.findEndOffset(batches);
    }
    if (aborted != null) {
      aborted.addBatches(selectBatches(entry));
    }
    return nextOffset == entry.getEndOffset();
  }

  private ByteBuffer selectBatches(Entry entry) {
    return isSelectedWhole(entry)
        ? entry.sliceRecords()
        : BatchSlicer.sliceBatches(entry.sliceRecords(), startOffset, maxReadBytes);
  }

  /** Only the first entry of a read can start before the offset or exceed the limit. */
  private boolean isSelectedWhole(Entry entry) {
    return entry.getBaseOffset() >= startOffset && entry.getRecordsLength() <= maxReadBytes;
  }

  private VisibleRecords getRecords() {
    return requireNonNull(visibleRecords);
  }

  private Replica getReplica() {
    return requireNonNull(access).replica();
  }
}

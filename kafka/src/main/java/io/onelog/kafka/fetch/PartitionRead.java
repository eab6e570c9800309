package io.onelog.kafka.fetch;

import static io.onelog.core.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.net.Connection;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.fetch.LogEndConfirmations.Outcome;
import io.onelog.kafka.protocol.KafkaConnectionState;
import io.onelog.kafka.protocol.StreamedRecords;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.EntryVisitor;
import io.onelog.replication.ReadListener;
import io.onelog.replication.RecordSource;
import io.onelog.replication.Replica;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One partition of a Fetch: what the log holds for it, and the source of its response records. */
final class PartitionRead implements StreamedRecords {
  /** The result of the latest {@link #inspectLog}. */
  enum Status {
    /** Nothing to send yet. It may carry an error, which an election is about to change. */
    WAITING,
    /** An error to send now. */
    FAILED,
    /** The offset exceeds the log end, which is an error only if this node still leads. */
    BEYOND_END,
    /** The records are on disk only. */
    COLD,
    /** Records exist, and as many as fit the limits are selected. */
    AVAILABLE
  }

  private final FetchPartition query;
  private final @Nullable ShardId shardId;
  private final Errors unknownTopicError;
  private final KafkaConnectionState client;
  private final long receivedNanos;
  private final List<ByteBuffer> coldRecords = new ArrayList<>(0);
  private Status status = Status.WAITING;
  private Errors error = Errors.NONE;
  private ShardAccess.@Nullable LeaderHint leaderHint;
  private ShardAccess.@Nullable Granted access;
  private @Nullable Errors asyncError;
  private int maxReadBytes;
  private int sizeBytes;
  private long nextOffset;

  /** Unless it is confirmed, another replica may have committed more than this one. */
  private Outcome confirmation = Outcome.FAILED;

  /**
   * Creates the read of {@code query} in {@code stream}.
   *
   * @param unknownTopicError the error if {@code stream} is null
   * @param receivedNanos when the request arrived
   */
  PartitionRead(
      FetchPartition query,
      @Nullable StreamInfo stream,
      Errors unknownTopicError,
      KafkaConnectionState client,
      long receivedNanos) {
    this.query = query;
    this.shardId = stream == null ? null : new ShardId(stream.id(), query.partition());
    this.unknownTopicError = unknownTopicError;
    this.client = client;
    this.receivedNanos = receivedNanos;
  }

  @Nullable ShardId getShardId() {
    return shardId;
  }

  Status getStatus() {
    return status;
  }

  int getMaxBytes() {
    return Math.max(0, query.partitionMaxBytes());
  }

  boolean isFromDisk() {
    return !coldRecords.isEmpty();
  }

  /** Returns the local leader if the response should wait for its first confirmation. */
  @Nullable Replica findUnconfirmedLeader() {
    return access != null && confirmation == Outcome.NONE ? access.replica() : null;
  }

  /** Returns the confirmed local leader if no confirmation has ended since {@code sinceNanos}. */
  @Nullable Replica findLeaderToReconfirm(LogEndConfirmations confirmations, long sinceNanos) {
    return access != null
            && confirmation == Outcome.CONFIRMED
            && confirmations.getOutcome(access.replica(), sinceNanos) == Outcome.NONE
        ? access.replica()
        : null;
  }

  long getRecordCount() {
    return sizeBytes == 0 ? 0 : nextOffset - query.fetchOffset();
  }

  /** Returns whether committed records remain after the selected ones. */
  boolean hasBacklog() {
    return (status == Status.COLD || status == Status.AVAILABLE)
        && query.fetchOffset() + getRecordCount() < getReplica().getCommitOffset();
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
  void inspectLog(FetchContext context, int remainingBytes, boolean isResponseEmpty) {
    if (isFromDisk()) {
      status = Status.AVAILABLE;
      if (sizeBytes > Math.min(remainingBytes, getMaxBytes()) && !isResponseEmpty) {
        coldRecords.clear();
        sizeBytes = 0;
      }
      return;
    }
    sizeBytes = 0;
    error = Errors.NONE;
    leaderHint = null;
    access = null;
    if (shardId == null) {
      fail(unknownTopicError);
      return;
    }
    StreamInfo stream = context.cluster().getMetadata().getStream(shardId.streamId());
    switch (context.shards().resolveShard(stream, shardId.index(), query.currentLeaderEpoch())) {
      case ShardAccess.Denied denied -> {
        error = denied.error();
        leaderHint = denied.leaderHint();
        status = denied.isElectionPending() ? Status.WAITING : Status.FAILED;
      }
      case ShardAccess.Granted granted -> {
        access = granted;
        confirmation = checkConfirmation(context.confirmations(), granted);
        inspectReplica(granted.replica(), remainingBytes, isResponseEmpty);
      }
    }
  }

  /** Settles {@link Status#BEYOND_END}. A deposed leader's log may merely be short. */
  void confirmLogEnd(Runnable onDone) {
    Replica replica = getReplica();
    replica.confirmLeadership(
        confirmed -> {
          if (!confirmed) {
            asyncError = Errors.NOT_LEADER_OR_FOLLOWER;
          } else if (query.fetchOffset() > replica.getEndOffset()) {
            asyncError = Errors.OFFSET_OUT_OF_RANGE;
          }
          onDone.run();
        });
  }

  /** Settles {@link Status#COLD} by copying at most {@code maxBytes}, or one batch, from disk. */
  void readFromDisk(int maxBytes, Runnable onDone) {
    maxReadBytes = maxBytes;
    ReadListener listener =
        new ReadListener() {
          @Override
          public boolean visitEntry(Entry entry) {
            ByteBuffer batches = selectBatches(entry);
            coldRecords.add(ByteBuffer.allocate(batches.remaining()).put(batches).flip());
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
    getRecords().readRecords(query.fetchOffset(), maxBytes, IoClass.HISTORICAL, listener);
  }

  void fail(Errors newError) {
    status = Status.FAILED;
    error = newError;
  }

  /**
   * The result has a high watermark only after a confirmation that began since {@code sinceNanos}.
   */
  PartitionData describeResult(FetchContext context, long sinceNanos) {
    PartitionData result =
        new PartitionData()
            .setPartitionIndex(query.partition())
            .setErrorCode(context.errors().recordError(error))
            .setHighWatermark(-1)
            .setRecords(this);
    if (access != null) {
      context
          .confirmations()
          .getCursor(getReplica(), client)
          .advanceOffset(
              query.fetchOffset(),
              getRecordCount(),
              receivedNanos,
              context.loop().getMonotonicNanos());
    }
    if (error == Errors.NONE) {
      boolean isConfirmed =
          confirmation == Outcome.CONFIRMED
              && context.confirmations().getOutcome(getReplica(), sinceNanos) == Outcome.CONFIRMED;
      long endOffset = isConfirmed ? getReplica().getCommitOffset() : -1;
      result
          .setHighWatermark(endOffset)
          .setLastStableOffset(endOffset)
          .setLogStartOffset(getRecords().getLogStartOffset());
    }
    return result;
  }

  @Override
  public int sizeInBytes() {
    return sizeBytes;
  }

  @Override
  public void writeTo(Connection connection) {
    if (isFromDisk()) {
      coldRecords.forEach(connection::write);
      return;
    }
    EntryVisitor writer =
        entry -> {
          connection.write(selectBatches(entry));
          return entry.getEndOffset() < nextOffset;
        };
    long endOffset = getRecords().readCachedRecords(query.fetchOffset(), maxReadBytes, writer);
    checkInvariant(
        endOffset >= nextOffset, "wrote up to offset=%d but measured %d", endOffset, nextOffset);
  }

  private Outcome checkConfirmation(
      LogEndConfirmations confirmations, ShardAccess.Granted granted) {
    if (granted.isFallbackLeader()) {
      return Outcome.FAILED;
    }
    long sinceNanos =
        query.fetchOffset() < granted.replica().getCommitOffset()
            ? client.getAcceptedAtNanos()
            : confirmations
                .getCursor(granted.replica(), client)
                .getStartNanos(query.fetchOffset(), receivedNanos);
    Outcome outcome = confirmations.getOutcome(granted.replica(), sinceNanos);
    if (outcome == Outcome.FAILED) {
      confirmations.retryConfirmation(granted.replica());
    }
    return outcome;
  }

  private void inspectReplica(Replica replica, int remainingBytes, boolean isResponseEmpty) {
    long offset = query.fetchOffset();
    if (offset < getRecords().getLogStartOffset()) {
      fail(Errors.OFFSET_OUT_OF_RANGE);
    } else if (asyncError != null) {
      fail(asyncError);
    } else if (offset < replica.getPendingLogStartOffset()) {
      status = Status.WAITING;
    } else if (offset >= replica.getCommitOffset() && confirmation == Outcome.FAILED) {
      error = Errors.NOT_LEADER_OR_FOLLOWER;
      status = Status.WAITING;
    } else if (offset >= replica.getCommitOffset()) {
      status = offset > replica.getEndOffset() ? Status.BEYOND_END : Status.WAITING;
    } else if (remainingBytes <= 0 && !isResponseEmpty) {
      status = Status.AVAILABLE;
    } else {
      maxReadBytes = Math.clamp(remainingBytes, 0, getMaxBytes());
      long endOffset = getRecords().readCachedRecords(offset, maxReadBytes, this::measureEntry);
      status = endOffset == RecordSource.CACHE_MISS ? Status.COLD : Status.AVAILABLE;
      if (sizeBytes > maxReadBytes && !isResponseEmpty) {
        sizeBytes = 0;
      }
    }
  }

  /** Adds the selected batches of {@code entry}, and returns whether they reach its end. */
  private boolean measureEntry(Entry entry) {
    if (isSelectedWhole(entry)) {
      sizeBytes += entry.getRecordsLength();
      nextOffset = entry.getEndOffset();
    } else {
      ByteBuffer batches = selectBatches(entry);
      sizeBytes += batches.remaining();
      nextOffset = BatchSlicer.findEndOffset(batches);
    }
    return nextOffset == entry.getEndOffset();
  }

  private ByteBuffer selectBatches(Entry entry) {
    return isSelectedWhole(entry)
        ? entry.sliceRecords()
        : BatchSlicer.sliceBatches(entry.sliceRecords(), query.fetchOffset(), maxReadBytes);
  }

  /** Only the first entry of a read can start before the offset or exceed the limit. */
  private boolean isSelectedWhole(Entry entry) {
    return entry.getBaseOffset() >= query.fetchOffset() && entry.getRecordsLength() <= maxReadBytes;
  }

  private RecordSource getRecords() {
    return requireNonNull(access).getRecords();
  }

  private Replica getReplica() {
    return requireNonNull(access).replica();
  }
}

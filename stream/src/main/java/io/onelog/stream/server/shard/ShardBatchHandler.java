package io.onelog.stream.server.shard;

import static io.onelog.core.codec.ClusterVersion.V4;
import static io.onelog.stream.protocol.OperationStatus.ACCEPTED;

import io.onelog.core.codec.Since;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.replication.Replica;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.protocol.ChannelHeader;
import io.onelog.stream.protocol.ConnectionEpochs;
import io.onelog.stream.protocol.OperationStatus;
import io.onelog.stream.protocol.RejectionList;
import io.onelog.stream.protocol.RejectionList.Rejection;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.stream.protocol.WriteFrameBatcher.Frame;
import io.onelog.stream.protocol.WriteOperation;
import io.onelog.stream.protocol.WriteOperationType;
import io.onelog.stream.record.BatchWriter;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.fence.SessionFenceTable;
import io.onelog.stream.server.retained.RetainedQuota;
import io.onelog.stream.server.shard.EntryBufferPool.EntryBuffer;
import io.onelog.stream.server.shard.ShardMetrics.ShardBatchRefusal;
import io.onelog.stream.server.state.LongRowTable;
import io.onelog.stream.server.writer.WriterTable;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongHashSet;

/**
 * Executes the operations of gateways and session shards on a leader, each once and in the order of
 * its channel. An operation, its record and the channel's sequence are always in the same entry.
 */
final class ShardBatchHandler {
  private final StreamShardContext context;
  private final Replica replica;
  private final StreamShardState state;
  private final EntryAppender appender;
  private final RetainedQuota retainedQuota;
  private final StateBudget.Account packetIds;
  private final ConnectionOrderGuard orderGuard;
  private final RetainedTransfers transfers;
  private final ShardGrowth growth;
  private final PendingResults pendingResults = new PendingResults();

  /** Whether the stream was deleted when the current shard batch arrived. */
  private boolean isSealed;

  // Empty between shard batches.
  private final List<Rejection> newRejections = new ArrayList<>();
  private final LongHashSet newlyRefusedEpochs = new LongHashSet();

  ShardBatchHandler(
      StreamShardContext context,
      Replica replica,
      StreamShardState state,
      EntryAppender appender,
      RetainedQuota retainedQuota,
      ShardBudgets.Accounts accounts,
      RetainedTransfers transfers,
      ShardGrowth growth,
      ConnectionOrderGuard orderGuard) {
    this.growth = growth;
    this.transfers = transfers;
    this.packetIds = accounts.packetIds();
    this.retainedQuota = retainedQuota;
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.appender = appender;
    this.orderGuard = orderGuard;
  }

  /** Executes {@code batch}, or refuses it. Its result goes to {@code response}. */
  void handleShardBatch(Frame response, ShardBatch batch, long maxDelayNanos) {
    WriterTable writers = state.getWriters();
    int row = writers.findRow(batch.getWriterId());
    boolean isNewEpoch =
        row == LongRowTable.NO_ROW || writers.getEpoch(row) < batch.getWriterEpoch();
    // The writer knows of more commits only after a loss, and cannot resend those operations.
    long endSequence =
        Math.max(isNewEpoch ? 0 : writers.getEndSequence(row), batch.getCompletedSequence());
    if (!isNewEpoch && writers.getEpoch(row) > batch.getWriterEpoch()) {
      context.refuseShardBatch(response, batch, ShardBatchRefusal.STALE_WRITER);
    } else if (response.getPeer().isRelay() ? !isWriterAlive(batch) : isWriterRemoved(batch)) {
      context.refuseShardBatch(response, batch, ShardBatchRefusal.STALE_WRITER);
    } else if (batch.getFirstSequence() > endSequence
        || (!isNewEpoch && batch.getCompletedSequence() < writers.getConfirmedSequence(row))) {
      context.refuseShardBatch(response, batch, ShardBatchRefusal.SEQUENCE_GAP);
    } else if (!replica.isWritable()) {
      context.refuseShardBatch(response, batch, ShardBatchRefusal.NOT_WRITABLE);
    } else if (batch.mayHaveSlowClock(context.loop().getClock().getEarliestElapsedMillis())) {
      context.refuseShardBatch(response, batch, ShardBatchRefusal.SLOW_CLOCK);
    } else if (transfers.isCatchAll()
        && batch.getDeletedStreamCount() > context.view().getMetadata().getDeletedStreamCount()) {
      // The batch may have topics of a stream whose deletion must be logged before them.
      context.refuseShardBatch(response, batch, ShardBatchRefusal.STALE_METADATA);
    } else {
      transfers.logStreamChanges(context.view().getMetadata());
      isSealed = context.view().getMetadata().isStreamDeleted(batch.getStreamId());
      RejectionList rejections = isNewEpoch ? RejectionList.EMPTY : writers.getRejections(row);
      executeShardBatch(response, batch, maxDelayNanos, endSequence, rejections);
    }
  }

  /** A relay may hold the batches of a process for longer than its connections outlive it. */
  private boolean isWriterAlive(ShardBatch batch) {
    NodeInfo node = context.view().getMetadata().getNode(batch.getWriterNodeId());
    return node != null && node.alive() && node.incarnation() <= batch.getWriterEpoch();
  }

  /** A removed gateway may still run, and no withdrawal of access waits for its lease. */
  private boolean isWriterRemoved(ShardBatch batch) {
    return !batch.isFromSessionShard()
        && context.view().getMetadata().getMembership().isRemoved(batch.getWriterNodeId());
  }

  /** Returns whether shard batches must wait for a step of the stream's growth. */
  boolean isPaused() {
    return growth.isPaused();
  }

  void onCommit(long commitIndex) {
    pendingResults.onCommit(commitIndex);
  }

  private void executeShardBatch(
      Frame response,
      ShardBatch batch,
      long maxDelayNanos,
      long firstNewSequence,
      RejectionList knownRejections) {
    for (long sequence = batch.getFirstSequence();
        sequence < firstNewSequence && batch.hasOperation();
        sequence++) {
      batch.readOperation();
      context.metrics().duplicateOperations.increment();
    }
    long endSequence = firstNewSequence;
    RejectionList rejections = knownRejections.withoutBefore(batch.getCompletedSequence());
    if (batch.hasOperation() && rejections.endsAnyConnection()) {
      // Only a writer that knows of a refusal names the connection whose later publishes must be
      // refused too. It learns of it by resending its oldest operation.
      context.refuseShardBatch(response, batch, ShardBatchRefusal.SEQUENCE_GAP);
      return;
    }
    boolean confirmsRejections = !rejections.equals(knownRejections);
    // A shard batch of duplicates also writes an entry, whose commit implies that of the originals.
    do {
      EntryBuffer entry = appender.getEntryForPublishes(maxDelayNanos, batch.getStepOffsetMillis());
      orderGuard.advanceTime(context.loop().getCycleNanos(), entry.changes());
      for (; batch.hasOperation() && !appender.isFull(); endSequence++) {
        WriteOperation operation = batch.readOperation();
        OperationStatus status = admitOperation(operation, entry, batch);
        if (status == ACCEPTED) {
          status = executeOperation(operation, entry, batch);
        } else {
          recordRefusedAdmission(operation);
        }
        if (status != ACCEPTED) {
          newRejections.add(new Rejection(endSequence, status));
        }
      }
      rejections = rejections.withAppended(newRejections);
      newRejections.clear();
      state
          .getWriters()
          .putWriter(
              batch.getWriterId(),
              batch.getWriterEpoch(),
              endSequence,
              rejections,
              entry.changes());
      if (confirmsRejections) {
        confirmRejections(batch, entry);
      }
      long entryIndex = appender.getLastAcceptedIndex();
      context.metrics().publishAppendStage.startStage(appender, entryIndex);
      pendingResults.addResult(entryIndex, response, batch, endSequence, rejections);
      if (appender.isFull()) {
        appender.flush();
      }
    } while (batch.hasOperation());
    newlyRefusedEpochs.clear();
  }

  /** Before version 4 a writer has one path, on which no batch is overtaken. */
  @Since(V4)
  private void confirmRejections(ShardBatch batch, EntryBuffer entry) {
    if (context.versionGate().isActive(V4)) {
      state
          .getConfirmations()
          .confirmRejections(
              context.versionGate(),
              batch.getWriterId(),
              batch.getCompletedSequence(),
              entry.changes());
    }
  }

  private OperationStatus admitOperation(
      WriteOperation operation, EntryBuffer entry, ShardBatch batch) {
    WriteOperationType type = operation.getType();
    if (type.isUnfenced()) {
      return ACCEPTED;
    }
    if (!passFence(operation, entry)) {
      return OperationStatus.FENCED;
    }
    if (!type.isPublish()) {
      return ACCEPTED;
    }
    if (isSealed) {
      return OperationStatus.STREAM_DELETED;
    }
    if (StreamKind.fromStreamId(batch.getStreamId()).holdsEvents()) {
      // Only a will that was due before the stream's creation gets here.
      return OperationStatus.FENCED;
    }
    OperationStatus status = checkClientFence(operation, entry, batch);
    return status == ACCEPTED ? admitPacketId(operation, entry) : status;
  }

  private void recordRefusedAdmission(WriteOperation operation) {
    context.metrics().fencedOperations.increment();
    if (operation.getType().isPublish()) {
      newlyRefusedEpochs.add(operation.getConnectionEpoch());
    }
  }

  private OperationStatus executeOperation(
      WriteOperation operation, EntryBuffer entry, ShardBatch channel) {
    long sessionId = operation.getSessionId();
    OperationStatus move = operation.getType().isPublish() ? findMove(channel) : ACCEPTED;
    if (move != ACCEPTED && !isResend(operation, channel)) {
      return move;
    }
    switch (operation.getType()) {
      case PUBLISH -> appendUnlessHeld(operation, entry, channel);
      case PUBLISH_RETAINED -> {
        if (isResend(operation, channel) || reserveRetainedSpace(operation, entry, channel)) {
          appender.markRetainedRecord();
          appendUnlessHeld(operation, entry, channel);
        } else {
          context.metrics().refusedRetainedMessages.increment();
          return OperationStatus.RETAINED_QUOTA_EXCEEDED;
        }
      }
      case PUBLISH_CANCELLED -> {
        return OperationStatus.CANCELLED;
      }
      case PROBE -> {
        if (isResend(operation, channel)) {
          context.metrics().duplicatePacketIds.increment();
          return OperationStatus.PACKET_ID_HELD;
        }
      }
      case PROBE_HELD_COUNT -> {
        if (state.getSessions().countHeldPacketIds(sessionId) > operation.getPacketId()) {
          return OperationStatus.PACKET_ID_HELD;
        }
      }
      case RELEASE ->
          state.getSessions().releasePacketId(sessionId, operation.getPacketId(), entry.changes());
      case OPEN_SESSION ->
          state
              .getSessions()
              .raiseSessionEpoch(sessionId, operation.getConnectionEpoch(), entry.changes());
      case RESERVE_WILL -> {
        if (!retainedQuota.tryReserveWill(
            sessionId,
            readRecord(operation, channel),
            operation.getClientKey(),
            computeRemovalTimeMs(),
            entry.changes())) {
          context.metrics().refusedRetainedMessages.increment();
          return OperationStatus.RETAINED_QUOTA_EXCEEDED;
        }
      }
      case RELEASE_WILL ->
          state.getRetainedPart().removeWillReservation(sessionId, entry.changes());
      case CLOSE_SESSION -> state.getSessions().closeSession(sessionId, entry.changes());
    }
    return ACCEPTED;
  }

  /** Returns why the current publish of {@code batch} belongs in another shard, if it does. */
  private OperationStatus findMove(ShardBatch batch) {
    if (transfers.isCatchAll()) {
      return context.misroutedPublishes().checkPublish(batch);
    }
    return growth.hasLostKey(batch) ? OperationStatus.KEY_MOVED : ACCEPTED;
  }

  /** A session shard never reuses the packet id of a will, so that id identifies the message. */
  private boolean isResend(WriteOperation operation, ChannelHeader channel) {
    SessionFenceTable sessions = state.getSessions();
    int packetId = operation.getPacketId();
    return packetId != 0
        && (channel.isFromSessionShard()
            ? sessions.isPacketIdHeld(operation.getSessionId(), packetId)
            : sessions.isResend(
                operation.getSessionId(),
                packetId,
                operation.getFingerprint(),
                operation.isResent()));
  }

  private boolean reserveRetainedSpace(
      WriteOperation operation, EntryBuffer entry, ShardBatch channel) {
    long endOffset = entry.batches().getEndOffset() + 1;
    long clientKey = operation.getClientKey();
    if (channel.isFromSessionShard()) {
      if (retainedQuota.isWillDeferred(readRecord(operation, channel))) {
        return false;
      }
      retainedQuota.admitWill(readRecord(operation, channel), clientKey, endOffset);
    } else if (!retainedQuota.tryReserve(
        readRecord(operation, channel), clientKey, endOffset, computeRemovalTimeMs())) {
      return false;
    }
    state.getRetainedPart().markRetainedPublisher(endOffset - 1, clientKey, entry.changes());
    return true;
  }

  private RecordReader readRecord(WriteOperation operation, ShardBatch channel) {
    BatchWriter batch = context.scratchBatch();
    batch.reset(0, 0);
    batch.appendRecord(channel.getRecordTimestamp(), operation.getBody());
    return context.recordReader().wrap(batch.finish());
  }

  private long computeRemovalTimeMs() {
    return state.getRetainedTable().computeRemovalTimeMs(context.loop().getClock());
  }

  /** Returns whether the operation's connection may write, and raises the fence to its epoch. */
  private boolean passFence(WriteOperation operation, EntryBuffer entry) {
    long fenceEpoch = state.getSessions().getConnectionEpoch(operation.getSessionId());
    if (fenceEpoch == SessionFenceTable.NOT_OPEN) {
      return operation.getType().isPublish() && operation.getPacketId() == 0;
    }
    long epoch = operation.getConnectionEpoch();
    if (epoch > fenceEpoch) {
      state.getSessions().raiseSessionEpoch(operation.getSessionId(), epoch, entry.changes());
    }
    return epoch >= fenceEpoch;
  }

  /** Accepts the publish {@code operation} if it keeps the order of its client id's connections. */
  private OperationStatus checkClientFence(
      WriteOperation operation, EntryBuffer entry, ShardBatch channel) {
    if (channel.isFromSessionShard()) {
      orderGuard.admitWill(operation, entry.changes());
      return orderGuard.isSuperseded(operation) || isOversized(operation)
          ? OperationStatus.FENCED
          : ACCEPTED;
    }
    long epoch = operation.getConnectionEpoch();
    if (operation.getClientKey() != Publication.NO_CLIENT
        && (channel.isConnectionRefused(epoch) || newlyRefusedEpochs.contains(epoch))) {
      return OperationStatus.PREDECESSOR_REJECTED;
    }
    return switch (orderGuard.admitPublish(operation, entry.changes())) {
      case ACCEPT, ACCEPT_AND_RAISE_FENCE -> admitRecord(operation, entry, channel);
      case SUPERSEDED -> OperationStatus.FENCED;
      case OWNERSHIP_EXPIRED -> OperationStatus.OWNERSHIP_EXPIRED;
    };
  }

  /**
   * Accepts {@code publish} if it belongs in this stream, and fits. Otherwise it fences the
   * connection, so that the device resends it and every later one.
   */
  private OperationStatus admitRecord(WriteOperation publish, EntryBuffer entry, ShardBatch batch) {
    if (!isOversized(publish)
        && (!transfers.isCatchAll()
            || context.misroutedPublishes().checkPublish(batch) != OperationStatus.MISROUTED)) {
      return ACCEPTED;
    }
    orderGuard.excludeConnection(publish, publish.getConnectionEpoch(), entry.changes());
    return isOversized(publish) ? OperationStatus.OVERSIZED : OperationStatus.MISROUTED;
  }

  /** Its sender accepted it before a storage node registered with a lower limit. */
  private boolean isOversized(WriteOperation publish) {
    return publish.getBody().getLength() > context.view().getMetadata().getMaxRecordBytes();
  }

  /**
   * Accepts {@code operation} if there is memory for its packet id. Otherwise it fences the
   * connection, so that no later publish overtakes this one before the device resends it.
   */
  private OperationStatus admitPacketId(WriteOperation operation, EntryBuffer entry) {
    if (operation.getPacketId() == 0
        || state.getSessions().hasSlotFor(operation.getSessionId(), operation.getPacketId())
        || packetIds.hasSharedOrReservedRoom(1)) {
      return ACCEPTED;
    }
    packetIds.countRefusal();
    long epoch = operation.getConnectionEpoch();
    if (operation.getClientKey() == Publication.NO_CLIENT) {
      state
          .getSessions()
          .raiseSessionEpoch(
              operation.getSessionId(), ConnectionEpochs.getExcludingFence(epoch), entry.changes());
    } else {
      // A client fence lets a PUBREL behind this publish free the memory for its resend.
      orderGuard.excludeConnection(operation, epoch, entry.changes());
    }
    return OperationStatus.PACKET_ID_MEMORY_FULL;
  }

  private void appendUnlessHeld(WriteOperation operation, EntryBuffer entry, ShardBatch channel) {
    if (isResend(operation, channel)) {
      context.metrics().duplicatePacketIds.increment();
      return;
    }
    if (operation.getPacketId() != 0) {
      state
          .getSessions()
          .holdPacketId(
              operation.getSessionId(),
              operation.getPacketId(),
              operation.getFingerprint(),
              entry.changes());
    }
    entry.batches().appendRecord(channel.getRecordTimestamp(), operation.getBody());
  }
}

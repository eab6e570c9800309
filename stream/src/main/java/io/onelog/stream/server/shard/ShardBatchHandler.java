package io.onelog.stream.server.shard;

import io.onelog.metadata.capacity.StateBudget;
import io.onelog.replication.Replica;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.protocol.ChannelHeader;
import io.onelog.stream.protocol.ConnectionEpochs;
import io.onelog.stream.protocol.SequenceList;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.stream.protocol.WriteFrameBatcher.Frame;
import io.onelog.stream.protocol.WriteOperation;
import io.onelog.stream.protocol.WriteOperationType;
import io.onelog.stream.record.BatchWriter;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.fence.SessionFenceTable;
import io.onelog.stream.server.retained.RetainedForm;
import io.onelog.stream.server.retained.RetainedQuota;
import io.onelog.stream.server.shard.EntryBufferPool.EntryBuffer;
import io.onelog.stream.server.shard.ShardMetrics.ShardBatchRefusal;
import io.onelog.stream.server.state.LongRowTable;
import io.onelog.stream.server.writer.WriterTable;
import java.nio.ByteBuffer;
import org.agrona.collections.LongArrayList;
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
  private final PendingResults pendingResults = new PendingResults();

  // Empty between shard batches.
  private final LongArrayList newlyFenced = new LongArrayList();
  private final LongArrayList newlyRefused = new LongArrayList();
  private final LongHashSet newlyRefusedEpochs = new LongHashSet();

  ShardBatchHandler(
      StreamShardContext context,
      Replica replica,
      StreamShardState state,
      EntryAppender appender,
      RetainedQuota retainedQuota,
      ShardBudgets.Accounts accounts,
      RetainedTransfers transfers) {
    this.transfers = transfers;
    this.packetIds = accounts.packetIds();
    this.retainedQuota = retainedQuota;
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.appender = appender;
    this.orderGuard =
        new ConnectionOrderGuard(
            state,
            ageNanos ->
                ConnectionOrderGuard.computeMaxGenerationCount(
                    accounts.clientFences(), state.getClientFences(), ageNanos));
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
    } else if (batch.getFirstSequence() > endSequence) {
      context.refuseShardBatch(response, batch, ShardBatchRefusal.SEQUENCE_GAP);
    } else if (!replica.isWritable()) {
      context.refuseShardBatch(response, batch, ShardBatchRefusal.NOT_WRITABLE);
    } else if (batch.mayHaveSlowClock(context.loop().getClock().getEarliestMillis())) {
      context.refuseShardBatch(response, batch, ShardBatchRefusal.SLOW_CLOCK);
    } else if (transfers.isCatchAll()
        && batch.getDeletedStreamCount() > context.view().getMetadata().getDeletedStreamCount()) {
      // The batch may have topics of a stream whose deletion must be logged before them.
      context.refuseShardBatch(response, batch, ShardBatchRefusal.STALE_METADATA);
    } else {
      transfers.logStreamChanges(context.view().getMetadata());
      SequenceList fenced = isNewEpoch ? SequenceList.EMPTY : writers.getFenced(row);
      SequenceList refused = isNewEpoch ? SequenceList.EMPTY : writers.getRefused(row);
      executeShardBatch(response, batch, maxDelayNanos, endSequence, fenced, refused);
    }
  }

  void onCommit(long commitIndex) {
    pendingResults.onCommit(commitIndex);
  }

  private void executeShardBatch(
      Frame response,
      ShardBatch batch,
      long maxDelayNanos,
      long firstNewSequence,
      SequenceList knownFenced,
      SequenceList knownRefused) {
    for (long sequence = batch.getFirstSequence();
        sequence < firstNewSequence && batch.hasOperation();
        sequence++) {
      batch.readOperation();
      context.metrics().duplicateOperations.increment();
    }
    long endSequence = firstNewSequence;
    SequenceList fenced = knownFenced.withoutBefore(batch.getCompletedSequence());
    SequenceList refused = knownRefused.withoutBefore(batch.getCompletedSequence());
    if (batch.hasOperation() && !fenced.isEmpty()) {
      // Only a writer that knows of a refusal names the connection whose later publishes must be
      // refused too. It learns of it by resending its oldest operation.
      context.refuseShardBatch(response, batch, ShardBatchRefusal.SEQUENCE_GAP);
      return;
    }
    // A shard batch of duplicates also writes an entry, whose commit implies that of the originals.
    do {
      EntryBuffer entry = appender.getOpenEntry(maxDelayNanos);
      orderGuard.advanceTime(context.loop().getCycleNanos(), entry.changes());
      boolean areAllAccepted = true;
      for (; batch.hasOperation() && !appender.isFull(); endSequence++) {
        areAllAccepted &= executeOperation(batch.readOperation(), entry, batch, endSequence);
      }
      if (!areAllAccepted) {
        fenced = drainSequences(newlyFenced, fenced);
        refused = drainSequences(newlyRefused, refused);
      }
      state
          .getWriters()
          .putWriter(
              batch.getWriterId(),
              batch.getWriterEpoch(),
              endSequence,
              fenced,
              refused,
              entry.changes());
      long entryIndex = appender.getLastAcceptedIndex();
      context.metrics().publishAppendStage.startStage(appender, entryIndex);
      pendingResults.addResult(entryIndex, response, batch, endSequence, fenced, refused);
      if (appender.isFull()) {
        appender.flush();
      }
    } while (batch.hasOperation());
    newlyRefusedEpochs.clear();
  }

  private static SequenceList drainSequences(LongArrayList added, SequenceList known) {
    if (added.isEmpty()) {
      return known;
    }

    SequenceList joined = known.withAppended(added.toLongArray());
    added.clear();
    return joined;
  }

  /** Returns false if it has added {@code sequence} to the newly fenced or refused ones. */
  private boolean executeOperation(
      WriteOperation operation, EntryBuffer entry, ShardBatch channel, long sequence) {
    long sessionId = operation.getSessionId();
    WriteOperationType type = operation.getType();
    if (type != WriteOperationType.OPEN_SESSION
        && type != WriteOperationType.CLOSE_SESSION
        && !(passFence(operation, entry)
            && passClientFence(operation, entry, channel, sequence)
            && admitPacketId(operation, entry, sequence))) {
      context.metrics().fencedOperations.increment();
      newlyFenced.addLong(sequence);
      if (type.isPublish()) {
        newlyRefusedEpochs.add(operation.getConnectionEpoch());
      }
      return false;
    }
    switch (type) {
      case PUBLISH -> appendUnlessHeld(operation, entry, channel);
      case PUBLISH_RETAINED -> {
        if (isResend(operation, channel) || reserveRetainedSpace(operation, entry, channel)) {
          appender.markRetainedRecord();
          appendUnlessHeld(operation, entry, channel);
        } else {
          context.metrics().refusedRetainedMessages.increment();
          newlyRefused.addLong(sequence);
          return false;
        }
      }
      case PUBLISH_CANCELLED -> {
        newlyFenced.addLong(sequence);
        newlyRefused.addLong(sequence);
        return false;
      }
      case PROBE -> {
        if (operation.getPacketId() == 0 && state.getSessions().awaitsResend(sessionId)) {
          newlyRefused.addLong(sequence);
          return false;
        }
        if (isResend(operation, channel)) {
          context.metrics().duplicatePacketIds.increment();
          newlyRefused.addLong(sequence);
          return false;
        }
      }
      case RELEASE ->
          state.getSessions().releasePacketId(sessionId, operation.getPacketId(), entry.changes());
      case OPEN_SESSION ->
          state
              .getSessions()
              .raiseSessionEpoch(sessionId, operation.getConnectionEpoch(), entry.changes());
      case CLOSE_SESSION -> state.getSessions().closeSession(sessionId, entry.changes());
    }
    return true;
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
    BatchWriter batch = context.scratchBatch();
    batch.reset(0, 0);
    batch.appendRecord(channel.getRecordTimestamp(), operation.getBody());
    ByteBuffer records = batch.finish();
    if (channel.isFromSessionShard()
        && retainedQuota.isWillDeferred(context.recordReader().wrap(records.duplicate()))) {
      return false;
    }
    RecordReader record = context.recordReader().wrap(records);
    long endOffset = entry.batches().getEndOffset() + 1;
    long clientKey = operation.getClientKey();
    long nowMs = state.getRetainedTable().computeRemovalTimeMs(context.loop().getClock());
    if (channel.isFromSessionShard()) {
      RetainedForm form = retainedQuota.reserveWill(record, clientKey, endOffset, nowMs);
      state.getRetainedPart().markWillForm(endOffset - 1, form, entry.changes());
    } else if (!retainedQuota.tryReserve(record, clientKey, endOffset, nowMs)) {
      return false;
    }
    state.getRetainedPart().markRetainedPublisher(endOffset - 1, clientKey, entry.changes());
    return true;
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

  /** Returns whether the operation keeps the order of its client id's connections. */
  private boolean passClientFence(
      WriteOperation operation, EntryBuffer entry, ShardBatch channel, long sequence) {
    if (!operation.getType().isPublish()) {
      return true;
    }
    if (channel.isFromSessionShard()) {
      orderGuard.admitWill(operation, entry.changes());
      return !orderGuard.isSuperseded(operation) && !isOversized(operation);
    }
    long epoch = operation.getConnectionEpoch();
    if (operation.getClientKey() != Publication.NO_CLIENT
        && (channel.isConnectionRefused(epoch) || newlyRefusedEpochs.contains(epoch))) {
      newlyRefused.addLong(sequence);
      return false;
    }
    return switch (orderGuard.admitPublish(operation, entry.changes())) {
      case ACCEPT, ACCEPT_AND_RAISE_FENCE -> admitRecord(operation, entry, channel, sequence);
      case SUPERSEDED -> false;
      case OWNERSHIP_EXPIRED -> {
        newlyRefused.addLong(sequence);
        yield false;
      }
    };
  }

  /**
   * Returns whether the publish belongs in this stream, and fits. Otherwise it fences the
   * connection, so that the device resends it and every later one.
   */
  private boolean admitRecord(
      WriteOperation publish, EntryBuffer entry, ShardBatch batch, long sequence) {
    if (!isOversized(publish)
        && (!transfers.isCatchAll() || !context.misroutedPublishes().isMisrouted(batch))) {
      return true;
    }
    orderGuard.excludeConnection(publish, publish.getConnectionEpoch(), entry.changes());
    newlyRefused.addLong(sequence);
    return false;
  }

  /** Its sender accepted it before a storage node registered with a lower limit. */
  private boolean isOversized(WriteOperation publish) {
    return publish.getBody().getLength() > context.view().getMetadata().getMaxRecordBytes();
  }

  /**
   * Returns whether there is memory for the packet id, if any, that the operation holds. Otherwise
   * it fences the connection, so that no later publish overtakes this one before the device resends
   * it.
   */
  private boolean admitPacketId(WriteOperation operation, EntryBuffer entry, long sequence) {
    if (operation.getPacketId() == 0
        || !operation.getType().isPublish()
        || state.getSessions().hasSlotFor(operation.getSessionId(), operation.getPacketId())
        || packetIds.hasSharedOrReservedRoom(1)) {
      return true;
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
    newlyRefused.addLong(sequence);
    return false;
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

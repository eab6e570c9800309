package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireReader;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.replication.Replica;
import io.onelog.stream.protocol.ChannelId;
import io.onelog.stream.protocol.SequenceList;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.stream.protocol.ShardBatchResult;
import io.onelog.stream.protocol.WriteFrameBatcher;
import io.onelog.stream.protocol.WriteOperation;
import io.onelog.stream.protocol.WriteOperationType;
import io.onelog.stream.record.BatchWriter;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.retained.RetainedQuota;
import io.onelog.stream.server.shard.EntryBufferPool.EntryBuffer;
import io.onelog.stream.server.shard.ShardMetrics.ShardBatchRefusal;
import io.onelog.transport.Endpoint;
import org.agrona.collections.LongArrayList;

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
  private final WriteOperation operation = new WriteOperation();
  private final LongArrayList newlyFenced = new LongArrayList();
  private final LongArrayList newlyRefused = new LongArrayList();

  private record Reply(
      WriteFrameBatcher responses, Endpoint sender, ShardBatchResult.Committed result)
      implements CommitWaiter {
    @Override
    public void onCommitted() {
      result.write(responses.startItem(sender));
    }

    /** The writer resends when it learns of the next leader. */
    @Override
    public void onAborted() {}
  }

  ShardBatchHandler(
      StreamShardContext context,
      Replica replica,
      StreamShardState state,
      EntryAppender appender,
      RetainedQuota retainedQuota,
      ShardBudgets.Accounts accounts) {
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

  void handleShardBatch(Endpoint sender, ShardBatch shardBatch) {
    ChannelId channel = shardBatch.channel();
    WriterState writer = state.findWriter(channel.writerId());
    if (writer == null || writer.epoch() < channel.writerEpoch()) {
      writer = new WriterState(channel.writerEpoch(), 0, SequenceList.EMPTY, SequenceList.EMPTY);
    }
    if (writer.epoch() > channel.writerEpoch()) {
      context.refuseShardBatch(sender, shardBatch, ShardBatchRefusal.STALE_WRITER);
    } else if (shardBatch.firstSequence() > writer.endSequence()) {
      context.refuseShardBatch(sender, shardBatch, ShardBatchRefusal.SEQUENCE_GAP);
    } else if (!replica.isWritable()) {
      context.refuseShardBatch(sender, shardBatch, ShardBatchRefusal.NOT_WRITABLE);
    } else {
      executeShardBatch(sender, shardBatch, writer);
    }
  }

  private void executeShardBatch(
      Endpoint sender, ShardBatch shardBatch, WriterState initialWriter) {
    ChannelId channel = shardBatch.channel();
    WireReader input = new WireReader(shardBatch.operations());
    long sequence = shardBatch.firstSequence();
    long endSequence = initialWriter.endSequence();
    SequenceList fenced = initialWriter.fenced().withoutBefore(shardBatch.completedSequence());
    SequenceList refused = initialWriter.refused().withoutBefore(shardBatch.completedSequence());
    for (; input.hasRemaining() && sequence < endSequence; sequence++) {
      operation.read(input);
      context.metrics().duplicateOperations.increment();
    }
    orderGuard.advanceTime(
        context.loop().getMonotonicNanos(), appender.getOpenEntry(Long.MAX_VALUE).changes());
    // A shard batch of duplicates also writes an entry, whose commit implies that of the originals.
    do {
      EntryBuffer entry = appender.getOpenEntry(Long.MAX_VALUE);
      for (; input.hasRemaining() && !appender.isFull(); endSequence++) {
        operation.read(input);
        executeOperation(entry, channel, endSequence);
      }
      fenced = drainSequences(newlyFenced, fenced);
      refused = drainSequences(newlyRefused, refused);
      state
          .getMutator()
          .putWriter(
              channel.writerId(),
              channel.writerEpoch(),
              endSequence,
              fenced,
              refused,
              entry.changes());
      appender.awaitCommit(
          new Reply(
              context.responses(),
              sender,
              new ShardBatchResult.Committed(channel, endSequence, fenced, refused)),
          context.metrics().publishAppendStage);
      if (appender.isFull()) {
        appender.flush();
      }
    } while (input.hasRemaining());
    // Otherwise each idle shard would keep the whole frame of its last publish alive.
    operation.getBody().setNull();
  }

  private static SequenceList drainSequences(LongArrayList added, SequenceList known) {
    if (added.isEmpty()) {
      return known;
    }

    SequenceList joined = known.withAppended(added.toLongArray());
    added.clear();
    return joined;
  }

  private void executeOperation(EntryBuffer entry, ChannelId channel, long sequence) {
    long sessionId = operation.getSessionId();
    WriteOperationType type = operation.getType();
    if (type != WriteOperationType.OPEN_SESSION
        && type != WriteOperationType.CLOSE_SESSION
        && !(passFence(entry)
            && passClientFence(entry, channel, sequence)
            && admitPacketId(entry, sequence))) {
      context.metrics().fencedOperations.increment();
      newlyFenced.addLong(sequence);
      return;
    }
    switch (type) {
      case PUBLISH -> appendUnlessHeld(entry);
      case PUBLISH_RETAINED -> {
        if (isPacketIdHeld() || reserveRetainedSpace(entry, channel)) {
          appender.markRetainedRecord();
          appendUnlessHeld(entry);
        } else {
          context.metrics().refusedRetainedMessages.increment();
          newlyRefused.addLong(sequence);
        }
      }
      case PROBE -> {
        if (isPacketIdHeld()) {
          context.metrics().duplicatePacketIds.increment();
          newlyRefused.addLong(sequence);
        }
      }
      case RELEASE ->
          state.getMutator().releasePacketId(sessionId, operation.getPacketId(), entry.changes());
      case OPEN_SESSION ->
          state
              .getMutator()
              .raiseSessionEpoch(sessionId, operation.getConnectionEpoch(), entry.changes());
      case CLOSE_SESSION -> state.getMutator().closeSession(sessionId, entry.changes());
    }
  }

  private boolean isPacketIdHeld() {
    SessionFence session = state.getSessions().findSession(operation.getSessionId());
    return session != null && session.isPacketIdHeld(operation.getPacketId());
  }

  private boolean reserveRetainedSpace(EntryBuffer entry, ChannelId channel) {
    BatchWriter batch = context.scratchBatch();
    batch.reset(0, 0);
    batch.appendRecord(operation.getTimestamp(), operation.getBody());
    RecordReader record = context.recordReader().wrap(batch.finish());
    long endOffset = entry.batches().getEndOffset() + 1;
    long clientKey = operation.getClientKey();
    long nowMs = context.loop().getClock().getAgreedMillis();
    if (channel.isFromSessionShard()) {
      if (!retainedQuota.reserveWill(record, clientKey, endOffset, nowMs)) {
        state.getMutator().markUnretainedWill(endOffset - 1, entry.changes());
      }
    } else if (!retainedQuota.tryReserve(record, clientKey, endOffset, nowMs)) {
      return false;
    }
    state.getMutator().markRetainedPublisher(endOffset - 1, clientKey, entry.changes());
    return true;
  }

  /** Returns whether the operation's connection may write, and raises the fence to its epoch. */
  private boolean passFence(EntryBuffer entry) {
    SessionFence session = state.getSessions().findSession(operation.getSessionId());
    if (session == null) {
      return operation.getType().isPublish() && operation.getPacketId() == 0;
    }
    long epoch = operation.getConnectionEpoch();
    if (epoch > session.getConnectionEpoch()) {
      state.getMutator().raiseSessionEpoch(operation.getSessionId(), epoch, entry.changes());
    }
    return epoch == session.getConnectionEpoch();
  }

  /** Returns whether the operation keeps the order of its client id's connections. */
  private boolean passClientFence(EntryBuffer entry, ChannelId channel, long sequence) {
    if (!operation.getType().isPublish()) {
      return true;
    }
    if (channel.isFromSessionShard()) {
      orderGuard.admitWill(operation, entry.changes());
      return true;
    }
    return switch (orderGuard.admitPublish(operation, entry.changes())) {
      case ACCEPT, ACCEPT_AND_RAISE_FENCE -> true;
      case SUPERSEDED -> false;
      case OWNERSHIP_EXPIRED -> {
        newlyRefused.addLong(sequence);
        yield false;
      }
    };
  }

  /**
   * Returns whether there is memory for the packet id, if any, that the operation holds. Otherwise
   * it fences the connection, so that no later publish overtakes this one before the device resends
   * it.
   */
  private boolean admitPacketId(EntryBuffer entry, long sequence) {
    if (operation.getPacketId() == 0
        || !operation.getType().isPublish()
        || packetIds.hasSharedOrReservedRoom(1)) {
      return true;
    }
    SessionFence session = state.getSessions().findSession(operation.getSessionId());
    if (session == null || session.hasSlotFor(operation.getPacketId())) {
      return true;
    }
    packetIds.countRefusal();
    state
        .getMutator()
        .raiseSessionEpoch(
            operation.getSessionId(),
            ClientFences.getExcludingFence(operation.getConnectionEpoch()),
            entry.changes());
    newlyRefused.addLong(sequence);
    return false;
  }

  private void appendUnlessHeld(EntryBuffer entry) {
    int packetId = operation.getPacketId();
    if (packetId == 0
        || state.getMutator().holdPacketId(operation.getSessionId(), packetId, entry.changes())) {
      entry.batches().appendRecord(operation.getTimestamp(), operation.getBody());
    } else {
      context.metrics().duplicatePacketIds.increment();
    }
  }
}

package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.TopicTemplate;
import io.onelog.replication.Replica;
import io.onelog.replication.SlicedTask;
import io.onelog.stream.server.compaction.CompactedChunkIndex;
import io.onelog.stream.server.compaction.CompactionPart;
import io.onelog.stream.server.compaction.CompactionState;
import io.onelog.stream.server.fence.ClientFences;
import io.onelog.stream.server.fence.SessionFenceTable;
import io.onelog.stream.server.growth.GrowthPart;
import io.onelog.stream.server.migration.LegacyAppendRanges;
import io.onelog.stream.server.migration.LegacyChanges;
import io.onelog.stream.server.migration.LegacyProducerChanges;
import io.onelog.stream.server.migration.RetainedTopicsV1;
import io.onelog.stream.server.producer.ProducerHolderPart;
import io.onelog.stream.server.producer.ProducerPart;
import io.onelog.stream.server.producer.ProducerTable;
import io.onelog.stream.server.retained.RetainedPart;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;
import io.onelog.stream.server.transaction.TransactionPart;
import io.onelog.stream.server.transaction.TransactionTable;
import io.onelog.stream.server.writer.ConfirmationPart;
import io.onelog.stream.server.writer.WriterTable;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The replicated state of one stream shard, which consists of {@link StatePart}s. A feature adds
 * state by adding a part to {@link #parts}.
 */
final class StreamShardState {
  private final ChangeDispatcher changes = new ChangeDispatcher();
  private final WriterTable writers = new WriterTable(changes);
  private final ConfirmationPart confirmations = new ConfirmationPart(changes, writers);
  private final SessionFenceTable sessions = new SessionFenceTable(changes);
  private final ClientFences clientFences = new ClientFences(changes);
  private final ProducerPart producers = new ProducerPart(changes);
  private final ProducerHolderPart producerHolders =
      new ProducerHolderPart(changes, producers.getTable());
  private final TransactionPart transactions = new TransactionPart(changes);
  private final LegacyAppendRanges legacyRanges = new LegacyAppendRanges();
  private final CompactionPart compaction = new CompactionPart(changes);
  private final RetainedPart retained;
  private final GrowthPart growth;
  private final List<StatePart> parts;
  private final SealChange seal = new SealChange();

  StreamShardState(TopicTemplate template) {
    retained = new RetainedPart(changes, template);
    growth = new GrowthPart(changes, retained.getTable());
    parts =
        List.of(
            writers,
            confirmations,
            sessions,
            clientFences,
            producers,
            producerHolders,
            transactions,
            legacyRanges,
            compaction,
            compaction.getPassStartPart(),
            growth,
            retained);
    parts.forEach(changes::addHandler);
    changes.addHandler(seal);
    changes.addHandler(new LegacyChanges(changes, retained, new RetainedTopicsV1(template)));
    changes.addHandler(new LegacyProducerChanges(producers));
  }

  WriterTable getWriters() {
    return writers;
  }

  ConfirmationPart getConfirmations() {
    return confirmations;
  }

  SessionFenceTable getSessions() {
    return sessions;
  }

  ClientFences getClientFences() {
    return clientFences;
  }

  ProducerPart getProducerPart() {
    return producers;
  }

  ProducerHolderPart getProducerHolderPart() {
    return producerHolders;
  }

  ProducerTable getProducers() {
    return producers.getTable();
  }

  TransactionPart getTransactionPart() {
    return transactions;
  }

  TransactionTable getTransactions() {
    return transactions.getTable();
  }

  /** Returns what the budget of producers counts. */
  long getProducerBytes() {
    return producers.getSizeBytes() + transactions.getSizeBytes();
  }

  CompactionPart getCompactionPart() {
    return compaction;
  }

  CompactionState getCompaction() {
    return compaction.getState();
  }

  GrowthPart getGrowth() {
    return growth;
  }

  RetainedPart getRetainedPart() {
    return retained;
  }

  RetainedTable getRetainedTable() {
    return retained.getTable();
  }

  /** Returns the first offset of {@code log}, compacted records included. */
  long getFirstKeptOffset(Replica log) {
    CompactedChunkIndex chunkIndex = getCompaction().getLatestIndex();
    return chunkIndex.coversLogStart(log.getLogStartOffset())
        ? chunkIndex.startOffset()
        : log.getLogStartOffset();
  }

  long findOffsetAppendedSince(long timeMillis, Replica log) {
    return legacyRanges.findOffsetAppendedSince(timeMillis, getFirstKeptOffset(log));
  }

  /** Returns whether the size that a budget counts may have changed since the last call. */
  boolean takeSizeChange() {
    return changes.takeSizeChange() || retained.isUsed();
  }

  /** Applies the changes of one entry or snapshot, which may be empty. */
  void apply(ByteBuffer encodedChanges) {
    changes.applyChanges(StateChanges.openChanges(encodedChanges), Integer.MAX_VALUE);
  }

  /**
   * Returns this state or, once it has applied a {@link SealChange}, the state that replaces it.
   */
  StreamShardState reduceIfSealed(TopicTemplate template) {
    if (!seal.isApplied()) {
      return this;
    }
    WireWriter log = new WireWriter();
    beginSnapshot(List.of(writers, confirmations, sessions), log, true).runSlice(Integer.MAX_VALUE);
    StreamShardState reduced = new StreamShardState(template);
    reduced.apply(log.getView());
    if (getTransactions().isUsed()) {
      reduced.getTransactions().markDiscarded();
    }
    return reduced;
  }

  /** Returns a task that fills this empty state from {@code snapshot}. */
  SlicedTask beginRestore(ByteBuffer snapshot) {
    WireReader input = StateChanges.openChanges(snapshot);
    return sliceBytes -> changes.applyChanges(input, sliceBytes);
  }

  /** Encodes the state at once, and so that equal states give equal bytes. */
  byte[] takeSnapshot() {
    WireWriter log = new WireWriter();
    beginSnapshot(parts, log, true).runSlice(Integer.MAX_VALUE);
    return log.toByteArray();
  }

  /**
   * Returns a task that appends the state as of this call, which copies only ids and references.
   */
  SlicedTask beginSnapshot(WireWriter log) {
    return beginSnapshot(parts, log, false);
  }

  private static SlicedTask beginSnapshot(
      List<StatePart> includedParts, WireWriter log, boolean sortsKeys) {
    log.writeByte(StateChanges.FORMAT_VERSION);
    SnapshotEncoder snapshot = new SnapshotEncoder(log, sortsKeys);
    includedParts.forEach(part -> part.addToSnapshot(snapshot, log));
    return snapshot;
  }
}

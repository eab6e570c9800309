package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.TopicTemplate;
import io.onelog.replication.log.ShardSnapshot;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.storage.log.OfflineStore;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.compaction.CompactedChunkIndex;
import io.onelog.stream.server.compaction.CompactedChunkIndex.CompactedChunk;
import io.onelog.stream.server.retained.RetainedMessage;
import io.onelog.stream.server.transaction.StoredTransactions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.agrona.collections.LongHashSet;

/**
 * The messages of a stopped node's shard that have outlived their segments: the records that
 * compaction has kept, and retained messages. It blocks.
 */
public final class OfflineShard {
  private final OfflineStore store;
  private final OfflineStore.LogSummary log;
  private final StreamShardState state = new StreamShardState(TopicTemplate.NONE);
  private final List<String> problems = new ArrayList<>();
  private final Map<Long, RetainedMessage> retainedByOffset = new TreeMap<>();
  private long appliedIndex;
  private long committedLogStartOffset;
  private long stepOffsetMillis;

  /** Restores the snapshot of {@code log}, and applies the later entries that are intact. */
  public OfflineShard(OfflineStore store, OfflineStore.LogSummary log) throws IOException {
    this.store = store;
    this.log = log;
    if (StreamKind.fromStreamId(log.shardId().streamId()).isInternal()) {
      return;
    }

    ShardSnapshot snapshot = ShardSnapshot.decode(store.readSnapshot(log.shardId(), problems));
    ByteBuffer changes = snapshot.getState();
    if (changes != null) {
      state.apply(changes);
    }
    appliedIndex = snapshot.getIndex();
    committedLogStartOffset = snapshot.getLogStartOffset();
    problems.addAll(store.scanLog(log.shardId(), snapshot.getEndOffset(), this::applyEntry));
    if (!problems.isEmpty()) {
      state.getCompactionPart().recordLostEntries(log.startOffset(), new WireWriter());
    }
    state.getRetainedTable().commitChanges(log.endOffset());
    for (RetainedMessage message : state.getRetainedTable().listMessages(log.startOffset())) {
      retainedByOffset.put(message.offset(), message);
    }
  }

  /**
   * Passes each entry that holds compacted records to {@code visitor}, with {@code reader} before
   * them. Those of the records that are at or above the log's start offset are in its segments too.
   */
  public void scanCompactedRecords(RecordReader reader, BiConsumer<Entry, RecordReader> visitor)
      throws IOException {
    scanChunks(
        log.startOffset(),
        (entry, batches) -> {
          reader.wrap(batches);
          while (!retainedByOffset.isEmpty() && reader.next()) {
            retainedByOffset.remove(reader.getOffset());
          }
          visitor.accept(entry, reader.wrap(batches));
        });
  }

  /**
   * Returns a test for the offsets of records that remain in the segments, although retention,
   * DeleteRecords or compaction has removed them.
   */
  public LongPredicate findDeletedOffsets(RecordReader reader) throws IOException {
    LongPredicate isBelowLogStart =
        offset -> offset >= log.startOffset() && offset < committedLogStartOffset;
    LongHashSet keptOffsets = new LongHashSet();
    scanChunks(
        committedLogStartOffset,
        (_, batches) -> {
          reader.wrap(batches);
          while (reader.next()) {
            if (isBelowLogStart.test(reader.getOffset())) {
              keptOffsets.add(reader.getOffset());
            }
          }
        });
    return isBelowLogStart.and(offset -> !keptOffsets.contains(offset));
  }

  /** Reads the whole log, unless the state shows that all transactions are committed. */
  public StoredTransactions findTransactions() throws IOException {
    StoredTransactions transactions = new StoredTransactions();
    if (!problems.isEmpty() || state.getTransactions().isUsed()) {
      store.scanLog(
          log.shardId(),
          0,
          entry -> {
            transactions.addEntry(entry);
            return true;
          });
    }
    return transactions;
  }

  /** Visits the batches of the compacted records that are served below {@code logStartOffset}. */
  private void scanChunks(long logStartOffset, BiConsumer<Entry, ByteBuffer> visitor)
      throws IOException {
    CompactedChunkIndex chunkIndex = state.getCompaction().getServedIndex(logStartOffset);
    if (chunkIndex.endOffset() < logStartOffset || chunkIndex.chunks().isEmpty()) {
      return;
    }
    Map<Long, CompactedChunk> unreadChunks = new TreeMap<>();
    chunkIndex.chunks().forEach(chunk -> unreadChunks.put(chunk.entryIndex(), chunk));
    store.scanLog(
        log.shardId(),
        chunkIndex.endOffset(),
        entry -> {
          CompactedChunk chunk = unreadChunks.remove(entry.getIndex());
          if (chunk != null) {
            visitor.accept(entry, chunk.sliceBatches(entry.sliceState()));
          }
          return !unreadChunks.isEmpty();
        });
    if (!unreadChunks.isEmpty()) {
      problems.add(
          "shard %s: the compacted records of entries %s are missing"
              .formatted(log.shardId(), unreadChunks.keySet()));
    }
  }

  /**
   * Returns the retained messages whose records are neither in the segments nor among those that
   * {@link #scanCompactedRecords} has visited. Later records may replace them.
   */
  public List<RetainedMessage> listRetainedMessages() {
    return List.copyOf(retainedByOffset.values());
  }

  /** Returns the damage that has been met so far. */
  public List<String> listProblems() {
    return List.copyOf(problems);
  }

  /** Returns cluster time minus elapsed time, as of the last deletion of records. */
  public long getStepOffsetMillis() {
    return stepOffsetMillis;
  }

  private boolean applyEntry(Entry entry) {
    if (entry.getType() == EntryType.LOG_START) {
      stepOffsetMillis = entry.getAppendTime().getStepOffsetMillis();
    }
    if (entry.getIndex() > appliedIndex) {
      appliedIndex = entry.getIndex();
      if (entry.getType() == EntryType.DATA) {
        state.apply(entry.sliceState());
      } else if (entry.getType() == EntryType.LOG_START && appliedIndex <= log.commitIndex()) {
        committedLogStartOffset = Math.max(committedLogStartOffset, entry.sliceState().getLong());
      }
    }
    return true;
  }
}

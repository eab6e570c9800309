package io.onelog.stream.server.shard;

import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.replication.log.ShardSnapshot;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.storage.log.OfflineStore;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.compaction.CompactedChunkIndex;
import io.onelog.stream.server.compaction.CompactedChunkIndex.CompactedChunk;
import io.onelog.stream.server.retained.RetainedMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The messages of a stopped node's shard that have outlived their segments: the records that
 * compaction has kept, and retained messages. It blocks.
 */
public final class OfflineShard {
  private final OfflineStore store;
  private final OfflineStore.LogSummary log;
  private final StreamShardState state = new StreamShardState(TopicTemplate.NONE);
  private final Map<Long, CompactedChunk> chunksByEntryIndex = new TreeMap<>();
  private final List<String> problems = new ArrayList<>();
  private final Map<Long, RetainedMessage> retainedByOffset = new TreeMap<>();
  private long appliedIndex;

  /** Restores the snapshot of {@code log}, and applies the later entries up to any damage. */
  public OfflineShard(OfflineStore store, OfflineStore.LogSummary log) throws IOException {
    this.store = store;
    this.log = log;
    if (log.shardId().streamId() == StreamInfo.SESSION_STREAM_ID || log.startOffset() == 0) {
      return;
    }

    ShardSnapshot snapshot = ShardSnapshot.decode(store.readSnapshot(log.shardId(), problems));
    ByteBuffer changes = snapshot.getState();
    if (changes != null) {
      state.apply(changes);
    }
    appliedIndex = snapshot.getIndex();
    problems.addAll(store.scanLog(log.shardId(), snapshot.getEndOffset(), this::applyEntry));
    state.getRetainedTable().commitChanges(log.endOffset());
    for (RetainedMessage message : state.getRetainedTable().listMessages(log.startOffset())) {
      retainedByOffset.put(message.offset(), message);
    }

    CompactedChunkIndex chunkIndex = state.getCompaction().getServedIndex(log.startOffset());
    if (chunkIndex.endOffset() >= log.startOffset()) {
      chunkIndex.chunks().forEach(chunk -> chunksByEntryIndex.put(chunk.entryIndex(), chunk));
    }
  }

  /**
   * Passes each entry that holds compacted records to {@code visitor}, with {@code reader} before
   * them. Those of the records that are at or above the log's start offset are in its segments too.
   */
  public void scanCompactedRecords(RecordReader reader, BiConsumer<Entry, RecordReader> visitor)
      throws IOException {
    Map<Long, CompactedChunk> unreadChunks = new TreeMap<>(chunksByEntryIndex);
    if (unreadChunks.isEmpty()) {
      return;
    }
    store.scanLog(
        log.shardId(),
        state.getCompaction().getServedIndex(log.startOffset()).endOffset(),
        entry -> {
          CompactedChunk chunk = unreadChunks.remove(entry.getIndex());
          if (chunk != null) {
            ByteBuffer batches = chunk.sliceBatches(entry.sliceState());
            reader.wrap(batches);
            while (!retainedByOffset.isEmpty() && reader.next()) {
              retainedByOffset.remove(reader.getOffset());
            }
            visitor.accept(entry, reader.wrap(batches));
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

  private boolean applyEntry(Entry entry) {
    if (entry.getIndex() == appliedIndex + 1) {
      appliedIndex++;
      if (entry.getType() == EntryType.DATA) {
        state.apply(entry.sliceState());
      }
    }
    return entry.getIndex() <= appliedIndex;
  }
}

package io.onelog.stream.compaction;

import io.onelog.core.Environment;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.SparseBatchWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One pass over a shard, on its leader.
 *
 * <ol>
 *   <li>It reads the records from the last pass's end offset to its own, and notes each key's last
 *       offset.
 *   <li>It reads the last pass's chunks and those records again, and appends the survivors as new
 *       chunks.
 *   <li>It appends the new {@link ChunkIndex}.
 * </ol>
 *
 * <p>Only the last step changes the state. A pass that loses its leadership, or meets an unreadable
 * entry, ends and leaves chunks that nothing refers to. It pauses while the shard refuses writes.
 */
final class CompactionPass {
  private static final Duration WRITABILITY_POLL_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_WRITABILITY_POLLS = 500;

  /** Keeps the encoded index within the size limit of an entry. */
  private static final int MAX_CHUNK_COUNT = 100_000;

  private final Environment environment;
  private final CompactionConfig config;
  private final RecordReader reader;
  private final Replica replica;
  private final CompactionLog log;
  private final StreamConfig stream;
  private final Runnable endListener;
  private final int leaderEpoch;
  private final long nowMillis;
  private final ChunkIndex previous;
  private final KeyOffsets keyOffsets = new KeyOffsets();
  private final SparseBatchWriter writer = new SparseBatchWriter();
  private final List<ChunkIndex.Chunk> chunks = new ArrayList<>();
  private long endOffset;
  private long nextOffset;
  private boolean copying;
  private int writabilityPollCount;

  CompactionPass(
      Environment environment,
      CompactionConfig config,
      RecordReader reader,
      Replica replica,
      CompactionLog log,
      StreamConfig stream,
      long endOffset,
      Runnable endListener) {
    this.environment = environment;
    this.config = config;
    this.reader = reader;
    this.replica = replica;
    this.log = log;
    this.stream = stream;
    this.endOffset = endOffset;
    this.endListener = endListener;
    leaderEpoch = replica.getLeaderEpoch();
    nowMillis = environment.loop().getWallClockMillis();
    previous = log.getChunkIndex();
    nextOffset = previous.endOffset();
  }

  void start() {
    processRecords();
  }

  /** Processes about one chunk of records, and arranges its own next call. */
  private void processRecords() {
    if (!replica.isLeader()
        || replica.getLeaderEpoch() != leaderEpoch
        || writabilityPollCount > MAX_WRITABILITY_POLLS
        || chunks.size() > MAX_CHUNK_COUNT) {
      end("aborted");
      return;
    }
    if (!replica.isWritable()) {
      writabilityPollCount++;
      environment.loop().schedule(WRITABILITY_POLL_INTERVAL, this::processRecords);
      return;
    }
    writabilityPollCount = 0;
    for (int processedBytes = 0; processedBytes < config.chunkBytes(); ) {
      if (nextOffset >= endOffset) {
        endPhase();
        return;
      }
      if (!reader.next()) {
        readBatches();
        return;
      }
      processedBytes += reader.getBody().getLength();
      nextOffset = reader.getOffset() + 1;
      processRecord();
    }
    environment.loop().schedule(Duration.ZERO, this::processRecords);
  }

  private void processRecord() {
    if (!copying) {
      keyOffsets.putRecord(reader);
      if (keyOffsets.getSizeBytes() >= config.maxKeyBytes()) {
        endOffset = nextOffset;
      }
    } else if (shouldKeepRecord()) {
      if (writer.getSizeBytes() >= config.chunkBytes() || !writer.canAppend(reader)) {
        appendChunk();
      }
      writer.appendRecord(reader);
    }
  }

  private boolean shouldKeepRecord() {
    // A record without a timestamp has no age, and never expires.
    long ageMillis = reader.getTimestamp() < 0 ? -1 : nowMillis - reader.getTimestamp();
    boolean isExpiredTombstone =
        reader.getValue().isNull()
            && reader.getOffset() < previous.tombstoneMark().offset()
            && isTombstoneMarkExpired();
    boolean isExpired =
        stream.cleanup().policy() == CleanupConfig.Policy.COMPACT_AND_DELETE
            && stream.retentionMs() != StreamConfig.UNLIMITED
            && ageMillis > stream.retentionMs();
    return !isExpiredTombstone && !isExpired && !keyOffsets.isSuperseded(reader);
  }

  private boolean isTombstoneMarkExpired() {
    return previous.tombstoneMark().offset() == 0
        || nowMillis - previous.tombstoneMark().timeMillis()
            >= stream.cleanup().tombstoneRetentionMs();
  }

  private void endPhase() {
    if (copying) {
      appendChunk();
      log.appendChunkIndex(
          new ChunkIndex(
              endOffset,
              isTombstoneMarkExpired()
                  ? new ChunkIndex.TombstoneMark(endOffset, environment.loop().getWallClockMillis())
                  : previous.tombstoneMark(),
              List.copyOf(chunks)));
      end("completed");
    } else {
      copying = true;
      nextOffset = 0;
      readBatches();
    }
  }

  private void appendChunk() {
    if (writer.getSizeBytes() > 0) {
      ByteBuffer bytes = writer.finish();
      RecordBatch batch = new RecordBatch().wrap(bytes, 0);
      chunks.add(
          new ChunkIndex.Chunk(
              log.appendChunk(bytes),
              batch.getSizeBytes(),
              batch.getEndOffset(),
              batch.getMaxTimestamp()));
      environment
          .metrics()
          .counter("onelog.stream.compaction.copied.bytes")
          .increment(batch.getSizeBytes());
      writer.clear();
    }
  }

  private void readBatches() {
    WireWriter batches = new WireWriter();
    ChunkIndex.Chunk chunk = previous.findChunk(nextOffset);
    if (chunk != null) {
      chunk.readBatch(
          replica, batch -> resumeWith(batch == null ? batches : batches.writeRaw(batch)));
      return;
    }
    nextOffset = Math.max(nextOffset, previous.endOffset());
    replica.readRecords(
        nextOffset,
        config.chunkBytes(),
        IoClass.HISTORICAL,
        new ReadListener() {
          @Override
          public boolean visitEntry(Entry entry) {
            batches.writeRaw(entry.sliceRecords());
            return true;
          }

          @Override
          public void onReadCompleted(long readEndOffset) {
            resumeWith(batches);
          }

          @Override
          public void onReadFailed() {
            resumeWith(batches);
          }
        });
  }

  private void resumeWith(WireWriter batches) {
    if (batches.getSize() == 0) {
      end("aborted");
    } else {
      reader.wrap(batches.getView(), nextOffset);
      environment.loop().execute(this::processRecords);
    }
  }

  private void end(String outcome) {
    environment
        .metrics()
        .counter("onelog.stream.compaction.passes", "outcome", outcome)
        .increment();
    endListener.run();
  }
}

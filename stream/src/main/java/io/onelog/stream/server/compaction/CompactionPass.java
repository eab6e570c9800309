package io.onelog.stream.server.compaction;

import io.onelog.core.Environment;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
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
 *   <li>It reads the records from the last pass's end offset to its own, to find the {@link
 *       SupersededRecords}. If their keys exceed the memory limit, it reads them and the last
 *       pass's chunks once for each range of keys.
 *   <li>It reads those chunks and records again, and appends the survivors as new chunks.
 *   <li>It appends the new {@link CompactedChunkIndex}.
 * </ol>
 *
 * <p>Only the last step changes the state. A pass that loses its leadership, is overtaken by the
 * log start, or meets an unreadable entry, ends and leaves chunks that nothing refers to. It pauses
 * while the shard refuses writes.
 */
final class CompactionPass {
  private static final Duration WRITABILITY_POLL_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_WRITABILITY_POLLS = 500;

  /** Keeps the encoded index within the size limit of an entry. */
  private static final int MAX_CHUNK_COUNT = 100_000;

  private enum Phase {
    READ_NEW_KEYS,
    READ_OLD_KEYS,
    COPY
  }

  private final Environment environment;
  private final CompactionConfig config;
  private final RecordReader reader;
  private final Replica replica;
  private final CompactionLog log;
  private final StreamConfig stream;
  private final Runnable endListener;
  private final int leaderEpoch;
  private final long nowMillis;

  /** The records from here on may have been appended within the retention time. */
  private final long recentOffset;

  private final CompactedChunkIndex previous;
  private final long endOffset;
  private final SupersededRecords superseded;
  private final SparseBatchWriter writer = new SparseBatchWriter();
  private final List<CompactedChunkIndex.CompactedChunk> chunks = new ArrayList<>();
  private Phase phase = Phase.READ_NEW_KEYS;
  private long nextOffset;
  private int oldRecordIndex;
  private int writabilityPollCount;

  CompactionPass(
      Environment environment,
      CompactionConfig config,
      RecordReader reader,
      Replica replica,
      CompactionLog log,
      StreamConfig stream,
      CompactedChunkIndex previous,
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
    nowMillis = environment.loop().getClock().getAgreedMillis();
    recentOffset = log.findOffsetAppendedSince(nowMillis - stream.retentionMs());
    this.previous = previous;
    superseded =
        new SupersededRecords(
            previous.endOffset(),
            Math.toIntExact(endOffset - previous.endOffset()),
            config.maxKeyBytes(),
            environment.loop().getRandom().nextLong());
  }

  void start() {
    startPhase(Phase.READ_NEW_KEYS);
  }

  /** Processes about one chunk of records, and arranges its own next call. */
  private void processRecords() {
    if (!replica.isLeader()
        || replica.getLeaderEpoch() != leaderEpoch
        || replica.getLogStartOffset() > previous.endOffset()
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
      if (nextOffset >= (phase == Phase.READ_OLD_KEYS ? getOldEndOffset() : endOffset)) {
        endPhase();
        return;
      }
      if (!reader.next()) {
        readBatches();
        return;
      }
      processedBytes += reader.getBody().getLength();
      nextOffset = reader.getOffset() + 1;
      if (!processRecord()) {
        return;
      }
    }
    environment.loop().schedule(Duration.ZERO, this::processRecords);
  }

  /** Returns false if it has started another phase or ended the pass. */
  private boolean processRecord() {
    if (phase == Phase.READ_OLD_KEYS) {
      superseded.addOldRecord(reader, oldRecordIndex++);
    } else if (phase == Phase.READ_NEW_KEYS && !superseded.addNewRecord(reader)) {
      startPhase(Phase.READ_NEW_KEYS);
      return false;
    } else if (phase == Phase.COPY && shouldKeepRecord()) {
      // Such a record was written before the stream became compacted.
      if (reader.getBody().getLength() > SparseBatchWriter.MAX_RECORD_BYTES) {
        end("oversized_record");
        return false;
      }
      if (writer.getSizeBytes() >= config.chunkBytes() || !writer.canAppend(reader)) {
        appendChunk();
      }
      writer.appendRecord(reader);
    }
    return true;
  }

  private boolean shouldKeepRecord() {
    boolean isSuperseded =
        reader.getOffset() < previous.endOffset()
            ? superseded.isOldRecordSuperseded(reader, oldRecordIndex++)
            : superseded.isNewRecordSuperseded(reader.getOffset());
    // A record without a timestamp has no age, and never expires.
    long ageMillis = reader.getTimestamp() < 0 ? -1 : nowMillis - reader.getTimestamp();
    boolean isExpiredTombstone =
        reader.getValue().isNull()
            && reader.getOffset() < previous.tombstoneMark().offset()
            && isTombstoneMarkExpired();
    boolean isExpired =
        stream.cleanup().policy() == CleanupConfig.Policy.COMPACT_AND_DELETE
            && stream.retentionMs() != StreamConfig.UNLIMITED
            && ageMillis > stream.retentionMs()
            && reader.getOffset() < recentOffset;
    return !isExpiredTombstone && !isExpired && !isSuperseded;
  }

  private boolean isTombstoneMarkExpired() {
    return previous.tombstoneMark().offset() == 0
        || nowMillis - previous.tombstoneMark().timeMillis()
            >= stream.cleanup().tombstoneRetentionMs();
  }

  private long getOldEndOffset() {
    return previous.chunks().isEmpty() ? 0 : previous.chunks().getLast().endOffset();
  }

  private void startPhase(Phase newPhase) {
    phase = newPhase;
    nextOffset = phase == Phase.READ_NEW_KEYS ? previous.endOffset() : 0;
    oldRecordIndex = 0;
    reader.wrap(ByteBuffer.allocate(0));
    environment.loop().execute(this::processRecords);
  }

  private void endPhase() {
    switch (phase) {
      case READ_NEW_KEYS -> startPhase(superseded.isLastRange() ? Phase.COPY : Phase.READ_OLD_KEYS);
      case READ_OLD_KEYS -> {
        superseded.startNextRange();
        startPhase(Phase.READ_NEW_KEYS);
      }
      case COPY -> {
        appendChunk();
        CompactedChunkIndex.TombstoneMark mark =
            isTombstoneMarkExpired()
                ? new CompactedChunkIndex.TombstoneMark(
                    endOffset, environment.loop().getClock().getTimeMillis())
                : previous.tombstoneMark();
        log.appendChunkIndex(
            new CompactedChunkIndex(previous.startOffset(), endOffset, mark, List.copyOf(chunks)));
        end("completed");
      }
    }
  }

  private void appendChunk() {
    if (writer.getSizeBytes() > 0) {
      long entryIndex = log.appendChunk(writer.finish());
      chunks.add(
          new CompactedChunkIndex.CompactedChunk(
              entryIndex, writer.getSizeBytes(), writer.getEndOffset(), writer.getMaxTimestamp()));
      environment
          .metrics()
          .counter("onelog.stream.compaction.copied.bytes")
          .increment(writer.getSizeBytes());
      writer.clear();
    }
  }

  private void readBatches() {
    WireWriter batches = new WireWriter();
    CompactedChunkIndex.CompactedChunk chunk = previous.findChunk(nextOffset);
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
      environment
          .metrics()
          .counter("onelog.stream.compaction.read.bytes")
          .increment(batches.getSize());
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

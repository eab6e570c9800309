package io.onelog.stream.server.compaction;

import io.onelog.core.Environment;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.AgeReference;
import io.onelog.replication.ReadIsolation;
import io.onelog.replication.ReadListener;
import io.onelog.replication.RemovedRecords;
import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.state.RecordTimes;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One pass over a shard, on its leader.
 *
 * <ol>
 *   <li>It reads the records from the last pass's end offset to its own, to find the {@link
 *       SupersededRecords}. If their keys exceed the memory limit, it reads them and the last
 *       pass's chunks once for each range of keys.
 *   <li>Unless all of them fit the disks, it reads them to measure the survivors, and ends if these
 *       do not fit.
 *   <li>It reads those chunks and records again, and appends the survivors as new chunks.
 *   <li>It appends its {@link PassResult}.
 * </ol>
 *
 * <p>Only the last step changes what is served. A pass that loses its leadership, is overtaken by
 * the log start or by a change of settings, or meets an unreadable entry, ends. The next attempt
 * continues behind its chunks, unless the settings have changed. It pauses while the shard refuses
 * writes.
 */
final class CompactionPass {
  private static final Duration WRITABILITY_POLL_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_WRITABILITY_POLLS = 500;

  enum PassOutcome {
    COMPLETED,
    /** Failed before it had copied a record. */
    CANCELLED,
    /** Failed in a way that makes a repetition expensive. */
    FAILED
  }

  private enum Phase {
    READ_NEW_KEYS,
    READ_OLD_KEYS,
    MEASURE,
    COPY
  }

  /**
   * The rest of {@code pass}, which was due at {@code logStartOffset} and extends {@code previous}.
   */
  record Plan(PassResult previous, long logStartOffset, UnfinishedPass pass) {
    RemovalAges getAges() {
      return pass.start().ages();
    }
  }

  private final Environment environment;
  private final CompactionConfig config;
  private final RecordReader reader;
  private final Replica replica;
  private final CompactionLog log;
  private final Plan plan;

  private final Consumer<PassOutcome> endListener;

  private final int leaderEpoch;
  private final AgeReference now;

  /** The records from here on may have been appended within the retention time. */
  private final long recentOffset;

  private final CompactedChunkIndex previous;
  private final long endOffset;

  /** An earlier attempt has copied the records below it. */
  private final long resumeOffset;

  private final SupersededRecords superseded;
  private final ChunkWriter writer;

  /** The append times of the records in {@link #reader}. */
  private final RecordTimes times = new RecordTimes();

  private RemovedRecords removed = RemovedRecords.NONE;
  private boolean isReadingChunk;
  private Phase phase = Phase.READ_NEW_KEYS;
  private long nextOffset;

  /**
   * The end of this phase's last read of the log, which may follow its last record after an
   * accepted loss.
   */
  private long batchesEndOffset;

  private int oldRecordIndex;
  private int writabilityPollCount;

  /** The chunk bytes that the records counted in this phase would take. */
  private long measuredBytes;

  /** An upper bound of the bytes that the copy writes. */
  private long resultBytes;

  CompactionPass(
      Environment environment,
      CompactionConfig config,
      RecordReader reader,
      ChunkWriter writer,
      Replica replica,
      CompactionLog log,
      Plan plan,
      Consumer<PassOutcome> endListener) {
    this.environment = environment;
    this.config = config;
    this.reader = reader;
    this.replica = replica;
    this.log = log;
    this.writer = writer;
    this.plan = plan;
    this.endOffset = plan.pass().start().pass().endOffset();
    this.resumeOffset = plan.pass().getResumeOffset();
    this.endListener = endListener;
    leaderEpoch = replica.getLeaderEpoch();
    now = environment.loop().getClock().getRetentionReference();
    recentOffset = log.findOffsetAppendedSince(now.subtractAge(plan.getAges().retentionMs()));
    previous = plan.previous().chunkIndex();
    long firstNewOffset = Math.min(replica.skipRestoreGap(previous.endOffset()), endOffset - 1);
    superseded =
        new SupersededRecords(
            firstNewOffset,
            Math.toIntExact(endOffset - firstNewOffset),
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
        || !plan.getAges().areAllowedBy(log.getConfig())) {
      abortPass();
      return;
    }
    if (!replica.isWritable()) {
      writabilityPollCount++;
      environment.loop().schedule(WRITABILITY_POLL_INTERVAL, this::processRecords);
      return;
    }
    writabilityPollCount = 0;
    // Other writes may have taken the space that the rest of the copy needs.
    if (phase == Phase.COPY
        && resultBytes - writer.getWrittenBytes() > replica.getWritableBytes()) {
      end("insufficient_space", PassOutcome.FAILED);
      return;
    }
    for (int processedBytes = 0; processedBytes < config.chunkBytes(); ) {
      if (nextOffset >= (phase == Phase.READ_OLD_KEYS ? getOldEndOffset() : endOffset)) {
        endPhase();
        return;
      }
      if (!reader.next()) {
        if (nextOffset < batchesEndOffset) {
          nextOffset = batchesEndOffset;
          continue;
        }
        readBatches();
        return;
      }
      if (isReadingChunk && reader.getOffset() >= previous.endOffset()) {
        nextOffset = previous.endOffset();
        reader.wrap(ByteBuffer.allocate(0));
        continue;
      }
      if (reader.getOffset() >= endOffset) {
        endPhase();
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
    if (phase == Phase.READ_NEW_KEYS
        || (phase == Phase.MEASURE && shouldKeepRecord() && reader.getOffset() >= resumeOffset)) {
      measuredBytes += ChunkWriter.estimateRecordBytes(reader);
    }
    if (phase == Phase.READ_OLD_KEYS) {
      superseded.addOldRecord(reader, oldRecordIndex++);
    } else if (phase == Phase.READ_NEW_KEYS && !superseded.addNewRecord(reader)) {
      startPhase(Phase.READ_NEW_KEYS);
      return false;
    } else if (phase == Phase.COPY && !copyOrRemoveRecord()) {
      end("oversized_record", PassOutcome.FAILED);
      return false;
    }
    return true;
  }

  /** Returns false if the record must be kept and is too large. */
  private boolean copyOrRemoveRecord() {
    if (shouldKeepRecord()) {
      return reader.getOffset() < resumeOffset
          || writer.tryAddRecord(reader, times.getAppendTime(reader.getOffset()));
    }
    if (reader.getOffset() < replica.getLogStartOffset()) {
      removed = removed.mergeWith(new RemovedRecords(1, nextOffset));
    }
    return true;
  }

  private boolean shouldKeepRecord() {
    boolean isSuperseded =
        reader.getOffset() < previous.endOffset()
            ? superseded.isOldRecordSuperseded(reader, oldRecordIndex++)
            : superseded.isNewRecordSuperseded(reader.getOffset());
    long startMillis =
        times.getAppendTime(reader.getOffset()).computeLaterElapsedMillis(reader.getTimestamp());
    // A record of an earlier release may have neither time, and then never expires.
    long ageMillis = startMillis < 0 ? -1 : now.computeAgeMillis(startMillis);
    boolean isExpiredTombstone =
        reader.getValue().isNull()
            && !reader.getKey().isNull()
            && reader.getOffset() < previous.tombstoneMark().offset()
            && isTombstoneMarkExpired();
    boolean isExpired =
        ageMillis > plan.getAges().retentionMs() && reader.getOffset() < recentOffset;
    return !isExpiredTombstone && !isExpired && !isSuperseded;
  }

  private boolean isTombstoneMarkExpired() {
    return previous.tombstoneMark().offset() == 0
        || now.computeAgeMillis(previous.tombstoneMark().timeMillis())
            >= plan.getAges().tombstoneRetentionMs();
  }

  private long getOldEndOffset() {
    return previous.chunks().isEmpty()
        ? 0
        : Math.min(previous.endOffset(), previous.chunks().getLast().endOffset());
  }

  private void startPhase(Phase newPhase) {
    phase = newPhase;
    if (phase == Phase.COPY && plan.pass().chunks().isEmpty()) {
      log.appendPassStart(plan.pass().start());
    }
    measuredBytes = 0;
    nextOffset = phase == Phase.READ_NEW_KEYS ? previous.endOffset() : 0;
    batchesEndOffset = 0;
    oldRecordIndex = 0;
    reader.wrap(ByteBuffer.allocate(0));
    environment.loop().execute(this::processRecords);
  }

  private void endPhase() {
    switch (phase) {
      case READ_NEW_KEYS -> {
        resultBytes = previous.sumBytesUpTo(Long.MAX_VALUE) + measuredBytes;
        Phase afterLastRange =
            resultBytes <= replica.getWritableBytes() ? Phase.COPY : Phase.MEASURE;
        startPhase(superseded.isLastRange() ? afterLastRange : Phase.READ_OLD_KEYS);
      }
      case READ_OLD_KEYS -> {
        superseded.startNextRange();
        startPhase(Phase.READ_NEW_KEYS);
      }
      case MEASURE -> {
        resultBytes = measuredBytes;
        if (measuredBytes <= replica.getWritableBytes()) {
          startPhase(Phase.COPY);
        } else {
          end("insufficient_space", PassOutcome.FAILED);
        }
      }
      case COPY -> completePass();
    }
  }

  private void completePass() {
    long logStartOffset = replica.getLogStartOffset();
    CompactedChunkIndex.TombstoneMark mark =
        isTombstoneMarkExpired()
            ? new CompactedChunkIndex.TombstoneMark(
                logStartOffset, environment.loop().getClock().getAppendTime().elapsedMillis())
            : previous.tombstoneMark();
    // An advance of the log start has counted the removals of the earlier passes.
    RemovedRecords uncounted =
        logStartOffset == plan.logStartOffset()
            ? removed.mergeWith(plan.previous().removed())
            : removed;
    List<CompactedChunkIndex.CompactedChunk> chunks =
        Stream.concat(plan.pass().chunks().stream(), writer.finishChunks().stream()).toList();
    log.appendPassResult(
        writer.getPass(),
        new PassResult(
            new CompactedChunkIndex(previous.startOffset(), endOffset, mark, chunks),
            plan.getAges(),
            uncounted));
    end("completed", PassOutcome.COMPLETED);
  }

  private void readBatches() {
    WireWriter batches = new WireWriter();
    times.clear();
    CompactedChunkIndex.CompactedChunk chunk = previous.findChunk(nextOffset);
    isReadingChunk = chunk != null && nextOffset < previous.endOffset();
    if (chunk != null && isReadingChunk) {
      chunk.readContents(
          replica,
          contents -> {
            if (contents == null) {
              abortPass();
            } else if (contents.batches().hasRemaining()) {
              addEntry(contents.toEntry(chunk), batches);
              resumeWith(batches);
            } else {
              nextOffset = Math.min(chunk.endOffset(), previous.endOffset());
              environment.loop().execute(this::processRecords);
            }
          });
      return;
    }
    nextOffset = Math.max(nextOffset, previous.endOffset());
    VisibleRecords.ofOriginals(replica, ReadIsolation.COMMITTED)
        .readRecords(
            nextOffset,
            config.chunkBytes(),
            IoClass.HISTORICAL,
            new ReadListener() {
              @Override
              public boolean visitEntry(Entry entry) {
                addEntry(entry, batches);
                return true;
              }

              @Override
              public void onReadCompleted(long readEndOffset) {
                batchesEndOffset = readEndOffset;
                resumeWith(batches);
              }

              @Override
              public void onReadFailed() {
                resumeWith(batches);
              }
            });
  }

  private void addEntry(Entry entry, WireWriter batches) {
    if (entry.getRecordsLength() > 0) {
      times.addEntry(entry);
      batches.writeRaw(entry.sliceRecords());
    }
  }

  private void resumeWith(WireWriter batches) {
    if (batches.getSize() == 0) {
      abortPass();
    } else {
      environment
          .metrics()
          .counter("onelog.stream.compaction.read.bytes")
          .increment(batches.getSize());
      reader.wrap(batches.getView(), nextOffset);
      environment.loop().execute(this::processRecords);
    }
  }

  private void abortPass() {
    end("aborted", writer.getChunkCount() > 0 ? PassOutcome.FAILED : PassOutcome.CANCELLED);
  }

  private void end(String metricLabel, PassOutcome outcome) {
    environment
        .metrics()
        .counter("onelog.stream.compaction.passes", "outcome", metricLabel)
        .increment();
    endListener.accept(outcome);
  }
}

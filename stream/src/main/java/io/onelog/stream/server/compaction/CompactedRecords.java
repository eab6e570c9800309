package io.onelog.stream.server.compaction;

import io.onelog.core.loop.EventLoop;
import io.onelog.replication.EntryVisitor;
import io.onelog.replication.ReadListener;
import io.onelog.replication.RecordSource;
import io.onelog.replication.Replica;
import io.onelog.replication.remote.PrefetchStatus;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.SparseBatchWriter;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/**
 * The records of a compacted shard: chunks below the log start, and the log from there on. A chunk
 * is presented as an entry. Compaction does not raise the first offset, whichever records remain.
 */
public final class CompactedRecords implements RecordSource {
  private final EventLoop loop;
  private final Replica log;
  private final CompactedChunkIndex chunkIndex;
  private final RecordReader reader;

  /** Creates a view that should not be kept for long: a later pass makes its reads fail. */
  public CompactedRecords(
      EventLoop loop, Replica log, CompactedChunkIndex chunkIndex, RecordReader reader) {
    this.reader = reader;
    this.loop = loop;
    this.log = log;
    this.chunkIndex = chunkIndex;
  }

  @Override
  public RecordSource getOriginals() {
    return log;
  }

  @Override
  public long getCommitOffset() {
    return log.getCommitOffset();
  }

  @Override
  public long getLogStartOffset() {
    return chunkIndex.startOffset();
  }

  @Override
  public long readCachedRecords(long offset, int maxBytes, EntryVisitor visitor) {
    return offset < log.getLogStartOffset()
        ? CACHE_MISS
        : log.readCachedRecords(offset, maxBytes, visitor);
  }

  @Override
  public void readRecords(long offset, int maxBytes, IoClass ioClass, ReadListener listener) {
    CompactedChunkIndex.CompactedChunk chunk = chunkIndex.findChunk(offset);
    long logStartOffset = log.getLogStartOffset();
    if (offset >= logStartOffset) {
      log.readRecords(offset, maxBytes, ioClass, listener);
    } else if (isOutdated()) {
      loop.execute(listener::onReadFailed);
    } else if (chunk == null) {
      log.readRecords(logStartOffset, maxBytes, ioClass, listener);
    } else {
      chunk.readContents(
          log,
          contents -> {
            if (contents == null) {
              listener.onReadFailed();
            } else if (!contents.batches().hasRemaining()) {
              readRecords(Math.min(chunk.endOffset(), logStartOffset), maxBytes, ioClass, listener);
            } else if (chunk.endOffset() <= logStartOffset) {
              visitChunk(chunk, contents, listener);
            } else if (!visitChunkPart(
                chunk,
                contents.times(),
                reader.wrap(contents.batches(), offset),
                logStartOffset,
                listener)) {
              readRecords(logStartOffset, maxBytes, ioClass, listener);
            }
          });
    }
  }

  private static void visitChunk(
      CompactedChunkIndex.CompactedChunk chunk, ChunkContents contents, ReadListener listener) {
    listener.visitEntry(contents.toEntry(chunk));
    listener.onReadCompleted(chunk.endOffset());
  }

  /**
   * Visits the {@code records} below {@code logStartOffset}, and returns whether there are any. The
   * later ones would make the reader skip records that the log holds for it.
   */
  private static boolean visitChunkPart(
      CompactedChunkIndex.CompactedChunk chunk,
      ByteBuffer times,
      RecordReader records,
      long logStartOffset,
      ReadListener listener) {
    SparseBatchWriter writer = new SparseBatchWriter();
    while (records.next() && records.getOffset() < logStartOffset) {
      writer.appendRecord(records);
    }
    records.releaseBuffer();
    if (writer.getSizeBytes() == 0) {
      return false;
    }
    visitChunk(
        new CompactedChunkIndex.CompactedChunk(
            chunk.entryIndex(),
            writer.getSizeBytes(),
            writer.getEndOffset(),
            writer.getMaxTimestamp()),
        new ChunkContents(times, writer.finish()),
        listener);
    return true;
  }

  @Override
  public PrefetchStatus prefetchRecords(long offset, int maxBytes, Runnable onChange) {
    return log.prefetchRecords(offset, maxBytes, onChange);
  }

  @Override
  public void findOffsetByTimestamp(long timestampMillis, LongConsumer callback) {
    long offset = chunkIndex.startOffset();
    for (CompactedChunkIndex.CompactedChunk chunk : chunkIndex.chunks()) {
      if (offset >= log.getLogStartOffset()) {
        break;
      }
      if (chunk.maxTimestamp() >= timestampMillis) {
        long chunkOffset = offset;
        loop.execute(() -> callback.accept(chunkOffset));
        return;
      }
      offset = chunk.endOffset();
    }
    if (isOutdated()) {
      loop.execute(() -> callback.accept(OFFSET_UNAVAILABLE));
    } else {
      log.findOffsetByTimestamp(timestampMillis, callback);
    }
  }

  /** A replica that is replaying or catching up may know a log start but not its chunks. */
  private boolean isOutdated() {
    return chunkIndex.endOffset() < log.getLogStartOffset();
  }
}

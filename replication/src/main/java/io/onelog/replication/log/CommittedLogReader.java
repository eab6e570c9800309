package io.onelog.replication.log;

import io.onelog.core.loop.EventLoop;
import io.onelog.replication.EntryVisitor;
import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import io.onelog.storage.ShardLog;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Implements the reads of {@link Replica}, which see only committed entries. */
public final class CommittedLogReader {
  private final EventLoop loop;
  private final ReplicaLog replicaLog;
  private final ShardLog log;
  private final Entry cachedEntry = new Entry();

  public CommittedLogReader(EventLoop loop, ReplicaLog replicaLog) {
    this.loop = loop;
    this.replicaLog = replicaLog;
    this.log = replicaLog.getStoredLog();
  }

  /** See {@link Replica#readCachedRecords}. */
  public long readCachedRecords(long offset, int maxBytes, EntryVisitor visitor) {
    long commitOffset = log.getCommitOffset();
    if (offset >= commitOffset) {
      return offset;
    }
    long index = log.findCachedIndex(offset);
    if (index == ShardLog.NO_INDEX) {
      return Replica.CACHE_MISS;
    }
    long nextOffset = offset;
    long remainingBytes = maxBytes;
    while (nextOffset < commitOffset && log.readCached(index++, cachedEntry)) {
      if (cachedEntry.getRecordCount() == 0) {
        continue;
      }
      remainingBytes -= cachedEntry.getRecordsLength();
      if (remainingBytes < 0 && nextOffset > offset) {
        break;
      }
      nextOffset = cachedEntry.getEndOffset();
      if (!visitor.visitEntry(cachedEntry)) {
        break;
      }
    }
    return nextOffset;
  }

  /** See {@link Replica#readRecords}. */
  public void readRecords(long offset, int maxBytes, IoClass ioClass, ReadListener listener) {
    if (offset >= log.getCommitOffset()) {
      loop.execute(() -> listener.onReadCompleted(offset));
      return;
    }
    new RepairingRead(
            callback -> log.readByOffset(offset, maxBytes, ioClass, callback),
            entries -> listener.onReadCompleted(visitCommitted(entries, offset, listener)),
            listener::onReadFailed,
            listener::onReadFailed)
        .startRead();
  }

  /** See {@link Replica#findOffsetByTimestamp}. */
  public void findOffsetByTimestamp(long timestampMillis, LongConsumer offsetCallback) {
    long startOffset = replicaLog.getLogStartOffset();
    new RepairingRead(
            callback ->
                log.findByTimestamp(timestampMillis, startOffset, IoClass.REDELIVERY, callback),
            entries -> {
              Entry entry = new Entry().wrap(entries, entries.position());
              offsetCallback.accept(
                  entry.getIndex() > log.getCommitIndex()
                      ? Replica.OFFSET_NOT_FOUND
                      : Math.max(entry.getBaseOffset(), startOffset));
            },
            () -> offsetCallback.accept(Replica.OFFSET_NOT_FOUND),
            () -> offsetCallback.accept(Replica.OFFSET_UNAVAILABLE))
        .startRead();
  }

  /** See {@link Replica#readState}. */
  public void readState(long index, Consumer<@Nullable ByteBuffer> stateCallback) {
    Runnable failureHandler = () -> stateCallback.accept(null);
    if (index > log.getCommitIndex()) {
      loop.execute(failureHandler);
      return;
    }
    new RepairingRead(
            callback -> log.readByIndex(index, 1, IoClass.HISTORICAL, callback),
            entries ->
                stateCallback.accept(new Entry().wrap(entries, entries.position()).sliceState()),
            failureHandler,
            failureHandler)
        .startRead();
  }

  private long visitCommitted(ByteBuffer entries, long offset, EntryVisitor visitor) {
    long nextOffset = offset;
    for (EntryCursor cursor = new EntryCursor(entries); cursor.advance(); ) {
      Entry entry = cursor.getEntry();
      if (entry.getIndex() > log.getCommitIndex()) {
        break;
      }
      nextOffset = entry.getEndOffset();
      if (entry.getRecordCount() > 0 && !visitor.visitEntry(entry)) {
        break;
      }
    }
    return nextOffset;
  }

  /** A read that is repeated after each successful repair. */
  private final class RepairingRead implements ReadCallback {
    private final Consumer<ReadCallback> starter;
    private final Consumer<ByteBuffer> entriesHandler;
    private final Runnable notFoundHandler;
    private final Runnable damageHandler;

    RepairingRead(
        Consumer<ReadCallback> starter,
        Consumer<ByteBuffer> entriesHandler,
        Runnable notFoundHandler,
        Runnable damageHandler) {
      this.starter = starter;
      this.entriesHandler = entriesHandler;
      this.notFoundHandler = notFoundHandler;
      this.damageHandler = damageHandler;
    }

    void startRead() {
      starter.accept(this);
    }

    @Override
    public void onEntries(ByteBuffer entries) {
      entriesHandler.accept(entries);
    }

    @Override
    public void onNotFound() {
      notFoundHandler.run();
    }

    @Override
    public void onDamaged(long firstIndex, long lastIndex) {
      replicaLog.getRepairer().repairEntries(firstIndex, lastIndex, this::onRepairEnded);
    }

    private void onRepairEnded(LogRepairer.Outcome outcome) {
      if (outcome == LogRepairer.Outcome.REPAIRED) {
        startRead();
      } else {
        damageHandler.run();
      }
    }
  }
}

package io.onelog.replication.log;

import io.onelog.core.loop.EventLoop;
import io.onelog.replication.EntryVisitor;
import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.replication.remote.PrefetchStatus;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import io.onelog.storage.ShardLog;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Implements the reads of {@link Replica}, which see only committed entries. Those that have left
 * the disk come from the object store.
 */
public final class CommittedLogReader {
  private final EventLoop loop;
  private final ReplicaLog replicaLog;
  private final ShardLog log;
  private final RemoteTier remoteTier;
  private final Entry cachedEntry = new Entry();

  public CommittedLogReader(EventLoop loop, ReplicaLog replicaLog) {
    this.loop = loop;
    this.replicaLog = replicaLog;
    this.log = replicaLog.getStoredLog();
    this.remoteTier = replicaLog.getRemoteTier();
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
    Consumer<ByteBuffer> entriesHandler =
        entries -> listener.onReadCompleted(visitCommitted(entries, offset, listener));
    if (isEvicted(offset)) {
      remoteTier.readByOffset(
          offset,
          maxBytes,
          ioClass,
          new ReadHandlers(
              entries -> {
                remoteTier.chargeRead(ioClass, entries.remaining());
                entriesHandler.accept(entries);
              },
              listener::onReadFailed,
              listener::onReadFailed));
      return;
    }
    Runnable notFoundHandler =
        () -> {
          if (isEvicted(offset)) {
            readRecords(offset, maxBytes, ioClass, listener);
          } else {
            listener.onReadFailed();
          }
        };
    new RepairingRead(
            callback -> log.readByOffset(offset, maxBytes, ioClass, callback),
            new ReadHandlers(entriesHandler, notFoundHandler, listener::onReadFailed))
        .startRead();
  }

  /** See {@link Replica#prefetchRecords}. */
  public PrefetchStatus prefetchRecords(long offset, int maxBytes, Runnable onChange) {
    return isEvicted(offset)
        ? remoteTier.prefetch(offset, maxBytes, onChange)
        : PrefetchStatus.READY;
  }

  /** Returns whether only the object store holds the record at {@code offset}. */
  private boolean isEvicted(long offset) {
    return offset < log.getStartOffset()
        && offset >= Math.max(replicaLog.getLogStartOffset(), remoteTier.getFirstOffset());
  }

  /** See {@link Replica#findOffsetByTimestamp}. */
  public void findOffsetByTimestamp(long timestampMillis, LongConsumer offsetCallback) {
    long startOffset = replicaLog.getLogStartOffset();
    long localStartOffset = log.getStartOffset();
    Runnable localSearch =
        () -> searchDisk(timestampMillis, startOffset, localStartOffset, offsetCallback);
    if (startOffset < remoteTier.getFirstOffset()) {
      loop.execute(() -> offsetCallback.accept(Replica.OFFSET_UNAVAILABLE));
    } else if (isEvicted(startOffset)) {
      remoteTier.findByTimestamp(
          timestampMillis,
          startOffset,
          new ReadHandlers(
              entries -> offsetCallback.accept(findCommittedOffset(entries, startOffset)),
              localSearch,
              () -> offsetCallback.accept(Replica.OFFSET_UNAVAILABLE)));
    } else {
      localSearch.run();
    }
  }

  /** Starts over if records from {@code localStartOffset} on have left the disk meanwhile. */
  private void searchDisk(
      long timestampMillis, long startOffset, long localStartOffset, LongConsumer offsetCallback) {
    LongConsumer resultHandler =
        offset -> {
          if (log.getStartOffset() > Math.max(localStartOffset, replicaLog.getLogStartOffset())) {
            findOffsetByTimestamp(timestampMillis, offsetCallback);
          } else {
            offsetCallback.accept(offset);
          }
        };
    new RepairingRead(
            callback ->
                log.findByTimestamp(timestampMillis, startOffset, IoClass.REDELIVERY, callback),
            new ReadHandlers(
                entries -> resultHandler.accept(findCommittedOffset(entries, startOffset)),
                () -> resultHandler.accept(Replica.OFFSET_NOT_FOUND),
                () -> offsetCallback.accept(Replica.OFFSET_UNAVAILABLE)))
        .startRead();
  }

  private long findCommittedOffset(ByteBuffer entries, long startOffset) {
    Entry entry = new Entry().wrap(entries, entries.position());
    return entry.getIndex() > log.getCommitIndex()
        ? Replica.OFFSET_NOT_FOUND
        : Math.max(entry.getBaseOffset(), startOffset);
  }

  /** See {@link Replica#readState}. */
  public void readState(long index, Consumer<@Nullable ByteBuffer> stateCallback) {
    Consumer<@Nullable ByteBuffer> entriesCallback =
        entries -> {
          Entry entry = entries == null ? null : new Entry().wrap(entries, entries.position());
          // The object store answers for a deleted entry with the next one.
          stateCallback.accept(
              entry == null || entry.getIndex() != index ? null : entry.sliceState());
        };
    if (index > log.getCommitIndex()) {
      loop.execute(() -> stateCallback.accept(null));
    } else if (index < log.getFirstIndex() && index <= remoteTier.getIndex().getLastIndex()) {
      remoteTier.readByIndex(index, 1, ReadHandlers.adapt(entriesCallback));
    } else {
      readLocalEntries(
          read -> log.readByIndex(index, 1, IoClass.HISTORICAL, read), entriesCallback);
    }
  }

  /** Gives {@code callback} the result of the disk read that {@code starter} starts, or null. */
  public void readLocalEntries(
      Consumer<ReadCallback> starter, Consumer<@Nullable ByteBuffer> callback) {
    new RepairingRead(starter, ReadHandlers.adapt(callback)).startRead();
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
    private final ReadHandlers handlers;

    RepairingRead(Consumer<ReadCallback> starter, ReadHandlers handlers) {
      this.starter = starter;
      this.handlers = handlers;
    }

    void startRead() {
      starter.accept(this);
    }

    @Override
    public void onEntries(ByteBuffer entries) {
      handlers.onEntries(entries);
    }

    @Override
    public void onNotFound() {
      handlers.onNotFound();
    }

    @Override
    public void onDamaged(long firstIndex, long lastIndex) {
      replicaLog.getRepairer().repairEntries(firstIndex, lastIndex, this::onRepairEnded);
    }

    private void onRepairEnded(LogRepairer.Outcome outcome) {
      if (outcome == LogRepairer.Outcome.REPAIRED) {
        startRead();
      } else {
        handlers.damageHandler().run();
      }
    }
  }
}

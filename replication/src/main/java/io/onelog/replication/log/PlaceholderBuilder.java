package io.onelog.replication.log;

import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.AppendTime;
import io.onelog.replication.EntrySpan;
import io.onelog.replication.ShardStateMachine;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.ShardLog;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Encodes {@link EntryType#LOST} entries for a damaged range of one segment. It reads the offsets
 * of the range from the neighboring entries, and extends the range while those are damaged too.
 */
public final class PlaceholderBuilder {
  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0).asReadOnlyBuffer();

  private final ShardLog log;
  private final ShardStateMachine stateMachine;
  private final SegmentSummary segment;
  private final long minIndex;
  private final long maxIndex;
  private final Consumer<ByteBuffer> callback;
  private long firstIndex;
  private long lastIndex;

  /**
   * {@code callback} gets the entries, or an empty buffer if the offsets cannot be read.
   *
   * @param bounds the entries that may be replaced
   */
  public PlaceholderBuilder(
      ShardLog log,
      ShardStateMachine stateMachine,
      SegmentSummary segment,
      EntrySpan bounds,
      Consumer<ByteBuffer> callback) {
    this.log = log;
    this.stateMachine = stateMachine;
    this.segment = segment;
    this.minIndex = bounds.firstIndex();
    this.maxIndex = Math.min(bounds.lastIndex(), segment.lastIndex());
    this.callback = callback;
  }

  /**
   * Replaces the first unreadable entries from {@code fromIndex} to {@code toIndex}. A read error
   * is reported for the whole range of its read, so each entry is first read alone.
   */
  public void start(long fromIndex, long toIndex) {
    if (fromIndex > Math.min(toIndex, maxIndex)) {
      callback.accept(NO_BYTES);
      return;
    }
    readEntry(
        fromIndex,
        _ -> start(fromIndex + 1, toIndex),
        (_, last) -> {
          firstIndex = fromIndex;
          lastIndex = Math.clamp(last, fromIndex, maxIndex);
          findBaseOffset();
        });
  }

  private void findBaseOffset() {
    if (firstIndex <= segment.firstIndex()) {
      firstIndex = segment.firstIndex();
      findEndOffset(segment.baseOffset());
      return;
    }
    readEntry(
        firstIndex - 1,
        previous -> findEndOffset(previous.getEndOffset()),
        (first, _) -> {
          if (firstIndex == minIndex) {
            callback.accept(NO_BYTES);
          } else {
            firstIndex = Math.clamp(first, minIndex, firstIndex - 1);
            findBaseOffset();
          }
        });
  }

  private void findEndOffset(long baseOffset) {
    if (lastIndex == segment.lastIndex()) {
      callback.accept(encodeEntries(baseOffset, segment.endOffset()));
      return;
    }
    readEntry(
        lastIndex + 1,
        next -> callback.accept(encodeEntries(baseOffset, next.getBaseOffset())),
        (_, last) -> {
          if (lastIndex == maxIndex) {
            callback.accept(NO_BYTES);
          } else {
            lastIndex = Math.clamp(last, lastIndex + 1, maxIndex);
            findEndOffset(baseOffset);
          }
        });
  }

  private ByteBuffer encodeEntries(long baseOffset, long endOffset) {
    return encodeEntries(log, stateMachine, firstIndex, lastIndex, baseOffset, endOffset);
  }

  /** The last entries cover the offsets, so no prefix of them overlaps an original entry. */
  public static ByteBuffer encodeEntries(
      ShardLog log,
      ShardStateMachine stateMachine,
      long firstIndex,
      long lastIndex,
      long baseOffset,
      long endOffset) {
    WireWriter entries = new WireWriter();
    long offset = baseOffset;
    for (long index = firstIndex; index <= lastIndex; index++) {
      int offsetCount =
          (int) Math.max(0, endOffset - offset - (lastIndex - index) * Integer.MAX_VALUE);
      int epoch = log.getEpochAt(index);
      ByteBuffer batch =
          offsetCount == 0
              ? NO_BYTES
              : stateMachine.getLossRecovery().encodeEmptyBatch(offset, offsetCount, epoch);
      new Entry()
          .encode(
              entries.reserve(Entry.computeLength(0, batch.remaining())),
              EntryType.LOST,
              epoch,
              index,
              offset,
              offsetCount,
              Entry.NO_TIMESTAMP,
              AppendTime.NONE,
              NO_BYTES,
              batch);
      offset += offsetCount;
    }
    return entries.getView();
  }

  private interface DamageHandler {
    void onDamaged(long firstDamagedIndex, long lastDamagedIndex);
  }

  private void readEntry(long index, Consumer<Entry> entryHandler, DamageHandler damageHandler) {
    log.readByIndex(
        index,
        1,
        IoClass.REDELIVERY,
        new ReadCallback() {
          @Override
          public void onEntries(ByteBuffer entries) {
            entryHandler.accept(new Entry().wrap(entries, entries.position()));
          }

          @Override
          public void onNotFound() {
            callback.accept(NO_BYTES);
          }

          @Override
          public void onDamaged(long firstDamagedIndex, long lastDamagedIndex) {
            damageHandler.onDamaged(firstDamagedIndex, lastDamagedIndex);
          }
        });
  }
}

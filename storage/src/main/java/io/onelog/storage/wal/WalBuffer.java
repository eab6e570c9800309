package io.onelog.storage.wal;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.storage.Entry;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The write-ahead log's records in memory, addressed by log position. A record lives in the ring at
 * its position modulo the capacity, and stays readable until a later lap overwrites it. A record
 * that would overwrite unreleased ones waits on the heap instead, so that an append never fails.
 *
 * <p>The lock of the {@link WriteAheadLog} guards all changes. Any thread may read a pinned or
 * unreleased record without it.
 *
 * <pre>
 *  0  int32  payload length
 *  4  int8   kind
 *  5  int64  key
 * 13         payload
 * </pre>
 */
public final class WalBuffer implements TailCache {
  static final int RECORD_HEADER_BYTES = 13;

  private static final int KIND_AT = 4;
  private static final int KEY_AT = 5;

  /** A record leaves the cache this fraction of a lap early, so that a pin seldom delays a sync. */
  private static final int EVICTION_MARGIN_DIVISOR = 64;

  /** Receives a recovered record. The payload is borrowed. */
  @FunctionalInterface
  public interface RecordHandler {
    void onRecord(long position, byte kind, long key, ByteBuffer payload);
  }

  private final ByteBuffer ring;
  private final int capacity;
  private final ConcurrentSkipListMap<Long, ByteBuffer> overflow = new ConcurrentSkipListMap<>();
  private volatile long firstOverflowPosition = Long.MAX_VALUE;
  private long releasedPosition;
  private long endPosition;

  WalBuffer(ByteBuffer ring, long releasedPosition, long endPosition) {
    this.ring = ring;
    this.capacity = ring.capacity();
    this.releasedPosition = releasedPosition;
    this.endPosition = endPosition;
  }

  /** Pins nothing by itself: a loop of a running store reads through its {@link WalClient}. */
  @Override
  public boolean pinRecord(long position) {
    return position >= getFirstCachedPosition();
  }

  @Override
  public Entry wrapEntry(long position, Entry target) {
    if (position >= firstOverflowPosition) {
      ByteBuffer record = overflow.get(position);
      if (record != null) {
        return target.wrap(record, RECORD_HEADER_BYTES);
      }
      // The record has just moved, and this read makes its copy in the ring visible.
      checkInvariant(position < firstOverflowPosition, "no record at position=%d", position);
    }
    return target.wrap(ring, getRingIndex(position) + RECORD_HEADER_BYTES);
  }

  long getFirstCachedPosition() {
    return Math.min(releasedPosition, endPosition - capacity + capacity / EVICTION_MARGIN_DIVISOR);
  }

  /** Returns the position up to which the ring has room. */
  long getLimit() {
    return releasedPosition + capacity;
  }

  /** Declares that the ring may have been written up to {@code position}. */
  void extendTo(long position) {
    endPosition = position;
  }

  void putRecord(long position, byte kind, long key, ByteBuffer source, int start, int length) {
    extendTo(position + RECORD_HEADER_BYTES + length);
    ByteBuffer target = ring;
    int index = getRingIndex(position);
    if (endPosition > getLimit()) {
      target = ByteBuffer.allocate(RECORD_HEADER_BYTES + length);
      index = 0;
      overflow.put(position, target);
      firstOverflowPosition = overflow.firstKey();
    }
    target.putInt(index, length).put(index + KIND_AT, kind).putLong(index + KEY_AT, key);
    target.put(index + RECORD_HEADER_BYTES, source, start, length);
  }

  /**
   * Lets only what lies before {@code position} be overwritten, and moves waiting records in. A pin
   * may lower it, down to {@link #getFirstCachedPosition}.
   */
  void release(long position) {
    releasedPosition = position;
    while (!overflow.isEmpty()) {
      long recordPosition = overflow.firstKey();
      ByteBuffer record = overflow.firstEntry().getValue();
      if (recordPosition + record.capacity() > getLimit()) {
        return;
      }
      ring.put(getRingIndex(recordPosition), record, 0, record.capacity());
      firstOverflowPosition =
          Objects.requireNonNullElse(overflow.higherKey(recordPosition), Long.MAX_VALUE);
      overflow.pollFirstEntry();
    }
  }

  void replayFrame(FrameHeader frame, RecordHandler handler) {
    long position = frame.position() + FrameHeader.BYTES;
    while (position < frame.position() + frame.length()) {
      int index = getRingIndex(position);
      ByteBuffer payload = slicePayload(ring, index);
      handler.onRecord(position, ring.get(index + KIND_AT), ring.getLong(index + KEY_AT), payload);
      position += RECORD_HEADER_BYTES + payload.capacity();
    }
  }

  private int getRingIndex(long position) {
    return (int) (position % capacity);
  }

  private static ByteBuffer slicePayload(ByteBuffer records, int index) {
    return records.slice(index + RECORD_HEADER_BYTES, records.getInt(index));
  }
}

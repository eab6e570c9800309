package io.onelog.storage.wal;

import io.onelog.storage.Entry;
import java.nio.ByteBuffer;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * The write-ahead log's records in memory, addressed by log position. A record lives in the ring at
 * its position modulo the capacity, and stays readable until a later lap overwrites it. A record
 * that would overwrite unreleased ones waits on the heap instead, so that an append never fails.
 *
 * <pre>
 *  0  int32  payload length
 *  4  int8   kind
 *  5  int64  key
 * 13         payload
 * </pre>
 */
public final class WalBuffer {
  static final int RECORD_HEADER_BYTES = 13;

  private static final int KIND_AT = 4;
  private static final int KEY_AT = 5;

  /** Receives a recovered record. The payload is borrowed. */
  @FunctionalInterface
  public interface RecordHandler {
    void onRecord(long position, byte kind, long key, ByteBuffer payload);
  }

  private final ByteBuffer ring;
  private final int capacity;
  private final int blockSize;
  private final TreeMap<Long, ByteBuffer> overflow = new TreeMap<>();
  private long releasedPosition;
  private long endPosition;

  WalBuffer(ByteBuffer ring, int blockSize, long releasedPosition, long endPosition) {
    this.ring = ring;
    this.capacity = ring.capacity();
    this.blockSize = blockSize;
    this.releasedPosition = releasedPosition;
    this.endPosition = endPosition;
  }

  /** Returns whether the record at {@code position} is still in memory. */
  public boolean contains(long position) {
    // The open frame may be padded up to a block boundary.
    return position >= Math.min(releasedPosition, endPosition + blockSize - capacity);
  }

  /** Points {@code target} at the payload of a record that {@link #contains} is true for. */
  public Entry wrapEntry(long position, Entry target) {
    ByteBuffer record = overflow.isEmpty() ? null : overflow.get(position);
    return record == null
        ? target.wrap(ring, getRingIndex(position) + RECORD_HEADER_BYTES)
        : target.wrap(record, RECORD_HEADER_BYTES);
  }

  /**
   * Returns a function from the position of any unreleased record that exists now to its payload.
   * Other threads may use it until the record is released.
   */
  public LongFunction<ByteBuffer> createPayloadReader() {
    TreeMap<Long, ByteBuffer> overflowCopy = new TreeMap<>(overflow);
    return position -> {
      ByteBuffer record = overflowCopy.isEmpty() ? null : overflowCopy.get(position);
      return record == null ? slicePayload(ring, getRingIndex(position)) : slicePayload(record, 0);
    };
  }

  ByteBuffer getRing() {
    return ring;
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
    }
    target.putInt(index, length).put(index + KIND_AT, kind).putLong(index + KEY_AT, key);
    target.put(index + RECORD_HEADER_BYTES, source, start, length);
  }

  /** Lets everything before {@code position} be overwritten, and moves waiting records in. */
  void release(long position) {
    releasedPosition = position;
    while (!overflow.isEmpty()) {
      long recordPosition = overflow.firstKey();
      ByteBuffer record = overflow.firstEntry().getValue();
      if (recordPosition + record.capacity() > getLimit()) {
        return;
      }
      ring.put(getRingIndex(recordPosition), record, 0, record.capacity());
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

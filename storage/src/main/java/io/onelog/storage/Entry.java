package io.onelog.storage;

import io.onelog.core.time.AppendTime;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A reusable view of one encoded log entry, and its encoder. The write-ahead log, the segments and
 * the replication protocol all carry this encoding. No method but {@link #encode} and the {@code
 * copy} methods changes a buffer's position, and those change only the target's.
 *
 * <pre>
 *  0  int32  length of the whole entry
 *  4  int32  CRC32C of everything from byte 8 on
 *  8  int8   format version
 *  9  int8   type
 * 10  int16  flags: 1 if the append starts the expiry of the records
 * 12  int32  leader epoch
 * 16  int64  index, from 1
 * 24  int64  base offset: the first record's offset, or the next one if there is no record
 * 32  int64  greatest record timestamp, or NO_TIMESTAMP
 * 40  int32  record count
 * 44  int32  state length
 * 48  int64  cluster time of the append
 * 56  int64  elapsed time of the append
 * 64         state bytes, then Kafka v2 record batches up to the end
 * </pre>
 *
 * <p>The header of version 1 ends at byte 48, and its greatest timestamp serves as both times. Such
 * entries are read in place, because rewriting the logs would take as long as copying them.
 */
public final class Entry {
  /** The length of the header that {@link #encode} writes. */
  public static final int HEADER_BYTES = 64;

  /** The length of the fields that all versions have, which {@link #isValidHeader} reads. */
  public static final int MIN_HEADER_BYTES = 48;

  public static final long NO_TIMESTAMP = -1;

  /** An empty part of an entry. */
  public static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0).asReadOnlyBuffer();

  private static final byte FORMAT_VERSION = 2;
  private static final byte UNTIMED_VERSION = 1;
  private static final short STARTS_EXPIRY_FLAG = 1;
  private static final int CHECKSUM_AT = 4;
  private static final int VERSION_AT = 8;
  private static final int TYPE_AT = 9;
  private static final int FLAGS_AT = 10;
  private static final int EPOCH_AT = 12;
  private static final int INDEX_AT = 16;
  private static final int BASE_OFFSET_AT = 24;
  private static final int MAX_TIMESTAMP_AT = 32;
  private static final int RECORD_COUNT_AT = 40;
  private static final int STATE_LENGTH_AT = 44;
  private static final int CLUSTER_TIME_AT = 48;
  private static final int ELAPSED_TIME_AT = 56;

  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private int position;

  /** Returns the encoded length of an entry with parts of these lengths. */
  public static int computeLength(int stateLength, int recordsLength) {
    return HEADER_BYTES + stateLength + recordsLength;
  }

  /**
   * Returns whether a whole entry with a correct checksum starts at {@code position} and ends at or
   * before the limit of {@code buffer}. Bytes from a disk or a socket must pass this before they
   * are wrapped.
   */
  public static boolean isValid(ByteBuffer buffer, int position) {
    int available = buffer.limit() - position;
    if (available < MIN_HEADER_BYTES || !isValidHeader(buffer, position)) {
      return false;
    }
    int length = buffer.getInt(position);
    return length <= available
        && buffer.getInt(position + CHECKSUM_AT) == computeChecksum(buffer, position, length);
  }

  /**
   * Returns whether the header at {@code position} has a known version, type and flags, and
   * consistent lengths.
   */
  public static boolean isValidHeader(ByteBuffer buffer, int position) {
    byte version = buffer.get(position + VERSION_AT);
    return (version == FORMAT_VERSION || version == UNTIMED_VERSION)
        && EntryType.isKnownCode(buffer.get(position + TYPE_AT))
        && (buffer.getShort(position + FLAGS_AT) & ~STARTS_EXPIRY_FLAG) == 0
        && hasConsistentLengths(buffer, position, selectHeaderLength(version));
  }

  /** A necessary condition of {@link #isValidHeader} that reads only the two length fields. */
  public static boolean hasConsistentLengths(ByteBuffer buffer, int position) {
    return hasConsistentLengths(buffer, position, MIN_HEADER_BYTES);
  }

  private static boolean hasConsistentLengths(ByteBuffer buffer, int position, int headerLength) {
    int length = buffer.getInt(position);
    int stateLength = buffer.getInt(position + STATE_LENGTH_AT);
    return length >= headerLength && stateLength >= 0 && stateLength <= length - headerLength;
  }

  /** Points this view at the entry that starts at {@code position}, and returns this view. */
  public Entry wrap(ByteBuffer buffer, int position) {
    this.buffer = buffer;
    this.position = position;
    return this;
  }

  /**
   * Writes an entry at the position of {@code target}, advances that position, and points this view
   * at the entry. The remaining bytes of {@code state} and {@code records} are not consumed.
   */
  public Entry encode(
      ByteBuffer target,
      EntryType type,
      int epoch,
      long index,
      long baseOffset,
      int recordCount,
      long maxTimestamp,
      AppendTime appendTime,
      ByteBuffer state,
      ByteBuffer records) {
    int start = target.position();
    int length = computeLength(state.remaining(), records.remaining());
    target.putInt(length).putInt(0).put(FORMAT_VERSION).put(type.getCode());
    target.putShort(appendTime.startsExpiry() ? STARTS_EXPIRY_FLAG : 0);
    target.putInt(epoch).putLong(index).putLong(baseOffset).putLong(maxTimestamp);
    target.putInt(recordCount).putInt(state.remaining());
    target.putLong(appendTime.clusterMillis()).putLong(appendTime.elapsedMillis());
    copyRange(state, state.position(), state.remaining(), target);
    copyRange(records, records.position(), records.remaining(), target);
    target.putInt(start + CHECKSUM_AT, computeChecksum(target, start, length));
    return wrap(target, start);
  }

  /** Returns the wrapped buffer, which must not be changed. */
  public ByteBuffer getBuffer() {
    return buffer;
  }

  /** Returns where the entry starts in {@link #getBuffer}. */
  public int getPosition() {
    return position;
  }

  /** Returns the encoded length, including the header. */
  public int getLength() {
    return buffer.getInt(position);
  }

  public int getHeaderLength() {
    return selectHeaderLength(buffer.get(position + VERSION_AT));
  }

  public int getChecksum() {
    return buffer.getInt(position + CHECKSUM_AT);
  }

  /**
   * Returns the checksum up to {@link #MIN_HEADER_BYTES}, to which the caller adds the rest of the
   * entry.
   */
  public CRC32C startChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(position + VERSION_AT, MIN_HEADER_BYTES - VERSION_AT));
    return checksum;
  }

  public EntryType getType() {
    return EntryType.fromCode(buffer.get(position + TYPE_AT));
  }

  public int getEpoch() {
    return buffer.getInt(position + EPOCH_AT);
  }

  public long getIndex() {
    return buffer.getLong(position + INDEX_AT);
  }

  public long getBaseOffset() {
    return buffer.getLong(position + BASE_OFFSET_AT);
  }

  /** Returns the offset that follows the entry's last record. */
  public long getEndOffset() {
    return getBaseOffset() + getRecordCount();
  }

  public int getRecordCount() {
    return buffer.getInt(position + RECORD_COUNT_AT);
  }

  public long getMaxTimestamp() {
    return buffer.getLong(position + MAX_TIMESTAMP_AT);
  }

  public AppendTime getAppendTime() {
    return buffer.get(position + VERSION_AT) != UNTIMED_VERSION
        ? new AppendTime(
            buffer.getLong(position + CLUSTER_TIME_AT),
            buffer.getLong(position + ELAPSED_TIME_AT),
            (buffer.getShort(position + FLAGS_AT) & STARTS_EXPIRY_FLAG) != 0)
        : AppendTime.fromTimestamp(getMaxTimestamp());
  }

  /**
   * Returns the elapsed time of the append or of the greatest timestamp, whichever is later, or
   * {@link #NO_TIMESTAMP} for an entry without records. Retention counts from it.
   */
  public long getMaxElapsedMillis() {
    long maxTimestamp = getMaxTimestamp();
    return maxTimestamp == NO_TIMESTAMP
        ? NO_TIMESTAMP
        : getAppendTime().computeLaterElapsedMillis(maxTimestamp);
  }

  /** Returns where the state bytes start in {@link #getBuffer}. */
  public int getStatePosition() {
    return position + getHeaderLength();
  }

  public int getStateLength() {
    return buffer.getInt(position + STATE_LENGTH_AT);
  }

  /** Returns where the record batches start in {@link #getBuffer}. */
  public int getRecordsPosition() {
    return getStatePosition() + getStateLength();
  }

  public int getRecordsLength() {
    return getLength() - getHeaderLength() - getStateLength();
  }

  /** Returns a view of the state bytes that shares the wrapped buffer's memory. */
  public ByteBuffer sliceState() {
    return buffer.slice(getStatePosition(), getStateLength());
  }

  /** Returns a view of the record batches that shares the wrapped buffer's memory. */
  public ByteBuffer sliceRecords() {
    return buffer.slice(getRecordsPosition(), getRecordsLength());
  }

  /** Appends the whole encoded entry to {@code target}. */
  public void copyTo(ByteBuffer target) {
    copyRange(buffer, position, getLength(), target);
  }

  private static int selectHeaderLength(byte version) {
    return version == UNTIMED_VERSION ? MIN_HEADER_BYTES : HEADER_BYTES;
  }

  private static void copyRange(ByteBuffer source, int start, int length, ByteBuffer target) {
    target.put(target.position(), source, start, length).position(target.position() + length);
  }

  private static int computeChecksum(ByteBuffer buffer, int position, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(position + VERSION_AT, length - VERSION_AT));
    return (int) checksum.getValue();
  }
}

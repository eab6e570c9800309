package io.onelog.stream.record;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A flyweight over one Kafka v2 record batch.
 *
 * <pre>
 *  0 int64 baseOffset        27 int64 baseTimestamp
 *  8 int32 length (from 12)  35 int64 maxTimestamp
 * 12 int32 leaderEpoch       43 int64 producerId
 * 16 int8  magic = 2         51 int16 producerEpoch
 * 17 int32 CRC32C (from 21)  53 int32 baseSequence
 * 21 int16 attributes        57 int32 recordCount
 * 23 int32 lastOffsetDelta   61 records, compressed as one block
 *
 * attributes: bits 0-2 compression, 3 log append time, 4 transactional, 5 control
 * </pre>
 */
public final class RecordBatch {
  public static final int HEADER_BYTES = 61;
  public static final long NO_PRODUCER_ID = -1;
  public static final long NO_TIMESTAMP = -1;

  private static final byte MAGIC = 2;
  private static final int LENGTH_OFFSET = 8;
  private static final int LEADER_EPOCH_OFFSET = 12;
  private static final int MAGIC_OFFSET = 16;
  private static final int CHECKSUM_OFFSET = 17;
  static final int ATTRIBUTES_OFFSET = 21;
  private static final int LAST_OFFSET_DELTA_OFFSET = 23;
  private static final int BASE_TIMESTAMP_OFFSET = 27;
  private static final int MAX_TIMESTAMP_OFFSET = 35;
  static final int PRODUCER_ID_OFFSET = 43;
  static final int PRODUCER_EPOCH_OFFSET = 51;
  private static final int BASE_SEQUENCE_OFFSET = 53;
  private static final int RECORD_COUNT_OFFSET = 57;
  private static final int COMPRESSION_MASK = 0x07;
  private static final int LOG_APPEND_TIME_FLAG = 0x08;

  @Since(V3)
  static final int TRANSACTIONAL_FLAG = 0x10;

  @Since(V3)
  static final int CONTROL_FLAG = 0x20;

  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private int start;

  /**
   * Views the batch at the absolute index {@code start}.
   *
   * @throws InvalidBatchException unless a whole v2 batch lies before the buffer's limit
   */
  public RecordBatch wrap(ByteBuffer buffer, int start) {
    int availableBytes = buffer.limit() - start;
    if (availableBytes > MAGIC_OFFSET && buffer.get(start + MAGIC_OFFSET) != MAGIC) {
      throw new InvalidBatchException(
          ProduceError.UNSUPPORTED_FOR_MESSAGE_FORMAT,
          "magic=" + buffer.get(start + MAGIC_OFFSET) + " is not " + MAGIC);
    }
    this.buffer = buffer;
    this.start = start;
    if (availableBytes < HEADER_BYTES
        || getSizeBytes() < HEADER_BYTES
        || getSizeBytes() > availableBytes) {
      throw new InvalidBatchException(
          ProduceError.CORRUPT_MESSAGE, "no whole batch in availableBytes=" + availableBytes);
    }
    return this;
  }

  /** Returns a batch without records, which moves a consumer past {@code offsetCount} offsets. */
  public static ByteBuffer encodeEmptyBatch(long baseOffset, int offsetCount, int leaderEpoch) {
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES);
    RecordBatch batch = new RecordBatch().writeHeader(bytes, 0, HEADER_BYTES, 0, NO_TIMESTAMP);
    batch.setLastOffsetDelta(offsetCount - 1);
    batch.assignPosition(baseOffset, leaderEpoch);
    batch.seal(NO_TIMESTAMP);
    return bytes;
  }

  /**
   * Fills in the header of an uncompressed batch with no producer, whose records already follow it
   * up to the absolute index {@code end}, and views that batch.
   */
  RecordBatch writeHeader(
      ByteBuffer buffer, int start, int end, int recordCount, long baseTimestamp) {
    buffer
        .putInt(start + LENGTH_OFFSET, end - start - LEADER_EPOCH_OFFSET)
        .put(start + MAGIC_OFFSET, MAGIC)
        .putShort(start + ATTRIBUTES_OFFSET, (short) 0)
        .putInt(start + LAST_OFFSET_DELTA_OFFSET, recordCount - 1)
        .putLong(start + BASE_TIMESTAMP_OFFSET, baseTimestamp)
        .putLong(start + PRODUCER_ID_OFFSET, NO_PRODUCER_ID)
        .putShort(start + PRODUCER_EPOCH_OFFSET, (short) -1)
        .putInt(start + BASE_SEQUENCE_OFFSET, -1)
        .putInt(start + RECORD_COUNT_OFFSET, recordCount);
    return wrap(buffer, start);
  }

  /**
   * Views a copied header whose records have been replaced by those up to the absolute index {@code
   * end}. {@link #seal} must follow.
   */
  void rewriteFraming(ByteBuffer buffer, int start, int end, Compression compression) {
    buffer.putInt(start + LENGTH_OFFSET, end - start - LEADER_EPOCH_OFFSET);
    wrap(buffer, start);
    buffer.putShort(start + ATTRIBUTES_OFFSET, (short) (getFlags() | compression.getId()));
  }

  /** Makes the greatest timestamp that of every record. {@link #seal} must follow. */
  void setLogAppendTimeFlag() {
    int index = start + ATTRIBUTES_OFFSET;
    buffer.putShort(index, (short) (buffer.getShort(index) | LOG_APPEND_TIME_FLAG));
  }

  /** Leaves gaps in the offsets. {@link #seal} must follow. */
  void setLastOffsetDelta(int lastOffsetDelta) {
    buffer.putInt(start + LAST_OFFSET_DELTA_OFFSET, lastOffsetDelta);
  }

  /** Sets the two fields that the leader assigns, which the checksum does not cover. */
  void assignPosition(long baseOffset, int leaderEpoch) {
    buffer.putLong(start, baseOffset).putInt(start + LEADER_EPOCH_OFFSET, leaderEpoch);
  }

  /** Sets the greatest record timestamp and recomputes the checksum. */
  void seal(long maxTimestamp) {
    buffer.putLong(start + MAX_TIMESTAMP_OFFSET, maxTimestamp);
    buffer.putInt(start + CHECKSUM_OFFSET, computeChecksum());
  }

  public int getSizeBytes() {
    return LEADER_EPOCH_OFFSET + buffer.getInt(start + LENGTH_OFFSET);
  }

  public long getBaseOffset() {
    return buffer.getLong(start);
  }

  /** Returns the offset after the batch's last record. */
  public long getEndOffset() {
    return getBaseOffset() + getLastOffsetDelta() + 1;
  }

  public int getLeaderEpoch() {
    return buffer.getInt(start + LEADER_EPOCH_OFFSET);
  }

  public Compression getCompression() {
    return Compression.fromId(buffer.getShort(start + ATTRIBUTES_OFFSET) & COMPRESSION_MASK);
  }

  /** Returns the attribute bits other than the compression. */
  int getFlags() {
    return buffer.getChar(start + ATTRIBUTES_OFFSET) & ~COMPRESSION_MASK;
  }

  public boolean hasLogAppendTime() {
    return (getFlags() & LOG_APPEND_TIME_FLAG) != 0;
  }

  /** Returns whether the batch holds records or the marker of a transaction. */
  public boolean isTransactional() {
    return (getFlags() & TRANSACTIONAL_FLAG) != 0;
  }

  /** Returns whether this is a {@link MarkerBatch}. */
  public boolean isControl() {
    return (getFlags() & CONTROL_FLAG) != 0;
  }

  int getLastOffsetDelta() {
    return buffer.getInt(start + LAST_OFFSET_DELTA_OFFSET);
  }

  long getBaseTimestamp() {
    return buffer.getLong(start + BASE_TIMESTAMP_OFFSET);
  }

  public long getMaxTimestamp() {
    return buffer.getLong(start + MAX_TIMESTAMP_OFFSET);
  }

  public long getProducerId() {
    return buffer.getLong(start + PRODUCER_ID_OFFSET);
  }

  public short getProducerEpoch() {
    return buffer.getShort(start + PRODUCER_EPOCH_OFFSET);
  }

  public int getBaseSequence() {
    return buffer.getInt(start + BASE_SEQUENCE_OFFSET);
  }

  public int getRecordCount() {
    return buffer.getInt(start + RECORD_COUNT_OFFSET);
  }

  boolean hasValidChecksum() {
    return buffer.getInt(start + CHECKSUM_OFFSET) == computeChecksum();
  }

  /** Returns a view of the bytes after the header, which may be compressed. */
  ByteBuffer getRecordBytes() {
    return buffer.slice(start + HEADER_BYTES, getSizeBytes() - HEADER_BYTES);
  }

  private int computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(start + ATTRIBUTES_OFFSET, getSizeBytes() - ATTRIBUTES_OFFSET));
    return (int) checksum.getValue();
  }
}

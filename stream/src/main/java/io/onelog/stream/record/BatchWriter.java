package io.onelog.stream.record;

import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;

/**
 * Collects records and whole batches, back to back and with consecutive offsets. Consecutive
 * records share one uncompressed batch. {@link RecordReader} describes the layout of a record.
 */
public final class BatchWriter {
  private final WireWriter output = new WireWriter();
  private final RecordBatch batch = new RecordBatch();
  private long baseOffset;
  private int leaderEpoch;
  private int recordCount;
  private long maxTimestamp = RecordBatch.NO_TIMESTAMP;

  private int openBatchStart;
  private int openRecordCount;
  private long openBaseTimestamp;
  private long openMaxTimestamp;

  /** Discards the contents. The next record gets {@code baseOffset}. */
  public void reset(long baseOffset, int leaderEpoch) {
    output.clear();
    this.baseOffset = baseOffset;
    this.leaderEpoch = leaderEpoch;
    recordCount = 0;
    openRecordCount = 0;
    maxTimestamp = RecordBatch.NO_TIMESTAMP;
  }

  /** Appends one record, given its encoded key, value and headers as {@code body}. */
  public void appendRecord(long timestamp, Slice body) {
    if (openRecordCount == 0) {
      openBatchStart = output.getSize();
      openBaseTimestamp = timestamp;
      openMaxTimestamp = timestamp;
      output.reserve(RecordBatch.HEADER_BYTES).position(openBatchStart + RecordBatch.HEADER_BYTES);
    }
    writeRecord(output, timestamp - openBaseTimestamp, openRecordCount, body);
    openMaxTimestamp = Math.max(openMaxTimestamp, timestamp);
    openRecordCount++;
    recordCount++;
  }

  static void writeRecord(WireWriter target, long timestampDelta, int offsetDelta, Slice body) {
    int prefixBytes =
        1 + WireWriter.getVarintSize(timestampDelta) + WireWriter.getVarintSize(offsetDelta);
    target
        .writeVarint(prefixBytes + (long) body.getLength())
        .writeByte(0)
        .writeVarint(timestampDelta)
        .writeVarint(offsetDelta);
    body.writeTo(target);
  }

  /**
   * Appends a copy of one valid batch and assigns its offsets. Its header is corrected to {@code
   * batchMaxTimestamp}, which some producers leave unset.
   */
  public void appendBatch(ByteBuffer source, long batchMaxTimestamp) {
    closeBatch();
    int start = output.getSize();
    batch.wrap(output.writeRaw(source).getView(), start);
    batch.assignPosition(getEndOffset(), leaderEpoch);
    if (batch.getMaxTimestamp() != batchMaxTimestamp) {
      batch.seal(batchMaxTimestamp);
    }
    recordCount += batch.getRecordCount();
    maxTimestamp = Math.max(maxTimestamp, batchMaxTimestamp);
  }

  /** Completes the open batch and returns a view of all batches, valid until the next change. */
  public ByteBuffer finish() {
    closeBatch();
    return output.getView();
  }

  private void closeBatch() {
    if (openRecordCount == 0) {
      return;
    }
    batch.writeHeader(
        output.getView(), openBatchStart, output.getSize(), openRecordCount, openBaseTimestamp);
    batch.assignPosition(getEndOffset() - openRecordCount, leaderEpoch);
    batch.seal(openMaxTimestamp);
    maxTimestamp = Math.max(maxTimestamp, openMaxTimestamp);
    openRecordCount = 0;
  }

  public int getSizeBytes() {
    return output.getSize();
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Returns the offset of the next record. */
  public long getEndOffset() {
    return baseOffset + recordCount;
  }

  /** Returns the greatest timestamp as of the last {@link #finish}. */
  public long getMaxTimestamp() {
    return maxTimestamp;
  }

  public int getCapacityBytes() {
    return output.reserve(0).capacity();
  }
}

package io.onelog.stream.record;

import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;

/** Copies records into one uncompressed batch, with their offsets, timestamps and leader epoch. */
public final class SparseBatchWriter {
  private final WireWriter output = new WireWriter(0);
  private int recordCount;
  private int leaderEpoch;
  private long baseOffset;
  private int lastOffsetDelta;
  private long baseTimestamp;
  private long maxTimestamp;

  public int getSizeBytes() {
    return output.getSize();
  }

  /**
   * Returns whether the current record of {@code reader} can share a batch with the earlier ones.
   */
  public boolean canAppend(RecordReader reader) {
    return recordCount == 0
        || (reader.getBatch().getLeaderEpoch() == leaderEpoch
            && reader.getOffset() - baseOffset < Integer.MAX_VALUE);
  }

  /** Appends the current record of {@code reader}. It requires {@link #canAppend}. */
  public void appendRecord(RecordReader reader) {
    if (recordCount++ == 0) {
      leaderEpoch = reader.getBatch().getLeaderEpoch();
      baseOffset = reader.getOffset();
      baseTimestamp = reader.getTimestamp();
      maxTimestamp = baseTimestamp;
      output.reserve(RecordBatch.HEADER_BYTES).position(RecordBatch.HEADER_BYTES);
    }
    lastOffsetDelta = (int) (reader.getOffset() - baseOffset);
    maxTimestamp = Math.max(maxTimestamp, reader.getTimestamp());
    BatchWriter.writeRecord(
        output, reader.getTimestamp() - baseTimestamp, lastOffsetDelta, reader.getBody());
  }

  /** Completes the batch, which must hold a record, and returns a view of it. */
  public ByteBuffer finish() {
    RecordBatch batch =
        new RecordBatch()
            .writeHeader(output.getView(), 0, output.getSize(), recordCount, baseTimestamp);
    batch.setLastOffsetDelta(lastOffsetDelta);
    batch.assignPosition(baseOffset, leaderEpoch);
    batch.seal(maxTimestamp);
    return output.getView();
  }

  public void clear() {
    output.clear();
    recordCount = 0;
  }
}

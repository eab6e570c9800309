package io.onelog.stream.record;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.Collection;

/**
 * The control batch that ends a transaction, in Kafka's format. It has one uncompressed record.
 *
 * <pre>
 * key:   int16 version = 0, int16 type (0 abort, 1 commit)
 * value: int16 version = 0, int32 coordinatorEpoch
 * </pre>
 */
@Since(V3)
public final class MarkerBatch {
  private static final int KEY_BYTES = 4;
  private static final int VALUE_BYTES = 6;

  /** After the record's length, attributes, two deltas and key length, of one byte each. */
  private static final int KEY_POSITION = 5;

  private static final int ABORT_KEY = 0;
  private static final int COMMIT_KEY = 1;

  private MarkerBatch() {}

  /** Returns a marker at offset 0. */
  public static ByteBuffer encodeMarker(
      long producerId, int producerEpoch, int coordinatorEpoch, boolean isCommit, long timestamp) {
    WireWriter body = new WireWriter();
    body.writeVarint(KEY_BYTES).writeInt(isCommit ? COMMIT_KEY : ABORT_KEY);
    body.writeVarint(VALUE_BYTES).writeByte(0).writeByte(0).writeInt(coordinatorEpoch);
    body.writeVarint(0);
    BatchWriter writer = new BatchWriter();
    writer.appendRecord(timestamp, new Slice().wrap(body.toByteArray()));
    ByteBuffer bytes = writer.finish();
    bytes
        .putShort(
            RecordBatch.ATTRIBUTES_OFFSET,
            (short) (RecordBatch.TRANSACTIONAL_FLAG | RecordBatch.CONTROL_FLAG))
        .putLong(RecordBatch.PRODUCER_ID_OFFSET, producerId)
        .putShort(RecordBatch.PRODUCER_EPOCH_OFFSET, (short) producerEpoch);
    new RecordBatch().wrap(bytes, 0).seal(timestamp);
    return bytes;
  }

  /** Adds the offsets of the markers among {@code batches} to {@code offsets}. */
  public static void collectOffsets(ByteBuffer batches, Collection<Long> offsets) {
    RecordBatch batch = new RecordBatch();
    for (int start = batches.position(); start < batches.limit(); start += batch.getSizeBytes()) {
      if (batch.wrap(batches, start).isControl()) {
        offsets.add(batch.getBaseOffset());
      }
    }
  }

  /** Returns whether {@code marker}, which must be a control batch, commits its transaction. */
  public static boolean isCommit(RecordBatch marker) {
    return marker.getRecordBytes().getInt(KEY_POSITION) == COMMIT_KEY;
  }
}

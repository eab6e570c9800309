package io.onelog.stream.record;

import io.onelog.core.loop.WorkBudget;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Estimates the work of accepting a produced batch, in the units of a {@link WorkBudget}. */
public final class BatchCost {
  /** Bytes as sent are only checksummed and copied. */
  private static final int SENT_BYTES_PER_UNIT = 2048;

  private static final int ELEMENTS_PER_UNIT = 32;

  /** A batch cannot be interrupted, and has its own limits, so it must fit in one task. */
  public static final int MAX_UNITS = 20 * WorkBudget.DEFAULT_LIMIT;

  private static final int READ_BUFFER_BYTES = 16 << 10;

  private BatchCost() {}

  /** Returns the cost of a batch of {@code sentBytes} whose records are not decoded. */
  public static long computeCopyUnits(int sentBytes) {
    return computeUnits(sentBytes, 0, 0);
  }

  /** {@code elementCount} is the number of records and headers. */
  static long computeUnits(int sentBytes, long decompressedBytes, long elementCount) {
    return Math.min(
        MAX_UNITS,
        Math.ceilDiv(sentBytes, SENT_BYTES_PER_UNIT)
            + decompressedBytes / WorkBudget.BYTES_PER_UNIT
            + elementCount / ELEMENTS_PER_UNIT);
  }

  /**
   * Returns whether the size and record count of {@code source} cost at least {@code units}, and
   * decompresses no more than that takes. A malformed batch does not, because validation stops
   * early.
   */
  public static boolean reachesUnits(ByteBuffer source, Decompressor decompressor, int units) {
    try {
      RecordBatch batch = new RecordBatch().wrap(source, source.position());
      long remainingUnits =
          units - computeUnits(source.remaining(), 0, Math.max(0, batch.getRecordCount()));
      return remainingUnits <= 0
          || (batch.getCompression() != Compression.NONE
              && reachesSize(batch, decompressor, remainingUnits * WorkBudget.BYTES_PER_UNIT));
    } catch (IOException | RuntimeException _) {
      return false;
    }
  }

  private static boolean reachesSize(RecordBatch batch, Decompressor decompressor, long sizeBytes)
      throws IOException {
    try (InputStream records =
        decompressor.openStream(batch.getCompression(), batch.getRecordBytes())) {
      byte[] buffer = new byte[READ_BUFFER_BYTES];
      for (long totalBytes = 0; totalBytes < sizeBytes; ) {
        int readBytes = records.read(buffer);
        if (readBytes < 0) {
          return false;
        }
        totalBytes += readBytes;
      }
      return true;
    }
  }
}

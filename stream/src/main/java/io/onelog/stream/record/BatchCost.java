package io.onelog.stream.record;

import io.onelog.core.loop.WorkBudget;

/** Estimates the work of accepting a produced batch, in the units of a {@link WorkBudget}. */
public final class BatchCost {
  /** Bytes as sent are only checksummed and copied. */
  private static final int SENT_BYTES_PER_UNIT = 2048;

  private static final int ELEMENTS_PER_UNIT = 32;

  /** A batch cannot be interrupted, and has its own limits, so it must fit in one task. */
  public static final int MAX_UNITS = 20 * WorkBudget.DEFAULT_LIMIT;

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
}

package io.onelog.kafka.fetch;

import java.util.List;

/**
 * Chooses when to answer a consumer that keeps up with a busy stream, which would otherwise fetch
 * once per commit.
 *
 * <p>The interval grows with the consumer's record rate, until a response is so large that its
 * fixed costs no longer matter. It is a power of two in nanoseconds, and a response is due at a
 * multiple of it. The groups that read a partition are therefore answered at the same commit
 * offset, and share one copy of its records ({@link SharedReads}). See journal/53-kafka-loops.md.
 */
final class FetchPacer {
  /** The interval for each record per second: 40 ms at 10,000 records per second. */
  private static final double INTERVAL_NANOS_PER_RATE = 4_000;

  /** Above this many partitions, the cost of a fetch and its interval grow with their number. */
  private static final double PARTITIONS_PER_FIXED_COST = 64;

  private static final int TARGET_RESPONSE_BYTES = 1 << 20;
  private static final int TARGET_BYTES_PER_PARTITION = 16 << 10;
  private static final double NANOS_PER_SECOND = 1e9;

  private long respondedNanos;
  private long earliestResponseNanos;

  /** Returns the time before which the next Fetch is not answered. */
  long getEarliestResponseNanos() {
    return earliestResponseNanos;
  }

  /** Records the response that is made of {@code reads}. */
  void recordResponse(FetchConfig config, List<PartitionRead> reads, long nowNanos) {
    long elapsedNanos = Math.max(1, nowNanos - respondedNanos);
    boolean wasPaced = earliestResponseNanos > 0;
    respondedNanos = nowNanos;
    earliestResponseNanos = 0;
    long recordCount = 0;
    long sizeBytes = 0;
    long targetBytes = TARGET_RESPONSE_BYTES;
    for (PartitionRead read : reads) {
      if (read.hasBacklog()) {
        return;
      }
      recordCount += read.getRecordCount();
      sizeBytes += read.sizeInBytes();
      targetBytes += read.sizeInBytes() > 0 ? TARGET_BYTES_PER_PARTITION : 0;
    }
    // A single record suggests a client that awaits each one, which pacing would only slow down.
    if (recordCount <= 1 || config.minPacingInterval().isZero()) {
      return;
    }
    // Only the records of a whole interval show the rate.
    double intervalByRateNanos =
        wasPaced
            ? INTERVAL_NANOS_PER_RATE
                * recordCount
                * NANOS_PER_SECOND
                / Math.max(elapsedNanos, config.minPacingInterval().toNanos())
            : 0;
    intervalByRateNanos *= Math.max(1, reads.size() / PARTITIONS_PER_FIXED_COST);
    double intervalBySizeNanos = (double) elapsedNanos * targetBytes / sizeBytes;
    long intervalNanos =
        Long.highestOneBit(
            Math.clamp(
                (long) Math.min(intervalByRateNanos, intervalBySizeNanos),
                config.minPacingInterval().toNanos(),
                config.maxPacingInterval().toNanos()));
    earliestResponseNanos = (nowNanos / intervalNanos + 1) * intervalNanos;
  }
}

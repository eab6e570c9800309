package io.onelog.replication;

import org.jspecify.annotations.Nullable;

/**
 * Tells whether a shard should use {@link Replica#requestBulkFlush}: because it has so many writes
 * that such a flush combines several, or because the node's shards together have so many that a
 * round for this one alone would add to the few that they share. See
 * journal/2801-quiet-shards-join-bulk-rounds.md.
 */
public final class BulkWriteDetector {
  private static final long WINDOW_NANOS = 100_000_000;

  /** Four writes per bulk flush, by default. */
  private static final long MAX_NANOS_PER_WRITE = 5_000_000;

  /** The writes of one kind to all shards that a node leads. Thread-safe. */
  public static final class NodeRate {
    /** A node is as busy as this many shards that each have enough writes for a bulk flush. */
    private static final int MIN_SHARD_COUNT = 16;

    /** Each shard reports once in its own window, so this one must span several of those. */
    private final Window window =
        new Window(4 * WINDOW_NANOS, MAX_NANOS_PER_WRITE / MIN_SHARD_COUNT);

    /** Returns whether the rate is high. */
    private synchronized boolean countWrites(long count, long nowNanos) {
      window.advanceIfDue(nowNanos);
      window.writeCount += count;
      return window.wasRateHigh;
    }
  }

  private static final class Window {
    private final long lengthNanos;
    private final long maxNanosPerWrite;
    private long startNanos;
    private long writeCount;
    private boolean wasRateHigh;

    Window(long lengthNanos, long maxNanosPerWrite) {
      this.lengthNanos = lengthNanos;
      this.maxNanosPerWrite = maxNanosPerWrite;
    }

    boolean advanceIfDue(long nowNanos) {
      long elapsedNanos = nowNanos - startNanos;
      if (elapsedNanos < lengthNanos) {
        return false;
      }
      wasRateHigh = writeCount * maxNanosPerWrite >= elapsedNanos;
      startNanos = nowNanos;
      writeCount = 0;
      return true;
    }
  }

  private final Window window = new Window(WINDOW_NANOS, MAX_NANOS_PER_WRITE);
  private final @Nullable NodeRate nodeRate;
  private boolean wasNodeRateHigh;

  /** Without {@code nodeRate}, only the shard's own writes count. */
  public BulkWriteDetector(@Nullable NodeRate nodeRate) {
    this.nodeRate = nodeRate;
  }

  public void countWrites(int count, long nowNanos) {
    long previousCount = window.writeCount;
    if (window.advanceIfDue(nowNanos) && nodeRate != null) {
      wasNodeRateHigh = nodeRate.countWrites(previousCount, nowNanos);
    }
    window.writeCount += count;
  }

  /** Returns whether the rate was high in the previous window. */
  public boolean isRateHigh(long nowNanos) {
    return (window.wasRateHigh || wasNodeRateHigh)
        && nowNanos - window.startNanos < 2 * WINDOW_NANOS;
  }
}

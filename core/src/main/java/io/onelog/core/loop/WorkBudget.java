package io.onelog.core.loop;

/**
 * Counts the work of the task that a loop is running. A unit is about a microsecond: one record,
 * session or logged operation, or {@value #BYTES_PER_UNIT} bytes that are encoded, decoded or
 * decompressed.
 *
 * <p>Code that iterates over anything a client can grow charges each step, stops when the budget
 * {@link #isExhausted is exhausted}, and continues through {@link EventLoop#executeInNextCycle}.
 * The count replaces a clock so that the simulator yields at the same points in every replay, and
 * can fail a task that does not stop. See journal/42-loop-budget.md.
 */
public final class WorkBudget {
  public static final int DEFAULT_LIMIT = 1_000;
  public static final int BYTES_PER_UNIT = 512;

  private final int limit;
  private long usedUnits;

  public WorkBudget(int limit) {
    this.limit = limit;
  }

  public void charge(long units) {
    usedUnits += units;
  }

  public void chargeBytes(long byteCount) {
    usedUnits += Math.ceilDiv(byteCount, BYTES_PER_UNIT);
  }

  /** Charges what remains, after work that has its own bound of about one budget. */
  public void exhaust() {
    usedUnits = Math.max(usedUnits, limit);
  }

  public boolean isExhausted() {
    return usedUnits >= limit;
  }

  public long getUsedUnits() {
    return usedUnits;
  }

  /** Starts the budget of a new task. Only the loop calls it. */
  public void reset() {
    usedUnits = 0;
  }
}

package io.onelog.session.server.shard.listing;

import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** Runs a loop's scans one at a time, so that all listings together take one budget per cycle. */
public final class ListingQueue {
  private static final int MAX_SCAN_COUNT = 256;

  private final Queue<BooleanSupplier> scans = new ArrayDeque<>();
  private final BudgetedJob job;

  public ListingQueue(EventLoop loop) {
    job = new BudgetedJob(loop, this::runNextStep);
  }

  /** Repeats {@code step} until it returns false. Returns false instead if the queue is full. */
  public boolean offerScan(BooleanSupplier step) {
    if (scans.size() >= MAX_SCAN_COUNT) {
      return false;
    }
    scans.add(step);
    job.scheduleSteps();
    return true;
  }

  private boolean runNextStep() {
    if (scans.isEmpty()) {
      return false;
    }
    if (!scans.element().getAsBoolean()) {
      scans.remove();
    }
    return true;
  }
}

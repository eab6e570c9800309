package io.onelog.simulation.history;

import io.onelog.testkit.Simulator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** The times at which some node let subscriptions proceed without an unavailable stream shard. */
public final class IncompleteBarriers {
  private final Simulator simulator;

  /** By its end, the start of each interval between two samples in which the count rose. */
  private final NavigableMap<Long, Long> intervals = new TreeMap<>();

  private LongSupplier countSupplier = () -> 0;
  private long lastCount;
  private long lastSampleNanos;

  IncompleteBarriers(Simulator simulator) {
    this.simulator = simulator;
  }

  public void setCountSupplier(LongSupplier countSupplier) {
    this.countSupplier = countSupplier;
  }

  /** Reads the count. The more often this is called, the shorter the intervals are. */
  public void takeSample() {
    long count = countSupplier.getAsLong();
    if (count != lastCount) {
      intervals.putIfAbsent(simulator.getNowNanos(), lastSampleNanos);
    }
    lastCount = count;
    lastSampleNanos = simulator.getNowNanos();
  }

  /** Returns whether one may have occurred from {@code fromNanos} to {@code toNanos}. */
  public boolean hasOccurred(long fromNanos, long toNanos) {
    takeSample();
    Map.Entry<Long, Long> interval = intervals.ceilingEntry(fromNanos);
    return interval != null && interval.getValue() <= toNanos;
  }
}

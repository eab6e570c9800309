package io.onelog.bench.fault;

import io.onelog.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;

/** The start of the warm-up and the measured part of a run, in {@link System#nanoTime}. */
public record LoadPeriod(long warmupStartNanos, long startNanos, long endNanos) {
  /** Returns the period of {@code workload}, whose warm-up begins now. */
  public static LoadPeriod createAtStart(Workload workload) {
    long nowNanos = System.nanoTime();
    return new LoadPeriod(
        nowNanos, nowNanos + workload.getWarmupNanos(), nowNanos + workload.getEndNanos());
  }

  /** Sleeps until the first measured second has ended. */
  void waitForFirstSecond() throws InterruptedException {
    Thread.sleep(Duration.ofNanos(startNanos - System.nanoTime()).plusSeconds(1));
  }

  void waitForEnd() throws InterruptedException {
    Thread.sleep(Duration.ofNanos(endNanos - System.nanoTime()));
  }

  /** Returns the time since the start of the warm-up. */
  long getElapsedNanos() {
    return System.nanoTime() - warmupStartNanos;
  }

  /** Throws if the schedule has ended, because {@code event} would then meet no load. */
  void checkRunning(String event) throws IOException {
    if (System.nanoTime() - endNanos > 0) {
      throw new IOException("the load ended before " + event + "; increase --duration");
    }
  }
}

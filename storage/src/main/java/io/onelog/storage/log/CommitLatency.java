package io.onelog.storage.log;

import io.micrometer.core.instrument.Timer;
import io.onelog.core.Environment;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Measures live writes in windows, and adjusts each {@link ReadPacer} after every window. Two
 * latencies count: that of the local sync, and that of a replicated commit, which includes the
 * queues of the network. A window ends at its first event after 100 ms, so an idle store has no
 * timer. It is thread-safe, and its lock guards the pacers.
 */
final class CommitLatency {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Background reads may raise the latency to this multiple of its baseline. */
  private static final double MAX_INFLATION = 1.5;

  private static final int BASELINE_WINDOWS = 16;

  private static final class Mean {
    private long sumNanos;
    private int sampleCount;

    void addSample(long nanos) {
      sumNanos += nanos;
      sampleCount++;
    }

    long getAndReset() {
      long meanNanos = sumNanos / Math.max(1, sampleCount);
      sumNanos = 0;
      sampleCount = 0;
      return meanNanos;
    }
  }

  private final EventLoop loop;
  private final long thresholdNanos;
  private final Timer syncTimer;
  private final Timer replicatedTimer;
  private final Mean syncMean = new Mean();
  private final Mean replicatedMean = new Mean();
  private final List<ReadPacer> pacers = new ArrayList<>();

  /** The usual latency without background reads, which no pacing can lower. */
  private double baselineNanos;

  private long syncStartNanos;
  private long windowStartNanos;
  private long windowStartPosition = -1;
  private long durablePosition = -1;

  CommitLatency(Environment environment, Duration threshold) {
    loop = environment.loop();
    thresholdNanos = threshold.toNanos();
    syncTimer = environment.metrics().timer("onelog.storage.commit");
    replicatedTimer = environment.metrics().timer("onelog.storage.commit.replicated");
    windowStartNanos = loop.getMonotonicNanos();
  }

  /** Creates a pacer whose rate stays above {@code floorFactor} times that of live writes. */
  synchronized ReadPacer createPacer(int floorFactor) {
    ReadPacer pacer = new ReadPacer(floorFactor);
    pacers.add(pacer);
    return pacer;
  }

  synchronized void recordSyncStart() {
    syncStartNanos = loop.getMonotonicNanos();
  }

  /** Records the end of a sync that made the write-ahead log durable up to {@code position}. */
  synchronized void recordSyncEnd(long position) {
    long nowNanos = loop.getMonotonicNanos();
    syncMean.addSample(nowNanos - syncStartNanos);
    syncTimer.record(nowNanos - syncStartNanos, TimeUnit.NANOSECONDS);
    windowStartPosition = windowStartPosition < 0 ? position : windowStartPosition;
    durablePosition = position;
    endWindowIfDue(nowNanos);
  }

  synchronized void recordReplicatedCommit(long latencyNanos) {
    replicatedMean.addSample(latencyNanos);
    replicatedTimer.record(latencyNanos, TimeUnit.NANOSECONDS);
  }

  /** Returns how long a reader pauses after it has read {@code byteCount} under {@code pacer}. */
  synchronized Duration computePause(ReadPacer pacer, int byteCount) {
    long nowNanos = loop.getMonotonicNanos();
    endWindowIfDue(nowNanos);
    return pacer.recordRead(nowNanos, byteCount);
  }

  private void endWindowIfDue(long nowNanos) {
    if (nowNanos - windowStartNanos < WINDOW_NANOS) {
      return;
    }
    double seconds = (nowNanos - windowStartNanos) / 1e9;
    double latencyNanos = (double) Math.max(syncMean.getAndReset(), replicatedMean.getAndReset());
    double limitNanos = Math.max((double) thresholdNanos, MAX_INFLATION * baselineNanos);
    if (latencyNanos > 0 && pacers.stream().allMatch(pacer -> pacer.isIdle(seconds))) {
      // One pause of this process or a peer must not count as the usual latency.
      baselineNanos += (Math.min(latencyNanos, 2 * limitNanos) - baselineNanos) / BASELINE_WINDOWS;
    }
    double latencyRatio = latencyNanos / Math.max(1, limitNanos);
    for (ReadPacer pacer : pacers) {
      pacer.adjustRate(seconds, durablePosition - windowStartPosition, latencyRatio);
    }
    windowStartNanos = nowNanos;
    windowStartPosition = durablePosition;
  }
}

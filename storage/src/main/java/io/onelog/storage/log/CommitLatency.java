package io.onelog.storage.log;

import io.micrometer.core.instrument.Timer;
import io.onelog.core.Environment;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Measures group commits, so that background I/O can back off while they are slow. */
final class CommitLatency {
  private static final int SMOOTHING_SAMPLES = 8;
  private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final long thresholdNanos;
  private final Timer timer;
  private long startNanos;
  private long meanNanos;

  CommitLatency(Environment environment, Duration threshold) {
    loop = environment.loop();
    thresholdNanos = threshold.toNanos();
    timer = environment.metrics().timer("onelog.storage.commit");
  }

  void recordStart() {
    startNanos = loop.getMonotonicNanos();
  }

  void recordEnd() {
    long elapsedNanos = loop.getMonotonicNanos() - startNanos;
    meanNanos += (elapsedNanos - meanNanos) / SMOOTHING_SAMPLES;
    timer.record(elapsedNanos, TimeUnit.NANOSECONDS);
  }

  /**
   * Returns how long a background executor should pause after I/O that began at {@code
   * ioStartNanos}: {@code factor} times that I/O's duration while commits are slow, or else zero.
   */
  Duration computePause(long ioStartNanos, int factor) {
    long nowNanos = loop.getMonotonicNanos();
    boolean slow = meanNanos > thresholdNanos && nowNanos - startNanos < MAX_SAMPLE_AGE_NANOS;
    return slow
        ? Duration.ofNanos(Math.min(factor * (nowNanos - ioStartNanos), MAX_SAMPLE_AGE_NANOS))
        : Duration.ZERO;
  }
}

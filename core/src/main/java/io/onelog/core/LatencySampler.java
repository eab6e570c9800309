package io.onelog.core;

import io.micrometer.core.instrument.Timer;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * A latency histogram of frequent events that measures only some of them. An event that is not
 * sampled costs one decrement. Confined to one loop; samplers of one name share their histogram.
 *
 * <p>Every n-th event is sampled, whatever its latency, and n follows the event rate of the
 * previous window. So rare events are all measured, and frequent ones at a fixed rate, by default
 * {@value #SAMPLES_PER_SECOND} times a second.
 */
public final class LatencySampler {
  static final int SAMPLES_PER_SECOND = 200;

  /** Bounds the events without a sample after the rate has fallen. */
  static final int MAX_INTERVAL = 512;

  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * The buckets' upper bounds: 1, 1.5, 2, 3, 5 and 7 times each power of ten, from 1 ms to 70 s.
   */
  public static final List<Duration> BUCKET_BOUNDS =
      LongStream.of(1, 10, 100, 1_000, 10_000)
          .flatMap(scale -> LongStream.of(10, 15, 20, 30, 50, 70).map(step -> step * scale))
          .mapToObj(tenthsOfMillis -> Duration.ofNanos(tenthsOfMillis * 100_000))
          .toList();

  private final EventLoop loop;
  private final Timer timer;
  private final int samplesPerSecond;
  private int interval = 1;
  private int remainingEventCount = 1;
  private int windowSampleCount;
  private long windowStartNanos;

  public LatencySampler(Environment environment, String name) {
    this(
        environment.loop(),
        Timer.builder(name)
            .serviceLevelObjectives(BUCKET_BOUNDS.toArray(Duration[]::new))
            .register(environment.metrics()),
        SAMPLES_PER_SECOND);
  }

  LatencySampler(EventLoop loop, Timer timer, int samplesPerSecond) {
    this.samplesPerSecond = samplesPerSecond;
    this.loop = loop;
    this.timer = timer;
    windowStartNanos = loop.getMonotonicNanos();
  }

  /** Counts one event, and returns whether the caller should measure it. */
  public boolean selectEvent() {
    if (--remainingEventCount > 0) {
      return false;
    }
    remainingEventCount = countSample();
    return true;
  }

  /** Records the latency of a selected event. A negative one, from skewed clocks, counts as 0. */
  public void recordLatency(long latency, TimeUnit unit) {
    timer.record(Math.max(0, latency), unit);
  }

  /** Counts a selected event, and returns the number of events up to and including the next one. */
  int countSample() {
    windowSampleCount++;
    long elapsedNanos = loop.getMonotonicNanos() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS || windowSampleCount >= 2 * SAMPLES_PER_SECOND) {
      long eventsPerSecond =
          (long) windowSampleCount * interval * WINDOW_NANOS / Math.max(1, elapsedNanos);
      interval = Math.clamp(eventsPerSecond / samplesPerSecond, 1, MAX_INTERVAL);
      windowSampleCount = 0;
      windowStartNanos += elapsedNanos;
    }
    return interval;
  }
}

package io.onelog.core;

import io.micrometer.core.instrument.Timer;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Times one {@link Stage} for the events that a {@link LatencySampler} selects. Confined to one
 * loop; the samplers of one stage share their histogram.
 *
 * <p>An event is identified by the queue that it waits in and by its position there, such as a log
 * and an index, so no timestamp travels with it. An event that is not selected causes no allocation
 * and no clock read.
 */
public final class StageSampler {
  /** A sample runs cold code and costs about 10 us. See journal/56-reading-path.md. */
  private static final int SAMPLES_PER_SECOND = 10;

  /** Further events are not sampled while this many samples are open. */
  private static final int CAPACITY = 64;

  /** A sample that is open for this long is discarded, because its queue may have been closed. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final Duration[] BUCKET_BOUNDS =
      DoubleStream.of(0.05, 0.1, 0.2, 0.5, 1, 1.5, 2, 3, 5, 7, 10, 15, 20, 30, 50, 100, 200, 1_000)
          .mapToObj(millis -> Duration.ofNanos(Math.round(millis * 1e6)))
          .toArray(Duration[]::new);

  private final EventLoop loop;
  private final LatencySampler latency;
  private final @Nullable Object[] queues = new Object[CAPACITY];
  private final long[] positions = new long[CAPACITY];
  private final long[] startNanos = new long[CAPACITY];
  private int openCount;
  private int remainingEventCount = 1;

  public StageSampler(Environment environment, Stage stage) {
    loop = environment.loop();
    latency =
        new LatencySampler(
            loop,
            Timer.builder("onelog.stage")
                .tag("stage", stage.getLabel())
                .serviceLevelObjectives(BUCKET_BOUNDS)
                .register(environment.metrics()),
            SAMPLES_PER_SECOND);
  }

  /** The event at {@code position} of {@code queue} enters the stage. */
  public void startStage(Object queue, long position) {
    if (--remainingEventCount == 0) {
      remainingEventCount = latency.countSample();
      openSample(queue, position, loop.getMonotonicNanos());
    }
  }

  /** The events of {@code queue} up to and including {@code lastPosition} leave the stage. */
  public void finishStage(Object queue, long lastPosition) {
    finishStage(queue, lastPosition, null);
  }

  /** As {@link #finishStage(Object, long)}, and the sampled events enter {@code nextStage}. */
  public void finishStage(Object queue, long lastPosition, @Nullable StageSampler nextStage) {
    for (int index = openCount - 1; index >= 0; index--) {
      if (positions[index] <= lastPosition && queue.equals(queues[index])) {
        long nowNanos = loop.getMonotonicNanos();
        latency.recordLatency(nowNanos - startNanos[index], TimeUnit.NANOSECONDS);
        if (nextStage != null) {
          nextStage.openSample(queue, positions[index], nowNanos);
        }
        removeSample(index);
      }
    }
  }

  private void openSample(Object queue, long position, long nowNanos) {
    for (int index = openCount - 1; index >= 0; index--) {
      if (nowNanos - startNanos[index] >= TIMEOUT.toNanos()) {
        removeSample(index);
      }
    }
    if (openCount < CAPACITY) {
      queues[openCount] = queue;
      positions[openCount] = position;
      startNanos[openCount] = nowNanos;
      openCount++;
    }
  }

  private void removeSample(int index) {
    openCount--;
    queues[index] = queues[openCount];
    positions[index] = positions[openCount];
    startNanos[index] = startNanos[openCount];
    queues[openCount] = null;
  }
}

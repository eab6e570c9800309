package io.onelog.core.loop;

import java.time.Duration;

/**
 * Runs a task once at the next multiple of a period, however often that is requested. The timers of
 * a process that have the same period therefore share wake-ups and frames.
 */
public final class AlignedTimer {
  private final EventLoop loop;
  private final long periodNanos;
  private final Runnable onDue;
  private boolean isScheduled;

  public AlignedTimer(EventLoop loop, Duration period, Runnable task) {
    this.loop = loop;
    periodNanos = Math.max(1, period.toNanos());
    onDue =
        () -> {
          isScheduled = false;
          task.run();
        };
  }

  public void requestRun() {
    if (!isScheduled) {
      isScheduled = true;
      loop.schedule(
          Duration.ofNanos(periodNanos - Math.floorMod(loop.getMonotonicNanos(), periodNanos)),
          onDue);
    }
  }
}

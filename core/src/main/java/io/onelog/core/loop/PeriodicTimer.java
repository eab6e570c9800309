package io.onelog.core.loop;

import java.time.Duration;

/** Reschedules a task after each run, so that a pause is not followed by a burst of runs. */
final class PeriodicTimer implements Cancellable {
  private final EventLoop loop;
  private final Duration interval;
  private final Runnable task;
  private Cancellable nextRun;

  PeriodicTimer(EventLoop loop, Duration interval, Runnable task) {
    this.loop = loop;
    this.interval = interval;
    this.task = task;
    this.nextRun = loop.schedule(interval, this::runTask);
  }

  private void runTask() {
    nextRun = loop.schedule(interval, this::runTask);
    task.run();
  }

  @Override
  public void cancel() {
    nextRun.cancel();
  }
}

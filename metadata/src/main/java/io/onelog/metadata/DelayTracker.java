package io.onelog.metadata;

import io.onelog.core.loop.EventLoop;

/** Finds the longest of consecutive operations, of which one runs at a time. */
public final class DelayTracker {
  private static final long NOT_RUNNING = -1;

  private final EventLoop loop;
  private long startNanos = NOT_RUNNING;
  private long maxNanos;

  public DelayTracker(EventLoop loop) {
    this.loop = loop;
  }

  public boolean isRunning() {
    return startNanos != NOT_RUNNING;
  }

  public void startOperation() {
    startNanos = loop.getMonotonicNanos();
  }

  /** Returns the operation's duration. */
  public long finishOperation() {
    long durationNanos = measureRunningNanos();
    maxNanos = Math.max(maxNanos, durationNanos);
    startNanos = NOT_RUNNING;
    return durationNanos;
  }

  /** Returns the longest duration since the previous call, that of a running operation included. */
  public long takeMaxNanos() {
    long resultNanos = Math.max(maxNanos, measureRunningNanos());
    maxNanos = 0;
    return resultNanos;
  }

  private long measureRunningNanos() {
    return isRunning() ? loop.getMonotonicNanos() - startNanos : 0;
  }
}

package io.onelog.mqtt;

import io.onelog.core.loop.EventLoop;

/**
 * Notices that the event loop has not run for a long time. After a pause, socket events may be
 * handled before timers, so every step that starts a CONNECT on its way calls {@link #check} first,
 * as does the periodic sweep.
 */
final class PauseDetector {
  private final EventLoop loop;
  private final long maxGapNanos;
  private final Runnable onPause;
  private long lastCheckNanos;
  private long lastPauseEndNanos;

  PauseDetector(EventLoop loop, MqttConfig.Timeouts timeouts, Runnable onPause) {
    this.loop = loop;
    this.maxGapNanos = timeouts.sweepInterval().plus(timeouts.pauseThreshold()).toNanos();
    this.onPause = onPause;
    this.lastCheckNanos = loop.getMonotonicNanos();
  }

  /** Runs {@code onPause} and returns true if a pause has ended since the last call. */
  boolean check() {
    long nowNanos = loop.getMonotonicNanos();
    boolean wasPaused = nowNanos - lastCheckNanos > maxGapNanos;
    lastCheckNanos = nowNanos;
    if (wasPaused) {
      lastPauseEndNanos = nowNanos;
      onPause.run();
    }
    return wasPaused;
  }

  /** Returns when the last pause ended, or 0. Timeouts restart from there. */
  long getLastPauseEndNanos() {
    return lastPauseEndNanos;
  }
}

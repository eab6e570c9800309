package io.onelog.mqtt;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Runs the check of an ending connection after each event that may end its phase, and at its next
 * deadline. The check is a task of its own, because a socket's layers cannot tell during a read
 * whether more input follows. A connection has no instance until something waits for it.
 */
final class ProgressCheck {
  static final long NO_DEADLINE = Long.MAX_VALUE;

  private final EventLoop loop;
  private final Runnable check;
  private long phaseDeadlineNanos = NO_DEADLINE;
  private boolean isRequested;
  private @Nullable Runnable observer;
  private @Nullable Cancellable timer;

  ProgressCheck(EventLoop loop, Runnable check) {
    this.loop = loop;
    this.check = check;
  }

  void requestCheck() {
    if (!isRequested) {
      isRequested = true;
      loop.execute(this::runCheck);
    }
  }

  /** Runs {@code newObserver} once, after the next check. */
  void setObserver(Runnable newObserver) {
    observer = newObserver;
  }

  void setPhaseTimeout(Duration timeout) {
    phaseDeadlineNanos = loop.getMonotonicNanos() + timeout.toNanos();
  }

  void clearPhaseTimeout() {
    phaseDeadlineNanos = NO_DEADLINE;
  }

  boolean hasPhaseTimedOut() {
    return loop.getMonotonicNanos() >= phaseDeadlineNanos;
  }

  /**
   * Replaces the timer by one for the earlier of {@code deadlineNanos} and the phase's deadline.
   */
  void scheduleCheck(long deadlineNanos) {
    if (timer != null) {
      timer.cancel();
    }
    long dueNanos = Math.min(deadlineNanos, phaseDeadlineNanos);
    timer =
        dueNanos == NO_DEADLINE
            ? null
            : loop.schedule(
                Duration.ofNanos(Math.max(0, dueNanos - loop.getMonotonicNanos())),
                this::requestCheck);
  }

  private void runCheck() {
    isRequested = false;
    Runnable dueObserver = observer;
    observer = null;
    check.run();
    if (dueObserver != null) {
      dueObserver.run();
    }
  }
}

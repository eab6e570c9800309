package io.onelog.replication.round;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Runs an action once, at the earliest deadline that was requested since its last run. */
public final class DeadlineTimer {
  /** A deadline that requests nothing. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final long DUE = Long.MIN_VALUE;

  private final EventLoop loop;
  private final Runnable action;
  private long deadlineNanos = NEVER;
  private @Nullable Cancellable timer;

  /** {@code action} must call {@link #reset}. Requests have no effect from its start until then. */
  public DeadlineTimer(EventLoop loop, Runnable action) {
    this.loop = loop;
    this.action =
        () -> {
          deadlineNanos = DUE;
          timer = null;
          action.run();
        };
  }

  /** A {@code requestedNanos} that has passed runs the action after the current I/O cycle. */
  public void scheduleBy(long requestedNanos) {
    if (requestedNanos >= deadlineNanos) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    long delayNanos = requestedNanos - loop.getMonotonicNanos();
    if (delayNanos > 0) {
      deadlineNanos = requestedNanos;
      timer = loop.schedule(Duration.ofNanos(delayNanos), action);
    } else {
      deadlineNanos = DUE;
      loop.execute(action);
    }
  }

  public void reset() {
    deadlineNanos = NEVER;
  }
}

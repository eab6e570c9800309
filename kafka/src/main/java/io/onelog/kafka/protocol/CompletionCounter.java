package io.onelog.kafka.protocol;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Runs an action once after a set of asynchronous operations that may complete synchronously. */
public final class CompletionCounter {
  private final Runnable action;
  private @Nullable Cancellable timer;
  private boolean done;

  /** Includes one for the caller that is still starting operations. */
  private int pendingCount = 1;

  public CompletionCounter(Runnable action) {
    this.action = action;
  }

  public void startOperation() {
    pendingCount++;
  }

  public void completeOperation() {
    if (--pendingCount == 0) {
      runAction();
    }
  }

  /** Declares that no more operations will start. */
  public void seal() {
    completeOperation();
  }

  /** As {@link #seal()}, but runs the action after {@code timeout} at the latest. */
  public void seal(EventLoop loop, Duration timeout) {
    seal();
    if (!done) {
      timer = loop.schedule(timeout.isNegative() ? Duration.ZERO : timeout, this::runAction);
    }
  }

  public boolean isDone() {
    return done;
  }

  /** Runs the action now, unless it has run. Operations that complete later are ignored. */
  public void runAction() {
    if (timer != null) {
      timer.cancel();
    }
    if (!done) {
      done = true;
      action.run();
    }
  }
}

package io.onelog.metadata.ratis;

import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs the log's callbacks on the main loop in order, with one work budget per cycle, so that
 * heartbeats interleave with a replay. {@link ListenerStateMachine} bounds the queue.
 */
final class ListenerExecutor implements Executor {
  /** Unlike a continuation, a timer does not make an election wait for the jobs of clients. */
  private static final Duration NEXT_CYCLE_DELAY = Duration.ofNanos(1);

  private final EventLoop loop;
  private final Queue<Runnable> callbacks = new ArrayDeque<>();
  private boolean isScheduled;

  ListenerExecutor(EventLoop loop) {
    this.loop = loop;
  }

  /** May be called on any thread. */
  @Override
  public void execute(Runnable callback) {
    loop.execute(
        () -> {
          callbacks.add(callback);
          if (!isScheduled) {
            runCallbacks();
          }
        });
  }

  private void runCallbacks() {
    isScheduled = !callbacks.isEmpty();
    while (!callbacks.isEmpty() && !loop.getWorkBudget().isExhausted()) {
      callbacks.remove().run();
    }
    if (isScheduled) {
      loop.schedule(NEXT_CYCLE_DELAY, this::runCallbacks);
    }
  }
}

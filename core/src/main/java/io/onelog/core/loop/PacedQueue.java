package io.onelog.core.loop;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Runs tasks in arrival order, at most one per loop cycle and none during a pause. The connections
 * that wait here share one {@link WorkBudget} per cycle, however many they are.
 */
public final class PacedQueue {
  private final EventLoop loop;
  private final SequencedSet<Runnable> tasks = new LinkedHashSet<>();
  private long pauseEndNanos;
  private boolean isActive;

  public PacedQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Queues {@code task} unless it is queued already. It never runs during this call. */
  public void addTask(Runnable task) {
    tasks.add(task);
    activate();
  }

  public void removeTask(Runnable task) {
    tasks.remove(task);
  }

  /** Starts a pause of {@code duration}, or lengthens the current one by it. */
  public void extendPause(Duration duration) {
    pauseEndNanos = Math.max(pauseEndNanos, loop.getMonotonicNanos()) + duration.toNanos();
    activate();
  }

  /** Returns whether a task waits or has just run, or a pause lasts. It reads no clock. */
  public boolean isActive() {
    return isActive;
  }

  private void activate() {
    if (!isActive) {
      isActive = true;
      loop.executeInNextCycle(this::runNextTask);
    }
  }

  private void runNextTask() {
    long remainingNanos = pauseEndNanos - loop.getMonotonicNanos();
    if (remainingNanos > 0) {
      loop.schedule(Duration.ofNanos(remainingNanos), this::runNextTask);
    } else if (tasks.isEmpty()) {
      isActive = false;
    } else {
      tasks.removeFirst().run();
      // A connection that has resumed reading does its work in a later task of this cycle.
      loop.getWorkBudget().exhaust();
      loop.executeInNextCycle(this::runNextTask);
    }
  }
}

package io.onelog.core.loop;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The tasks of {@link EventLoop#executeInNextCycle}. Those of one cycle share one budget, so the
 * length of a cycle does not depend on how many jobs are unfinished.
 */
public final class ContinuationQueue {
  private final WorkBudget budget;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  public ContinuationQueue(WorkBudget budget) {
    this.budget = budget;
  }

  public void add(Runnable task) {
    tasks.add(task);
  }

  public boolean isEmpty() {
    return tasks.isEmpty();
  }

  /** Runs tasks in order until the budget is exhausted, but none that this call adds. */
  public void runTasks() {
    for (int count = tasks.size(); count > 0 && !budget.isExhausted(); count--) {
      tasks.remove().run();
    }
  }
}

package io.onelog.transport.netty;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of one loop, in submission order. Most come from the loop's current thread, and need no
 * allocation or atomic instruction.
 */
final class TaskQueue {
  /** These precede all of {@link #foreignTasks}. */
  private final Queue<Runnable> localTasks = new ArrayDeque<>();

  private final Queue<Runnable> foreignTasks = new ConcurrentLinkedQueue<>();

  /** The only method that other threads may call. */
  void addForeignTask(Runnable task) {
    foreignTasks.add(task);
  }

  void addLocalTask(Runnable task) {
    for (Runnable earlier = foreignTasks.poll(); earlier != null; earlier = foreignTasks.poll()) {
      localTasks.add(earlier);
    }
    localTasks.add(task);
  }

  boolean isEmpty() {
    return localTasks.isEmpty() && foreignTasks.isEmpty();
  }

  @Nullable Runnable pollTask() {
    return localTasks.isEmpty() ? foreignTasks.poll() : localTasks.remove();
  }
}

package io.onelog.kafka.cluster;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Collects the work of one request, and passes it to each shard loop in a single task. */
public final class ShardTasks<T> {
  /** Work on a shard loop, which runs {@code onDone} exactly once, during the call or later. */
  @FunctionalInterface
  public interface Task<T> {
    void start(T component, Runnable onDone);
  }

  private final ShardLoops<T> loops;
  private final List<List<Task<T>>> tasksByLoop = new ArrayList<>();
  private int taskCount;

  public ShardTasks(ShardLoops<T> loops) {
    this.loops = loops;
    for (int count = loops.getLoopCount(); count > 0; count--) {
      tasksByLoop.add(new ArrayList<>());
    }
  }

  /** Adds {@code task} for the loop of {@code shardId}, which need not exist. */
  public ShardTasks<T> addTask(ShardId shardId, Task<T> task) {
    tasksByLoop.get(loops.getLoopIndex(shardId)).add(task);
    taskCount++;
    return this;
  }

  public ShardTasks<T> addTaskForEachLoop(Task<T> task) {
    tasksByLoop.forEach(tasks -> tasks.add(task));
    taskCount += tasksByLoop.size();
    return this;
  }

  /**
   * Starts each loop's tasks in the order of their addition. When all have ended, {@code onDone}
   * runs on {@code callerLoop} and sees their writes. Without a task it runs during this call.
   */
  public void runTasks(EventLoop callerLoop, Runnable onDone) {
    if (taskCount == 0) {
      onDone.run();
      return;
    }
    AtomicInteger remainingCount = new AtomicInteger(taskCount);
    Runnable onTaskDone =
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            callerLoop.execute(onDone);
          }
        };
    for (int loopIndex = 0; loopIndex < tasksByLoop.size(); loopIndex++) {
      List<Task<T>> tasks = tasksByLoop.get(loopIndex);
      T component = loops.getComponent(loopIndex);
      if (!tasks.isEmpty()) {
        loops
            .getLoop(loopIndex)
            .execute(() -> tasks.forEach(task -> task.start(component, onTaskDone)));
      }
    }
  }
}

package io.onelog.storage.log;

import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the store's tasks and I/O callbacks on one loop, for as long as the disk is in service. */
final class StoreLoop implements Executor {
  private final EventLoop loop;
  private final Disk disk;

  /** Null after {@link #start}. In the loop's queue, they would keep a discarded store's ring. */
  private @Nullable List<Runnable> startupTasks = new ArrayList<>();

  StoreLoop(EventLoop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
  }

  EventLoop getEventLoop() {
    return loop;
  }

  Disk getDisk() {
    return disk;
  }

  /** Any thread may call it. */
  @Override
  public void execute(Runnable task) {
    if (startupTasks != null) {
      startupTasks.add(task);
    } else {
      loop.execute(() -> disk.runIfInService(task));
    }
  }

  /** Passes the tasks of recovery to the loop. Call it before any other thread uses the store. */
  void start() {
    List<Runnable> tasks = Objects.requireNonNull(startupTasks);
    startupTasks = null;
    tasks.forEach(this::execute);
  }

  void schedule(Duration delay, Runnable task) {
    loop.schedule(delay, () -> disk.runIfInService(task));
  }

  /**
   * Runs {@code task} on {@code executor}, which all loops may share, and its callback on this
   * loop.
   */
  <T> void submit(
      IoExecutor executor,
      IoExecutor.Task<T> task,
      Consumer<T> onSuccess,
      Consumer<IOException> onFailure) {
    executor.submit(task, this, onSuccess, onFailure);
  }
}

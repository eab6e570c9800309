package io.onelog.testkit;

import io.onelog.core.disk.IoExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs each task after a random delay, and its callback after another, so that a crash can fall
 * between them.
 */
final class SimulatedIoExecutor implements IoExecutor {
  private final SimulatedLoop loop;
  private final SimulatedDisk disk;
  private final Queue<Supplier<Runnable>> tasks = new ArrayDeque<>();

  SimulatedIoExecutor(SimulatedLoop loop, SimulatedDisk disk) {
    this.loop = loop;
    this.disk = disk;
  }

  @Override
  public <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    loop.checkCaller();
    submit(task, Runnable::run, onSuccess, onFailure);
  }

  @Override
  public <T> void submit(
      Task<T> task,
      Executor callbackExecutor,
      Consumer<T> onSuccess,
      Consumer<IOException> onFailure) {
    tasks.add(
        () -> {
          try {
            T result = task.run();
            return () -> callbackExecutor.execute(() -> onSuccess.accept(result));
          } catch (IOException e) {
            return () -> callbackExecutor.execute(() -> onFailure.accept(e));
          }
        });
    if (tasks.size() == 1) {
      startNextTask();
    }
  }

  private void startNextTask() {
    Duration halfLatency = disk.drawLatency().dividedBy(2);
    loop.deliverEvent(
        halfLatency,
        () -> {
          Runnable callback = tasks.element().get();
          loop.deliverEvent(
              halfLatency,
              () -> {
                tasks.remove();
                if (!tasks.isEmpty()) {
                  startNextTask();
                }
                callback.run();
              });
        });
  }
}

package io.onelog.storage.disk;

import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.EventLoop;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** An executor with a thread of its own, which starts with the first task. */
final class ThreadIoExecutor implements IoExecutor {
  private final EventLoop loop;
  private final ExecutorService thread;

  ThreadIoExecutor(String name, EventLoop loop) {
    this.loop = loop;
    thread =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    submit(task, loop::execute, onSuccess, onFailure);
  }

  @Override
  public <T> void submit(
      Task<T> task,
      Executor callbackExecutor,
      Consumer<T> onSuccess,
      Consumer<IOException> onFailure) {
    thread.execute(
        () -> {
          try {
            Runnable callback = runTask(task, onSuccess, onFailure);
            if (!thread.isShutdown()) {
              callbackExecutor.execute(callback);
            }
          } catch (RuntimeException | Error e) {
            throwOnLoop(e);
          }
        });
  }

  /** Waits for queued tasks, and drops their callbacks and all later tasks. */
  void close() {
    thread.close();
  }

  private static <T> Runnable runTask(
      Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    try {
      T result = task.run();
      return () -> onSuccess.accept(result);
    } catch (IOException e) {
      return () -> onFailure.accept(e);
    }
  }

  private void throwOnLoop(Throwable cause) {
    if (!thread.isShutdown()) {
      loop.execute(
          () -> {
            throw new IllegalStateException("an I/O task failed unexpectedly", cause);
          });
    }
  }
}

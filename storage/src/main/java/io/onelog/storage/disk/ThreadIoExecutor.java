package io.onelog.storage.disk;

import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.EventLoop;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** An executor with a thread of its own, which starts with the first task. */
final class ThreadIoExecutor implements IoExecutor {
  private final EventLoop loop;
  private final ExecutorService thread;
  private volatile boolean closed;

  ThreadIoExecutor(String name, EventLoop loop) {
    this.loop = loop;
    thread = Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
  }

  @Override
  public <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    if (closed) {
      return;
    }
    thread.execute(
        () -> {
          Runnable callback = runTask(task, onSuccess, onFailure);
          if (!closed) {
            loop.execute(callback);
          }
        });
  }

  /** Waits for queued tasks and drops their callbacks. */
  void close() {
    closed = true;
    thread.close();
  }

  private static <T> Runnable runTask(
      Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    try {
      T result = task.run();
      return () -> onSuccess.accept(result);
    } catch (IOException e) {
      return () -> onFailure.accept(e);
    } catch (RuntimeException | Error e) {
      return () -> {
        throw new IllegalStateException("an I/O task failed unexpectedly", e);
      };
    }
  }
}

package io.onelog.core.disk;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs blocking tasks one at a time, in submission order, away from the event loop. */
public interface IoExecutor {
  /** Blocking work. It must not touch state that the event loop changes meanwhile. */
  @FunctionalInterface
  interface Task<T> {
    T run() throws IOException;
  }

  /**
   * Queues {@code task}. Exactly one callback later runs on the event loop, in submission order.
   */
  <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure);

  /**
   * Queues {@code task} from any thread. The I/O thread passes the one callback to {@code
   * callbackExecutor}, which is a loop's {@code execute}, or {@code Runnable::run} for a
   * thread-safe callback.
   */
  <T> void submit(
      Task<T> task,
      Executor callbackExecutor,
      Consumer<T> onSuccess,
      Consumer<IOException> onFailure);
}

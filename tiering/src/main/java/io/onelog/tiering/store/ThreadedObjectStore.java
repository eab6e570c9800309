package io.onelog.tiering.store;

import io.onelog.core.disk.IoExecutor;
import io.onelog.core.object.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Runs the requests of a {@link BlockingStore} on threads of its own. */
final class ThreadedObjectStore implements ObjectStore {
  private static final Duration IDLE_THREAD_TIMEOUT = Duration.ofMinutes(1);

  private final BlockingStore store;
  private final Duration requestTimeout;
  private final ThreadPoolExecutor threads;

  ThreadedObjectStore(BlockingStore store, int maxThreadCount, Duration requestTimeout) {
    this.store = store;
    this.requestTimeout = requestTimeout;
    threads =
        new ThreadPoolExecutor(
            maxThreadCount,
            maxThreadCount,
            IDLE_THREAD_TIMEOUT.toSeconds(),
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("object-store-", 1).factory());
    threads.allowCoreThreadTimeOut(true);
  }

  @Override
  public void putObject(
      String key,
      List<byte[]> parts,
      Executor executor,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    submitWrite(() -> store.putObject(key, parts, true), executor, onSuccess, onFailure);
  }

  @Override
  public void putObjectIfAbsent(
      String key,
      byte[] contents,
      Executor executor,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    submitWrite(
        () -> store.putObject(key, List.of(contents), false), executor, onSuccess, onFailure);
  }

  @Override
  public void getObject(
      String key,
      long position,
      int length,
      Executor executor,
      Consumer<byte[]> onSuccess,
      Consumer<IOException> onFailure) {
    submit(() -> store.getObject(key, position, length), executor, onSuccess, onFailure);
  }

  @Override
  public void listKeys(
      String prefix,
      String afterKey,
      int maxKeyCount,
      Executor executor,
      Consumer<List<String>> onSuccess,
      Consumer<IOException> onFailure) {
    submit(() -> store.listKeys(prefix, afterKey, maxKeyCount), executor, onSuccess, onFailure);
  }

  @Override
  public void deleteObjects(
      List<String> keys, Executor executor, Runnable onSuccess, Consumer<IOException> onFailure) {
    submitWrite(() -> store.deleteObjects(keys), executor, onSuccess, onFailure);
  }

  private interface Write {
    void run() throws IOException;
  }

  private void submitWrite(
      Write write, Executor executor, Runnable onSuccess, Consumer<IOException> onFailure) {
    submit(
        () -> {
          write.run();
          return true;
        },
        executor,
        _ -> onSuccess.run(),
        onFailure);
  }

  /** A request that times out leaves the queue, which a hung mount would otherwise fill. */
  private <T> void submit(
      IoExecutor.Task<T> request,
      Executor executor,
      Consumer<T> onSuccess,
      Consumer<IOException> onFailure) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable task =
        () -> {
          try {
            result.complete(request.run());
          } catch (IOException | RuntimeException e) {
            result.completeExceptionally(e);
          }
        };
    var _ =
        result
            .orTimeout(requestTimeout.toMillis(), TimeUnit.MILLISECONDS)
            .whenComplete(
                (value, failure) -> {
                  if (failure == null) {
                    executor.execute(() -> onSuccess.accept(value));
                  } else {
                    threads.remove(task);
                    executor.execute(() -> onFailure.accept(convertFailure(failure)));
                  }
                });
    threads.execute(task);
  }

  private IOException convertFailure(Throwable failure) {
    return switch (failure) {
      case IOException e -> e;
      case TimeoutException e ->
          new IOException("no answer within " + requestTimeout.toMillis() + " ms", e);
      default -> new IOException(failure.getMessage(), failure);
    };
  }
}

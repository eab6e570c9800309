package io.onelog.metadata.ratis;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Blocking waits on Ratis's threads. */
final class Futures {
  private Futures() {}

  /** Returns the result, and reports every other outcome as the IOException that Ratis expects. */
  static <T> T awaitResult(CompletableFuture<T> future, Duration timeout, String description)
      throws IOException {
    try {
      return future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(description + " was interrupted");
    } catch (ExecutionException | TimeoutException failure) {
      throw new IOException(description + " failed", failure);
    }
  }
}

package io.onelog.storage.disk;

import io.onelog.core.disk.IoExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Waits for a free file descriptor. Client connections share the process's limit, and a burst of
 * them must not pass for a failed disk or a damaged file.
 */
final class OpenRetry {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(5);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private OpenRetry() {}

  /** Runs {@code opener}, again and again while it fails with {@code EMFILE} or {@code ENFILE}. */
  static <T> T open(IoExecutor.Task<T> opener) throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return opener.run();
      } catch (IOException e) {
        if (!SystemErrors.isOutOfDescriptors(e)
            || System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }
}

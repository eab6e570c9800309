package io.onelog.storage.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Detects a disk whose reads hang or keep failing. It is thread-safe. */
final class ReadMonitor {
  /** Bad sectors do not explain this many consecutive repairs that cannot be read back. */
  private static final int MAX_UNREADABLE_REPAIRS = 16;

  private final Consumer<IOException> failureHandler;

  /** Has at most one element per reader thread. */
  private final List<Long> runningStartNanos = new ArrayList<>();

  private volatile long oldestStartNanos = Long.MAX_VALUE;
  private int unreadableRepairCount;

  ReadMonitor(Consumer<IOException> failureHandler) {
    this.failureHandler = failureHandler;
  }

  /** Returns the start time of the oldest running read, or {@link Long#MAX_VALUE}. */
  long getOldestStartNanos() {
    return oldestStartNanos;
  }

  synchronized void beginRead(long startNanos) {
    runningStartNanos.add(startNanos);
    oldestStartNanos = runningStartNanos.getFirst();
  }

  synchronized void endRead(long startNanos) {
    runningStartNanos.remove(Long.valueOf(startNanos));
    oldestStartNanos = runningStartNanos.isEmpty() ? Long.MAX_VALUE : runningStartNanos.getFirst();
  }

  /** Records the outcome of the first read of the file at {@code path}, which a repair wrote. */
  synchronized void recordRepairRead(String path, boolean isIntact) {
    unreadableRepairCount = isIntact ? 0 : unreadableRepairCount + 1;
    if (unreadableRepairCount == MAX_UNREADABLE_REPAIRS) {
      failureHandler.accept(
          new IOException(
              "cannot read back %d consecutive repairs, the last in %s"
                  .formatted(unreadableRepairCount, path)));
    }
  }
}

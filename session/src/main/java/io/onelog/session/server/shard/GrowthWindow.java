package io.onelog.session.server.shard;

/**
 * Bounds the growth that a leader admits ahead of its commits. The leaders of the other shards do
 * not see that growth, so together they could otherwise exceed the memory that they share.
 */
public final class GrowthWindow {
  private final MemoryAdmission memory;
  private final OperationLog log;
  private final Runnable openListener;

  /** Advances only when the window is full, so an ordinary request adds no waiter to the log. */
  private long committedBytes;

  private boolean isAwaitingCommit;

  /** {@code openListener} runs after the commit that ends a false result of {@link #isOpen}. */
  public GrowthWindow(MemoryAdmission memory, OperationLog log, Runnable openListener) {
    this.memory = memory;
    this.log = log;
    this.openListener = openListener;
  }

  /** Returns whether the next request may start. Otherwise it must wait, and is not refused. */
  public boolean isOpen() {
    long admittedBytes = memory.getAdmittedBytes();
    if (!isAwaitingCommit && admittedBytes - committedBytes > memory.getUncommittedLimitBytes()) {
      awaitCommit(admittedBytes);
    }
    return !isAwaitingCommit;
  }

  private void awaitCommit(long admittedBytes) {
    // The action runs during the call if everything is committed, and then nothing has waited.
    log.runAfterCommit(
        () -> {
          committedBytes = admittedBytes;
          if (isAwaitingCommit) {
            isAwaitingCommit = false;
            openListener.run();
          }
        });
    isAwaitingCommit = committedBytes != admittedBytes;
  }
}

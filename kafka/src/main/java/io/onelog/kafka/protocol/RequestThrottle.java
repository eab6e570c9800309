package io.onelog.kafka.protocol;

import io.onelog.security.Permissions;
import org.jspecify.annotations.Nullable;

/** Decides when a user's next request may start. */
@FunctionalInterface
public interface RequestThrottle {
  /** A request in the queue of its user. */
  interface QueuedRequest {
    /** Returns the remaining wait, or {@link Long#MAX_VALUE} while an earlier request waits. */
    long computeDelayNanos(long nowNanos);

    /** Must be called once, when the request has started or has been discarded. */
    void leaveQueue();
  }

  /** Returns whether a request of {@code apiId} would have to wait now. */
  default boolean mustWait(Permissions permissions, short apiId, long nowNanos) {
    return false;
  }

  /**
   * Queues a request of {@code apiId}, or returns null if it may start now.
   *
   * @param onFirstInQueue runs on any thread when the last of the earlier requests leaves the queue
   */
  @Nullable QueuedRequest enqueueRequest(
      Permissions permissions, short apiId, int frameBytes, long nowNanos, Runnable onFirstInQueue);
}

package io.onelog.kafka.protocol;

import io.onelog.security.Permissions;

/** Decides when a user's next request may start. */
@FunctionalInterface
public interface RequestThrottle {
  /** Returns how long a request of {@code apiId} must still wait, or 0. */
  long computeDelayNanos(Permissions permissions, short apiId, long nowNanos);
}

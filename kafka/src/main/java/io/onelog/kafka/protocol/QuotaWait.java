package io.onelog.kafka.protocol;

import io.onelog.security.Permissions;
import java.time.Duration;

/** Suspends one connection while its user is above the quota for its next request. */
final class QuotaWait {
  /** Bounds how long a raised quota goes unnoticed. */
  private static final long RECHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Randomizes the order in which the connections of a user resume, so that none starves. */
  private static final long MAX_JITTER_NANOS = Duration.ofMillis(100).toNanos();

  /** A client that has closed after this wait has timed out, and sends the request again. */
  private static final long MIN_CLIENT_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  private final KafkaConnection connection;
  private final ConnectionAcceptor acceptor;
  private long waitedNanos;

  QuotaWait(KafkaConnection connection, ConnectionAcceptor acceptor) {
    this.connection = connection;
    this.acceptor = acceptor;
  }

  /** Returns whether a request of {@code apiId} may start; otherwise it is offered again later. */
  boolean admitRequest(short apiId) {
    Permissions permissions = connection.getAuthentication().getPermissions();
    long delayNanos =
        permissions == null
            ? 0
            : acceptor
                .getRegistry()
                .getThrottle()
                .computeDelayNanos(permissions, apiId, acceptor.getMonotonicNanos());
    if (delayNanos == 0) {
      waitedNanos = 0;
      return true;
    }
    if (waitedNanos == 0) {
      acceptor.countQuotaDelay();
    } else if (waitedNanos > MIN_CLIENT_TIMEOUT_NANOS && connection.isAbandoned()) {
      connection.close(KafkaCloseReason.ABANDONED_REQUEST, "apiKey=" + apiId + " above quota");
      return false;
    }
    long suspensionNanos =
        Math.min(delayNanos, RECHECK_INTERVAL_NANOS)
            + 1
            + connection.getLoop().getRandom().nextLong(MAX_JITTER_NANOS);
    waitedNanos += suspensionNanos;
    connection.getLoop().schedule(Duration.ofNanos(suspensionNanos), connection.suspendReading());
    return false;
  }
}

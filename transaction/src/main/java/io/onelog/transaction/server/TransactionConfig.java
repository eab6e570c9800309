package io.onelog.transaction.server;

import java.time.Duration;

/**
 * The timeouts of transaction coordinators. The defaults are Kafka's.
 *
 * @param maxTimeout the greatest {@code transaction.timeout.ms} that a producer may ask for
 * @param idExpiry how long an unused transactional id is kept
 */
public record TransactionConfig(Duration maxTimeout, Duration idExpiry) {
  public static final TransactionConfig DEFAULT =
      new TransactionConfig(Duration.ofMinutes(15), Duration.ofDays(7));
}

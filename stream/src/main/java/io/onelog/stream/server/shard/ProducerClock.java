package io.onelog.stream.server.shard;

import io.onelog.core.time.ClusterClock;
import io.onelog.stream.server.producer.ProducerTable;

/** The time for which a shard has been led, which no jump of a clock affects. */
final class ProducerClock {
  private final ClusterClock clock;
  private final long epochStartLoggedTimeMs;
  private final long epochStartUptimeMs;

  /** Continues from the last time that {@code producers} has logged. */
  ProducerClock(ClusterClock clock, ProducerTable producers) {
    this.clock = clock;
    epochStartLoggedTimeMs = producers.getLoggedTimeMs();
    epochStartUptimeMs = clock.getAgreedUptimeMillis();
  }

  long getLoggedTimeMs() {
    return epochStartLoggedTimeMs + clock.getAgreedUptimeMillis() - epochStartUptimeMs;
  }
}

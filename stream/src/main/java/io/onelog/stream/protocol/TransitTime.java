package io.onelog.stream.protocol;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.time.ClusterClock;

/**
 * Recognizes a Kafka client's request that a cut link or a pause has held between two nodes for so
 * long that the client may have given it up.
 */
public final class TransitTime {
  /** The send time of a message that needs no check. */
  public static final long UNCHECKED = 0;

  private TransitTime() {}

  /** Returns the value for a message that is sent now. */
  public static long getSendTimeMs(ClusterClock clock, VersionGate versionGate) {
    return versionGate.isActive(ClusterVersion.V6) ? clock.getLatestElapsedMillis() : UNCHECKED;
  }

  /**
   * Returns whether a message with {@code sendTimeMs} has certainly taken over {@code
   * maxTransitMs}.
   */
  public static boolean isLate(long sendTimeMs, long maxTransitMs, ClusterClock clock) {
    return sendTimeMs != UNCHECKED && clock.getEarliestElapsedMillis() - sendTimeMs > maxTransitMs;
  }
}

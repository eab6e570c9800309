package io.onelog.session.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * A value that the monotonic clock of a process has reached.
 *
 * @param clockId a random number that identifies the process
 */
@TypeId(440)
public record ClockReading(long clockId, long nanos) implements Message {
  /** NTP changes the rate of each of two clocks by at most 0.05%. */
  private static final long NANOS_PER_DRIFT_NANO = 1000;

  /** Returns the least duration that another clock measures for {@code elapsedNanos}. */
  public static long subtractDrift(long elapsedNanos) {
    return elapsedNanos - elapsedNanos / NANOS_PER_DRIFT_NANO;
  }
}

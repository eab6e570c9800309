package io.onelog.metadata.clock;

/** Inclusive bounds on a clock's value minus the local monotonic clock, in milliseconds. */
record OffsetRange(long min, long max) {
  long clampOffset(long offset) {
    return Math.clamp(offset, min, max);
  }

  long computeDistance(long offset) {
    return Math.abs(clampOffset(offset) - offset);
  }
}

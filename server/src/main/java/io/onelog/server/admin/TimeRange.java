package io.onelog.server.admin;

/** The timestamps from {@code sinceMillis} up to the exclusive {@code untilMillis}. */
public record TimeRange(long sinceMillis, long untilMillis) {
  static final TimeRange UNBOUNDED = new TimeRange(Long.MIN_VALUE, Long.MAX_VALUE);

  boolean contains(long timestampMillis) {
    return timestampMillis >= sinceMillis
        && (timestampMillis < untilMillis || untilMillis == Long.MAX_VALUE);
  }
}

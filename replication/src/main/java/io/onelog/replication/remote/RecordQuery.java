package io.onelog.replication.remote;

/**
 * Selects records by key and timestamp.
 *
 * @param keyHash the key's non-negative partitioner hash, or {@link #ANY_KEY}
 * @param sinceMillis the least timestamp
 * @param untilMillis the exclusive upper bound of the timestamps, or {@link Long#MAX_VALUE} for
 *     none
 */
public record RecordQuery(int keyHash, long sinceMillis, long untilMillis) {
  public static final int ANY_KEY = -1;

  public boolean hasKey() {
    return keyHash != ANY_KEY;
  }

  /** Returns whether a timestamp between the two inclusive bounds may be selected. */
  public boolean overlapsTimestamps(long minTimestamp, long maxTimestamp) {
    return maxTimestamp >= sinceMillis
        && (minTimestamp < untilMillis || untilMillis == Long.MAX_VALUE);
  }
}

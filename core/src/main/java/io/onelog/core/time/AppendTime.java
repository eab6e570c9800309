package io.onelog.core.time;

/**
 * One reading of a leader's {@link ClusterClock}, which it logs with an entry. The pair converts
 * the timestamps of that entry to elapsed time.
 *
 * @param clusterMillis the cluster time of the append
 * @param elapsedMillis the elapsed time of the append, which no clock step moves
 * @param startsExpiry whether the entry's records expire from the append, whatever their timestamps
 */
public record AppendTime(long clusterMillis, long elapsedMillis, boolean startsExpiry) {
  /** For an entry that has no record. */
  public static final AppendTime NONE = new AppendTime(-1, -1, false);

  /** Returns the time of an entry for which {@code timestamp} is both cluster and elapsed time. */
  public static AppendTime fromTimestamp(long timestamp) {
    return new AppendTime(timestamp, timestamp, false);
  }

  /** Returns cluster time minus elapsed time, which is the sum of all clock steps. */
  public long getStepOffsetMillis() {
    return clusterMillis - elapsedMillis;
  }

  /**
   * Returns the elapsed time of a record's {@code timestamp}, or of the append if that is earlier.
   */
  public long computeEarlierElapsedMillis(long timestamp) {
    return timestamp < 0 || timestamp > clusterMillis
        ? elapsedMillis
        : timestamp - getStepOffsetMillis();
  }

  /**
   * Returns the elapsed time of a record's {@code timestamp}, or of the append if that is later.
   */
  public long computeLaterElapsedMillis(long timestamp) {
    return Math.max(timestamp, clusterMillis) - getStepOffsetMillis();
  }
}

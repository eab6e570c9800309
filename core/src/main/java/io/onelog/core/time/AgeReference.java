package io.onelog.core.time;

/** One reading of a {@link ClusterClock}, for ages that exclude its gaps up to {@code maxCause}. */
public record AgeReference(long nowMillis, TimeGaps gaps, TimeGaps.Cause maxCause) {
  public long computeAgeMillis(long startMillis) {
    return nowMillis - startMillis - sumGapMillis(startMillis);
  }

  /** Returns the cluster time since {@code startMillis} that an age excludes. */
  public long sumGapMillis(long startMillis) {
    return gaps.sumGapMillis(startMillis, nowMillis, maxCause);
  }

  /** Returns the latest cluster time that is {@code ageMillis} old. */
  public long subtractAge(long ageMillis) {
    return gaps.subtractAge(nowMillis, ageMillis, maxCause);
  }
}

package io.onelog.core.time;

import java.util.List;

/**
 * One reading of elapsed time, for the ages of earlier readings.
 *
 * @param isForDeletion whether ages exclude the whole of each downtime, and not only its refuted
 *     part. A deletion cannot be undone if the downtime is refuted later.
 */
public record AgeReference(long nowMillis, List<Downtime> downtimes, boolean isForDeletion) {
  public long computeAgeMillis(long startMillis) {
    return nowMillis - startMillis - sumExcludedMillis(startMillis);
  }

  /** Returns the elapsed time since {@code startMillis} that an age excludes. */
  public long sumExcludedMillis(long startMillis) {
    long sumMillis = 0;
    for (int index = downtimes.size() - 1; index >= 0; index--) {
      Downtime downtime = downtimes.get(index);
      if (downtime.endMillis() <= startMillis) {
        break;
      }
      long firstMillis = Math.max(startMillis, getExclusionStartMillis(downtime));
      sumMillis += Math.max(0, Math.min(nowMillis, downtime.endMillis()) - firstMillis);
    }
    return sumMillis;
  }

  /** Returns the latest elapsed time that is {@code ageMillis} old. */
  public long subtractAge(long ageMillis) {
    long timeMillis = nowMillis - ageMillis;
    for (Downtime downtime : downtimes.reversed()) {
      long startMillis = getExclusionStartMillis(downtime);
      long endMillis = Math.min(nowMillis, downtime.endMillis());
      if (endMillis > Math.max(timeMillis, startMillis)) {
        timeMillis -= endMillis - startMillis;
      }
    }
    return timeMillis;
  }

  private long getExclusionStartMillis(Downtime downtime) {
    return isForDeletion ? downtime.startMillis() : downtime.endMillis() - downtime.refutedMillis();
  }
}

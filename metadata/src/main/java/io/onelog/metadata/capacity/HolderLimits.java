package io.onelog.metadata.capacity;

import java.util.Collection;

/**
 * Makes a shared budget refuse its largest holder first. A request does not count the use of
 * holders that have over twice as much as its own. A sole holder is not affected below {@code
 * largestPercent}.
 *
 * @param allowancePercent by how much a request may therefore exceed its own threshold
 * @param largestPercent the limit of a large holder if none has twice as much
 * @param largePercent the limit of other large holders, so that two cannot use up the allowance
 * @param maxPercent the limit of small holders
 */
public record HolderLimits(
    int allowancePercent, int largestPercent, int largePercent, int maxPercent) {
  private static final int MAX_SMALL_HOLDER_PERCENT = 1;

  /**
   * Returns the total use up to which a request is admitted.
   *
   * @param percent the request's threshold, of {@code budget}
   * @param ownUse that of its holder after the request
   * @param holderUses the use of each holder before the request
   */
  public long computeLimit(long budget, int percent, long ownUse, Collection<Long> holderUses) {
    long largerUse = sumLargerUses(ownUse, holderUses);
    int limitPercent = Math.min(percent + allowancePercent, maxPercent);
    if (ownUse > budget * MAX_SMALL_HOLDER_PERCENT / 100) {
      limitPercent = largerUse == 0 ? largestPercent : largePercent;
    }
    return Math.min(budget * percent / 100 + largerUse, budget * limitPercent / 100);
  }

  /** Returns the part of {@code holderUses} that a holder with {@code ownUse} does not count. */
  public static long sumLargerUses(long ownUse, Collection<Long> holderUses) {
    long largerUse = 0;
    for (long use : holderUses) {
      largerUse += use > 2 * ownUse ? use : 0;
    }
    return largerUse;
  }
}

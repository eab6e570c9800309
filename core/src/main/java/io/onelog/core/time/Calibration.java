package io.onelog.core.time;

/**
 * The parameters from which a {@link ClusterClock} computes its times.
 *
 * @param offsetMillis cluster time minus monotonic time
 * @param floorMillis the lowest cluster time to report, so that a lowered {@code offsetMillis}
 *     stops the clock briefly and does not reverse it
 * @param maxLeadMillis how far the estimate may be ahead of the true time
 * @param maxLagMillis how far the estimate may be behind the true time
 * @param agreedUntilMillis the cluster time at which the last agreement expires
 * @param agreedUptimeMillis the sum of the intervals between consecutive agreements
 * @param hasBounds whether {@code maxLeadMillis} and {@code maxLagMillis} are known
 * @param isInHoldover whether the time continues from an agreement that no majority confirms now
 * @param reachedMillis a time that a majority of clocks has reached, even if they disagree
 * @param observedStepMillis the sum of the steps of cluster time since this process has followed it
 * @param isAmbiguous see {@link ClusterClock#isAmbiguous}
 */
public record Calibration(
    long offsetMillis,
    long floorMillis,
    long maxLeadMillis,
    long maxLagMillis,
    long agreedUntilMillis,
    long agreedUptimeMillis,
    boolean hasBounds,
    boolean isInHoldover,
    long reachedMillis,
    ElapsedTimeline timeline,
    long observedStepMillis,
    boolean isAmbiguous) {
  /**
   * Creates a calibration without steps, whose {@code reachedMillis} is {@code agreedUntilMillis}.
   */
  public Calibration(
      long offsetMillis,
      long floorMillis,
      long maxLeadMillis,
      long maxLagMillis,
      long agreedUntilMillis,
      long agreedUptimeMillis,
      boolean hasBounds,
      boolean isInHoldover) {
    this(
        offsetMillis,
        floorMillis,
        maxLeadMillis,
        maxLagMillis,
        agreedUntilMillis,
        agreedUptimeMillis,
        hasBounds,
        isInHoldover,
        agreedUntilMillis,
        ElapsedTimeline.INITIAL,
        0,
        false);
  }
}

package io.onelog.stream.protocol;

import java.util.Arrays;

/**
 * Finds the phase at which a periodic sender's batches wait least for a receiver of the same
 * period. An early batch waits by as much as it is early, and a late one for nearly a period. The
 * phase with the least mean wait therefore has a margin that follows the jitter, and ignores
 * outliers. See journal/3440-aligned-publish-path.md.
 */
public final class PhaseEstimator {
  private static final int BIN_COUNT = 40;

  private final double decayFactor;

  /** An exponentially decaying histogram of the deadlines, modulo the period. */
  private final double[] weights = new double[BIN_COUNT];

  private long periodNanos;
  private long phaseNanos;

  public PhaseEstimator(int averagedSampleCount) {
    decayFactor = 1 - 1.0 / averagedSampleCount;
  }

  /** Records the latest time at which a send would have been in time, on the sender's clock. */
  public void recordDeadline(long deadlineNanos, long newPeriodNanos) {
    if (newPeriodNanos != periodNanos) {
      periodNanos = newPeriodNanos;
      Arrays.fill(weights, 0);
    }
    for (int index = 0; index < BIN_COUNT; index++) {
      weights[index] *= decayFactor;
    }
    weights[(int) (Math.floorMod(deadlineNanos, periodNanos) * BIN_COUNT / periodNanos)]++;
    // One bin of margin covers the receiver's handling of the batches.
    phaseNanos = Math.floorMod(findBestBin() - 1, BIN_COUNT) * periodNanos / BIN_COUNT;
  }

  /** Returns 0 before the first deadline. */
  public long getPeriodNanos() {
    return periodNanos;
  }

  /** Returns the time to send, modulo {@link #getPeriodNanos}. */
  public long getPhaseNanos() {
    return phaseNanos;
  }

  /** Sending one bin later saves every sample a bin, and costs those of the passed bin a period. */
  private int findBestBin() {
    double totalWeight = 0;
    for (double weight : weights) {
      totalWeight += weight;
    }
    int bestIndex = 0;
    double leastWait = 0;
    double relativeWait = 0;
    for (int index = 1; index < BIN_COUNT; index++) {
      relativeWait += weights[index - 1] * BIN_COUNT - totalWeight;
      if (relativeWait < leastWait) {
        leastWait = relativeWait;
        bestIndex = index;
      }
    }
    return bestIndex;
  }
}

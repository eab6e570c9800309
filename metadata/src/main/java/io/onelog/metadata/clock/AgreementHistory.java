package io.onelog.metadata.clock;

import io.onelog.core.time.TimeGaps;

/**
 * What the nodes save and pass on about the past of cluster time.
 *
 * @param endMillis the time of the last agreement or step, up to which {@code gaps} is complete; 0
 *     if there was none
 */
public record AgreementHistory(long endMillis, TimeGaps gaps) {
  static final AgreementHistory EMPTY = new AgreementHistory(0, TimeGaps.NONE);

  /** Extends the history to {@code timeMillis} with a gap. */
  AgreementHistory withGapUntil(long timeMillis, TimeGaps.Cause cause) {
    return new AgreementHistory(
        Math.max(endMillis, timeMillis), gaps.withGap(endMillis, timeMillis, cause));
  }

  /**
   * Adds an agreement, after an outage if the last is more than {@code timeoutMillis} older. A
   * sample counts for that long, so the outage may have begun as much earlier.
   */
  AgreementHistory withAgreement(long timeMillis, long timeoutMillis) {
    return timeMillis - endMillis > timeoutMillis
        ? new AgreementHistory(
            timeMillis, gaps.withGap(endMillis - timeoutMillis, timeMillis, TimeGaps.Cause.OUTAGE))
        : new AgreementHistory(
            timeMillis,
            timeMillis < endMillis ? gaps.withBackwardStep(endMillis, timeMillis) : gaps);
  }

  AgreementHistory withStep(long fromMillis, long toMillis) {
    return toMillis < fromMillis
        ? new AgreementHistory(toMillis, gaps.withBackwardStep(fromMillis, toMillis))
        : withGapUntil(fromMillis, TimeGaps.Cause.OUTAGE)
            .withGapUntil(toMillis, TimeGaps.Cause.STEP);
  }
}

package io.onelog.metadata.clock;

import io.onelog.core.time.ElapsedTimeline;

/**
 * What a node knows of elapsed time.
 *
 * @param agreedMillis the elapsed time of the last agreement that it knows of, or 0
 * @param continuedMillis the elapsed time of the last agreement that included its own wall clock,
 *     plus its monotonic time since then; {@link #REBOOTED} if there was none since its host booted
 */
public record ElapsedReport(ElapsedTimeline timeline, long agreedMillis, long continuedMillis) {
  static final long REBOOTED = 0;
  static final ElapsedReport NONE = new ElapsedReport(ElapsedTimeline.INITIAL, 0, REBOOTED);

  /** Returns false for a node that has neither a saved time, nor a peer's, nor the controller's. */
  boolean isKnown() {
    return agreedMillis != 0;
  }
}

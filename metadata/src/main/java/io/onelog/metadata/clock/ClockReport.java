package io.onelog.metadata.clock;

/**
 * A node's clock, for health and metrics.
 *
 * @param skewMillis its wall clock minus its cluster time
 * @param isSkewed whether that exceeds {@link ClockConfig#maxSkew} in either direction
 * @param isAmbiguous whether writes wait, because restarted clocks disagree
 */
public record ClockReport(
    ClockState state, long skewMillis, boolean isSkewed, boolean isAmbiguous) {}

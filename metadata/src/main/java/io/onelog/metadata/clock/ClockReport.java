package io.onelog.metadata.clock;

/**
 * A node's clock, for health and metrics.
 *
 * @param skewMillis its wall clock minus its cluster time
 * @param isSkewed whether that exceeds {@link ClockConfig#maxSkew} in either direction
 */
public record ClockReport(ClockState state, long skewMillis, boolean isSkewed) {}

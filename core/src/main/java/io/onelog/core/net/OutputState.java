package io.onelog.core.net;

/**
 * How far the peer's host has acknowledged a connection's output.
 *
 * @param acknowledgedBytes the total since the connection opened
 * @param lastAcknowledgmentAgeNanos the time since the last TCP acknowledgment, which may have
 *     repeated an earlier one
 * @param hasBacklog whether more than a few small packets are unsent or unacknowledged
 */
public record OutputState(
    long acknowledgedBytes, long lastAcknowledgmentAgeNanos, boolean hasBacklog) {}

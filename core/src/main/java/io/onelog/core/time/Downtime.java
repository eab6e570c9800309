package io.onelog.core.time;

/**
 * An interval of elapsed time that only wall clocks have measured, because all hosts rebooted.
 *
 * @param refutedMillis the part at its end that has turned out to be an error of those clocks
 */
public record Downtime(long startMillis, long endMillis, long refutedMillis) {}

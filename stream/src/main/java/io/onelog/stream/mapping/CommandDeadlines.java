package io.onelog.stream.mapping;

/**
 * The earliest message expiries in a Kafka producer's batch, or {@link Long#MAX_VALUE}. Copies of
 * MQTT publishes and marked backfills have none.
 *
 * @param earliestMillis of all its commands
 * @param earliestRetainedMillis of those that later subscribers would get too
 */
public record CommandDeadlines(long earliestMillis, long earliestRetainedMillis) {
  public static final CommandDeadlines NONE = new CommandDeadlines(Long.MAX_VALUE, Long.MAX_VALUE);
}

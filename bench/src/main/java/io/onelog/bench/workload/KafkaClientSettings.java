package io.onelog.bench.workload;

/**
 * The choices among the settings of Kafka's clients.
 *
 * @param rack the consumers' {@code client.rack}, or empty
 * @param usesDefaultTimeouts whether the clients keep their own timeouts, instead of those that
 *     docs/reference/kafka.md recommends
 */
public record KafkaClientSettings(String rack, boolean usesDefaultTimeouts) {
  public static final KafkaClientSettings DEFAULT = new KafkaClientSettings("", false);
}

package io.onelog.kafka;

import io.onelog.kafka.cluster.TopicDefaults;
import io.onelog.kafka.fetch.FetchConfig;
import io.onelog.kafka.group.GroupConfig;
import io.onelog.kafka.produce.ProduceConfig;
import io.onelog.kafka.protocol.ConnectionLimits;
import java.time.Duration;

/**
 * The limits and timeouts of the Kafka front end.
 *
 * @param timeoutCheckInterval the resolution of group timeouts and of {@code isolationTimeout};
 *     below one second
 * @param isolationTimeout how long the controller must be unreachable before this node serves reads
 *     without a quorum
 */
public record KafkaConfig(
    ConnectionLimits connections,
    ProduceConfig produce,
    FetchConfig fetch,
    GroupConfig groups,
    Duration timeoutCheckInterval,
    Duration isolationTimeout,
    TopicDefaults topics) {
  public static final KafkaConfig DEFAULT =
      new KafkaConfig(
          ConnectionLimits.DEFAULT,
          ProduceConfig.DEFAULT,
          FetchConfig.DEFAULT,
          GroupConfig.DEFAULT,
          Duration.ofMillis(250),
          Duration.ofSeconds(2),
          TopicDefaults.DEFAULT);

  public KafkaConfig withConnections(ConnectionLimits limits) {
    return new KafkaConfig(
        limits, produce, fetch, groups, timeoutCheckInterval, isolationTimeout, topics);
  }

  public KafkaConfig withProduce(ProduceConfig newProduce) {
    return new KafkaConfig(
        connections, newProduce, fetch, groups, timeoutCheckInterval, isolationTimeout, topics);
  }

  public KafkaConfig withFetch(FetchConfig newFetch) {
    return new KafkaConfig(
        connections, produce, newFetch, groups, timeoutCheckInterval, isolationTimeout, topics);
  }

  public KafkaConfig withTopics(TopicDefaults defaults) {
    return new KafkaConfig(
        connections, produce, fetch, groups, timeoutCheckInterval, isolationTimeout, defaults);
  }
}

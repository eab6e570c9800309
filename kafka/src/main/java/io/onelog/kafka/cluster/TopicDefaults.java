package io.onelog.kafka.cluster;

import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.TopicTemplate;

/**
 * How Kafka clients create topics.
 *
 * @param shardCount the partition count of a topic that is created without one
 * @param autoCreate whether a Metadata request may create the topics that it names. It is off
 *     because a misspelled name then becomes a topic; turn it on for applications that rely on it.
 * @param mqttEnabled whether a topic that is created without a template gets the default one. With
 *     none, its partition count can be raised.
 */
public record TopicDefaults(int shardCount, boolean autoCreate, boolean mqttEnabled) {
  public static final TopicDefaults DEFAULT = new TopicDefaults(12, false, true);

  public StreamConfig createConfig(String topicName) {
    StreamConfig config = StreamConfig.createDefault(topicName);
    return mqttEnabled ? config : config.withTemplate(TopicTemplate.NONE);
  }
}

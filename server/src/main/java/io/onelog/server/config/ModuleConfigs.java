package io.onelog.server.config;

import io.onelog.kafka.KafkaConfig;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.clock.ClockConfig;
import io.onelog.metadata.ratis.RatisConfig;
import io.onelog.mqtt.MqttConfig;
import io.onelog.mqtt.ReleaseConfig;
import io.onelog.replication.ReplicationConfig;
import io.onelog.server.http.HttpConfig;
import io.onelog.session.SessionConfig;
import io.onelog.storage.StorageConfig;
import io.onelog.stream.client.PublishConfig;
import io.onelog.stream.server.StreamServiceConfig;
import io.onelog.transport.TransportConfig;

/**
 * The sizes, limits and timeouts of every module. The {@code tuning} table overrides them by name.
 */
public record ModuleConfigs(
    TransportConfig transport,
    MetadataConfig metadata,
    ClockConfig clock,
    RatisConfig raft,
    StorageConfig storage,
    ReplicationConfig replication,
    StreamServiceConfig stream,
    PublishConfig publish,
    SessionConfig session,
    MqttConfig mqtt,
    ReleaseConfig release,
    KafkaConfig kafka,
    HttpConfig http) {

  static ModuleConfigs createDefault(ClusterSettings clusterSettings, MqttConfig mqtt) {
    return new ModuleConfigs(
        TransportConfig.DEFAULT,
        MetadataConfig.DEFAULT.withClusterSettings(clusterSettings),
        ClockConfig.DEFAULT,
        RatisConfig.DEFAULT,
        StorageConfig.DEFAULT,
        ReplicationConfig.DEFAULT,
        StreamServiceConfig.DEFAULT,
        PublishConfig.DEFAULT,
        SessionConfig.DEFAULT,
        mqtt,
        ReleaseConfig.DEFAULT,
        KafkaConfig.DEFAULT,
        HttpConfig.DEFAULT);
  }
}

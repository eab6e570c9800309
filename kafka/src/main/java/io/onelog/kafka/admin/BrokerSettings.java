package io.onelog.kafka.admin;

import io.onelog.kafka.cluster.Broker;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.TopicDefaults;
import io.onelog.kafka.group.GroupConfig;
import io.onelog.kafka.protocol.ConnectionLimits;
import io.onelog.metadata.ReplicationFactor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;

/** Those of Kafka's broker settings that have a counterpart on this node. All are read-only. */
public record BrokerSettings(
    ClusterView cluster,
    ConnectionLimits connections,
    GroupConfig groups,
    TopicDefaults topics,
    LocalNode node) {
  /** By the name of the broker setting, the topic setting whose default it is. */
  private static final Map<String, TopicSetting> TOPIC_DEFAULTS =
      Map.of(
          "log.retention.ms", TopicSetting.RETENTION_MS,
          "log.retention.bytes", TopicSetting.RETENTION_BYTES,
          "log.cleanup.policy", TopicSetting.CLEANUP_POLICY,
          "log.cleaner.delete.retention.ms", TopicSetting.TOMBSTONE_RETENTION_MS,
          "log.flush.interval.messages", TopicSetting.FLUSH_MESSAGES,
          "log.message.timestamp.type", TopicSetting.TIMESTAMP_TYPE,
          "compression.type", TopicSetting.COMPRESSION_TYPE,
          "message.max.bytes", TopicSetting.MAX_MESSAGE_BYTES,
          "min.insync.replicas", TopicSetting.MIN_INSYNC_REPLICAS,
          "unclean.leader.election.enable", TopicSetting.UNCLEAN_ELECTION);

  /** Returns the settings by ascending name. */
  List<DescribeConfigsResourceResult> listSettings() {
    List<DescribeConfigsResourceResult> settings = new ArrayList<>();
    TOPIC_DEFAULTS.forEach(
        (name, setting) ->
            settings.add(
                createSetting(name, setting.getDefaultValue("topic"), setting.getTypeId())));
    collectValues().forEach((name, value) -> settings.add(describeValue(name, value)));
    settings.sort(Comparator.comparing(DescribeConfigsResourceResult::name));
    return settings;
  }

  private Map<String, Object> collectValues() {
    Map<String, Object> values = new HashMap<>();
    values.put("node.id", cluster.getNodeId());
    values.put("broker.id", cluster.getNodeId());
    Broker broker = cluster.findBroker(cluster.getNodeId());
    if (broker != null && broker.rack() != null) {
      values.put("broker.rack", broker.rack());
    }
    values.put("log.dirs", node.getDataDirectory());
    values.put("num.partitions", topics.shardCount());
    values.put("auto.create.topics.enable", topics.autoCreate());
    values.put("delete.topic.enable", true);
    values.put("auto.leader.rebalance.enable", true);
    values.put(
        "default.replication.factor", ReplicationFactor.computeReplicaCount(cluster.getMetadata()));
    values.put("max.connections", connections.maxConnections());
    values.put("socket.request.max.bytes", connections.maxRequestBytes());
    values.put("connections.max.idle.ms", connections.idleTimeout());
    values.put("group.initial.rebalance.delay.ms", groups.initialRebalanceDelay());
    values.put("group.min.session.timeout.ms", groups.minSessionTimeout());
    values.put("group.max.session.timeout.ms", groups.maxSessionTimeout());
    values.put("group.max.size", groups.maxMembers());
    values.put("group.consumer.max.size", groups.maxMembers());
    values.put("group.consumer.session.timeout.ms", groups.consumerSessionTimeout());
    values.put("group.consumer.heartbeat.interval.ms", groups.consumerHeartbeatInterval());
    values.put("transaction.max.timeout.ms", node.getTransactionConfig().maxTimeout());
    values.put("transactional.id.expiration.ms", node.getTransactionConfig().idExpiry());
    return values;
  }

  private static DescribeConfigsResourceResult describeValue(String name, Object value) {
    return switch (value) {
      case Duration duration -> createSetting(name, duration.toMillis(), ConfigType.LONG.id());
      case Integer _ -> createSetting(name, value, ConfigType.INT.id());
      case Boolean _ -> createSetting(name, value, ConfigType.BOOLEAN.id());
      default -> createSetting(name, value, ConfigType.STRING.id());
    };
  }

  private static DescribeConfigsResourceResult createSetting(
      String name, Object value, byte typeId) {
    return new DescribeConfigsResourceResult()
        .setName(name)
        .setValue(value.toString())
        .setReadOnly(true)
        .setConfigSource(ConfigSource.STATIC_BROKER_CONFIG.id())
        .setConfigType(typeId)
        .setDocumentation(null);
  }
}

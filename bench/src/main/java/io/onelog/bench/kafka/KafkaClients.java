package io.onelog.bench.kafka;

import io.onelog.bench.workload.Credentials;
import io.onelog.bench.workload.RunPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Creates stock Kafka clients. Every setting that differs from the client's default is here. */
public final class KafkaClients {
  private static final int REQUEST_TIMEOUT_MS = 1_500;
  private static final long CONNECTION_TIMEOUT_MS = 1_000;
  private static final int HEARTBEAT_INTERVAL_MS = 1_000;
  private static final int MAX_POLL_RECORDS = 5_000;
  private static final int MAX_REQUEST_BYTES = 32 << 20;

  /** As many as the default buffer holds of the default size. Each batch takes its whole size. */
  private static final long BUFFERED_BATCH_COUNT = 2_048;

  private KafkaClients() {}

  /**
   * Returns the end offset of each partition of the readings topic.
   *
   * @throws KafkaException if the topic does not exist or the broker exceeds {@code timeout}
   */
  public static long[] fetchEndOffsets(RunPlan plan, Duration timeout) {
    try (Consumer<byte[], byte[]> consumer = createConsumer(createConfig(plan, "offsets"))) {
      int partitionCount = consumer.partitionsFor(RunPlan.READINGS_TOPIC, timeout).size();
      if (partitionCount == 0) {
        throw new KafkaException("topic '" + RunPlan.READINGS_TOPIC + "' does not exist");
      }
      List<TopicPartition> partitions =
          IntStream.range(0, partitionCount)
              .mapToObj(partition -> new TopicPartition(RunPlan.READINGS_TOPIC, partition))
              .toList();
      long[] endOffsets = new long[partitionCount];
      consumer
          .endOffsets(partitions, timeout)
          .forEach((partition, offset) -> endOffsets[partition.partition()] = offset);
      return endOffsets;
    }
  }

  /** Sets the workload's {@code topicSettings} and {@code retentionBytes} on the readings topic. */
  public static void applyTopicSettings(RunPlan plan, Duration timeout)
      throws IOException, InterruptedException {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, RunPlan.READINGS_TOPIC);
    Map<String, String> settings = new TreeMap<>(plan.workload().topicSettings());
    if (plan.workload().retentionBytes() > 0) {
      settings.put(
          TopicConfig.RETENTION_BYTES_CONFIG, Long.toString(plan.workload().retentionBytes()));
    }
    if (settings.isEmpty()) {
      return;
    }
    List<AlterConfigOp> changes =
        settings.entrySet().stream()
            .map(setting -> new ConfigEntry(setting.getKey(), setting.getValue()))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    try (Admin admin = createAdmin(plan, "settings")) {
      admin
          .incrementalAlterConfigs(Map.of(topic, changes))
          .all()
          .get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("cannot set " + settings + ": " + e, e);
    }
  }

  static Consumer<byte[], byte[]> createScanner(RunPlan plan, String name) {
    Map<String, Object> config = createConfig(plan, name);
    config.put(ConsumerConfig.CLIENT_RACK_CONFIG, plan.kafkaSettings().rack());
    config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    config.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, MAX_POLL_RECORDS);
    return createConsumer(config);
  }

  static Consumer<byte[], byte[]> createGroupMember(RunPlan plan, int group, int member) {
    Map<String, Object> config = createConfig(plan, "group-" + group + "-" + member);
    config.put(ConsumerConfig.GROUP_ID_CONFIG, plan.getGroupId(group));
    // The member commits by itself, because the audit must know which commits succeeded.
    config.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    // A reset must reach the audit as an exception.
    config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    config.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, MAX_POLL_RECORDS);
    config.put(ConsumerConfig.FETCH_MIN_BYTES_CONFIG, plan.workload().fetchMinBytes());
    config.put(ConsumerConfig.CLIENT_RACK_CONFIG, plan.kafkaSettings().rack());
    if (!plan.kafkaSettings().usesDefaultTimeouts()) {
      addFailoverTimeouts(config);
      config.put(ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG, HEARTBEAT_INTERVAL_MS);
    }
    return createConsumer(config);
  }

  static Producer<byte[], byte[]> createProducer(RunPlan plan, String name) {
    Map<String, Object> config = createConfig(plan, name);
    config.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
    config.put(ProducerConfig.LINGER_MS_CONFIG, plan.workload().lingerMs());
    config.put(ProducerConfig.BATCH_SIZE_CONFIG, plan.workload().batchBytes());
    // Equals the client's default at the default batch size, and holds as many larger batches.
    config.put(
        ProducerConfig.BUFFER_MEMORY_CONFIG,
        Math.max(MAX_REQUEST_BYTES, BUFFERED_BATCH_COUNT * plan.workload().batchBytes()));
    config.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, MAX_REQUEST_BYTES);
    // An outage appears as latency; only the end of the run abandons a message.
    config.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, Integer.MAX_VALUE);
    config.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, (long) Integer.MAX_VALUE);
    if (!plan.kafkaSettings().usesDefaultTimeouts()) {
      addFailoverTimeouts(config);
    }
    return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
  }

  public static Admin createAdmin(RunPlan plan, String name) {
    return Admin.create(createConfig(plan, name));
  }

  private static Consumer<byte[], byte[]> createConsumer(Map<String, Object> config) {
    config.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /** Returns the mutable settings that all clients of {@code plan} share. */
  public static Map<String, Object> createConfig(RunPlan plan, String name) {
    Map<String, Object> config = new HashMap<>();
    config.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, plan.kafkaAddresses());
    config.put(CommonClientConfigs.CLIENT_ID_CONFIG, "bench-" + name);
    config.put(CommonClientConfigs.METRIC_REPORTER_CLASSES_CONFIG, List.of());
    // The operating system's auto-tuning replaces the fixed 32 to 128 KiB socket buffers.
    config.put(CommonClientConfigs.RECEIVE_BUFFER_CONFIG, -1);
    config.put(CommonClientConfigs.SEND_BUFFER_CONFIG, -1);
    addCredentials(config, plan.credentials());
    return config;
  }

  /**
   * Adds the timeouts of docs/reference/kafka.md, with which a client leaves a frozen node within 3
   * s.
   */
  private static void addFailoverTimeouts(Map<String, Object> config) {
    config.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, REQUEST_TIMEOUT_MS);
    config.put(
        CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG, CONNECTION_TIMEOUT_MS);
    config.put(
        CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG, CONNECTION_TIMEOUT_MS);
  }

  private static void addCredentials(Map<String, Object> config, Credentials credentials) {
    Credentials.User user = credentials.user();
    String transport = credentials.caPem() == null ? "PLAINTEXT" : "SSL";
    config.put(
        CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, (user == null ? "" : "SASL_") + transport);
    if (credentials.caPem() != null) {
      config.put(SslConfigs.SSL_TRUSTSTORE_TYPE_CONFIG, "PEM");
      config.put(SslConfigs.SSL_TRUSTSTORE_CERTIFICATES_CONFIG, credentials.caPem());
    }
    if (user != null) {
      config.put(SaslConfigs.SASL_MECHANISM, "SCRAM-SHA-256");
      config.put(
          SaslConfigs.SASL_JAAS_CONFIG,
          "%s required username=%s password=%s;"
              .formatted(
                  ScramLoginModule.class.getName(),
                  quoteValue(user.name()),
                  quoteValue(user.password())));
    }
  }

  private static String quoteValue(String value) {
    return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}

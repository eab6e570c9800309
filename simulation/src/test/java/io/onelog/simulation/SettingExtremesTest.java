package io.onelog.simulation;

import static io.onelog.simulation.ScriptedScenario.GATEWAY_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.metadata.NodeRole;
import io.onelog.server.StartupChecks;
import io.onelog.server.config.ConfigException;
import io.onelog.server.config.SettingRange;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Requires that each extreme value of a setting is refused by name, or that a cluster with it
 * serves MQTT and Kafka clients before and after a power loss.
 */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class SettingExtremesTest {
  private static final String PREFIX = "tuning.";
  private static final String TOPIC = "events";
  private static final String MQTT_TOPIC = "$streams/events/key";

  /** Extremes that exclude this test's cluster or workload, and the values that replace them. */
  private static final Map<String, String> REPLACEMENTS =
      Map.ofEntries(
          Map.entry("replication.limits.frame_bytes=32MiB", "8MiB"),
          Map.entry("replication.limits.chunk_bytes=32MiB", "16MiB"),
          Map.entry("publish.frame_bytes=32MiB", "8MiB"),
          Map.entry("stream.shards.entry_bytes=32MiB", "16MiB"),
          Map.entry("metadata.cluster_settings.initial_node_count=65535", "3"),
          Map.entry("metadata.cluster_settings.shard_count=10000", "64"),
          Map.entry("metadata.cluster_settings.session_shard_count=10000", "64"),
          Map.entry("storage.min_free_bytes=999999999999999999", "1GiB"),
          Map.entry("session.timeouts.max_session_expiry=0s", "1m"),
          Map.entry("metadata.cluster_settings.replication_factor=2", "3"),
          Map.entry("kafka.connections.max_connections=1", "32"),
          Map.entry("kafka.groups.min_session_timeout=1h", "6s"),
          Map.entry("kafka.groups.max_session_timeout=1s", "45s"));

  /** Each line has a topic setting and its extreme values. MAX is {@link Long#MAX_VALUE}. */
  private static final String TOPIC_EXTREMES =
      """
      retention.ms -1 0 MAX
      retention.bytes 0 MAX
      retention.delete.unread true
      retention.unread.max.ms 0 MAX
      retention.unread.max.bytes 0 MAX
      remote.storage.enable false
      local.retention.ms -2 0 MAX
      local.retention.bytes 0 MAX
      mqtt.message.expiry.seconds 4294967295
      mqtt.message.expiry.from timestamp
      mqtt.topic.template $streams/events/{key}/#
      cleanup.policy compact
      segment.bytes 1048576 MAX
      segment.ms 1 MAX
      file.delete.delay.ms MAX
      max.message.bytes 128 15728640
      compression.type uncompressed zstd
      message.timestamp.type LogAppendTime
      replicas.pinned true
      delete.retention.ms 0 MAX
      min.compaction.lag.ms MAX
      max.compaction.lag.ms 1 MAX
      min.cleanable.dirty.ratio 0 1
      """;

  static Stream<Map<String, String>> listTopicExtremes() {
    Stream.Builder<Map<String, String>> cases = Stream.builder();
    for (String line : TOPIC_EXTREMES.replace("MAX", "" + Long.MAX_VALUE).lines().toList()) {
      List<String> fields = List.of(line.split(" ", -1));
      for (String value : fields.subList(1, fields.size())) {
        for (String policy : List.of("delete", "compact,delete")) {
          Map<String, String> settings = new TreeMap<>(Map.of("cleanup.policy", policy));
          settings.put(fields.getFirst(), value);
          // A compacted topic refuses a size limit.
          if (policy.equals("delete") || !settings.containsKey("retention.bytes")) {
            cases.add(settings);
          }
        }
      }
    }
    return cases.build().distinct();
  }

  static Stream<SettingRange> listTuningRanges() {
    return SettingRange.listRanges().stream().filter(range -> range.key().startsWith(PREFIX));
  }

  static Stream<String> listTuningExtremes() {
    return listTuningRanges()
        .flatMap(
            range ->
                Stream.of(range.minimum(), range.maximum())
                    .map(value -> range.key().substring(PREFIX.length()) + "=" + value));
  }

  @ParameterizedTest
  @MethodSource("listTuningRanges")
  void shouldRefuseNegativeAndOverflowingValues(SettingRange range) {
    for (String value : List.of("-2", "9223372036854775807", "9999999TiB", "-1s", "106752d")) {
      assertThatThrownBy(() -> createCheckedShape(range.key().substring(PREFIX.length()), value))
          .isInstanceOf(ConfigException.class)
          .hasMessageContainingAll(range.key(), value);
    }
  }

  @ParameterizedTest
  @MethodSource("listTuningExtremes")
  void shouldRefuseOrServeExtremeValue(String assignment) {
    String[] parts = assignment.split("=", 2);
    ClusterShape shape;
    try {
      shape = createCheckedShape(parts[0], REPLACEMENTS.getOrDefault(assignment, parts[1]));
    } catch (ConfigException refusal) {
      assertThat(refusal).hasMessageContaining(PREFIX);
      return;
    }
    verifyService(shape, Map.of());
  }

  @ParameterizedTest
  @MethodSource("listTopicExtremes")
  void shouldServeTopicWithExtremeValue(Map<String, String> topicSettings) {
    verifyService(ClusterShape.createFixedShape(), topicSettings);
  }

  @Test
  void shouldListEachDocumentedTopicSetting() throws IOException {
    String table = readDocument("kafka.md").split("\\| Changeable \\|", 2)[1].split("\n\n", 2)[0];
    assertThat(listQuotedKeys(table.replaceAll("(?m)^\\|([^|]*)\\|.*", "$1")))
        .containsExactlyInAnyOrderElementsOf(
            TOPIC_EXTREMES.lines().map(line -> line.split(" ", 2)[0]).toList());
  }

  @Test
  void shouldHaveRangeForEachSettingOfDocumentedLimits() throws IOException {
    assertThat(listQuotedKeys(readDocument("limits.md")))
        .filteredOn(
            key -> !List.of("mqtt.threads", "mqtt.max_connections", "mqtt.topic").contains(key))
        .map(key -> PREFIX + key)
        .isNotEmpty()
        .isSubsetOf(listTuningRanges().map(SettingRange::key).toList());
  }

  private static String readDocument(String fileName) throws IOException {
    return Files.readString(Path.of("..", "docs", "reference", fileName));
  }

  private static List<String> listQuotedKeys(String markdown) {
    return Pattern.compile("`([a-z_]+(\\.[a-z_]+)+)`")
        .matcher(markdown)
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  /** Throws {@link ConfigException} if a real node would refuse the setting. */
  private static ClusterShape createCheckedShape(String key, String value) {
    SortedMap<String, String> tuning = new TreeMap<>(Map.of("storage.wal_bytes", "256MiB"));
    tuning.put(key, value);
    ClusterShape shape =
        new ClusterShape(ClusterShape.createFixedShape().nodeRoles(), 1, 2, 0, tuning);
    StartupChecks.checkSettings(shape.createNodeConfig(0, List.of(NodeRole.values()), List.of(0)));
    // The simulated nodes of all concurrent tests share the direct memory of one JVM.
    tuning.put("storage.wal_bytes", "256KiB");
    tuning.putIfAbsent("storage.io_buffer_bytes", "8KiB");
    tuning.putIfAbsent("storage.min_free_bytes", "64KiB");
    return shape;
  }

  private static void verifyService(ClusterShape shape, Map<String, String> topicSettings) {
    ScriptedScenario scenario = new ScriptedScenario(shape);
    ScriptedKafkaClient kafka = scenario.kafka;
    kafka.createTopic(TOPIC, 0, topicSettings);
    scenario.simulation.recover();
    ScriptedDevice subscriber = scenario.resumeSession(GATEWAY_ID, "device");
    assertThat(subscriber.subscribe(MQTT_TOPIC)).isEqualTo(2);
    subscriber.disconnect(false);
    writeRecords(scenario, "first");

    scenario.cluster.getNodes().forEach(node -> node.getHost().losePower());
    kafka.closeConnections();
    scenario.devices.forEach(ScriptedDevice::abort);
    scenario.simulation.recover();

    writeRecords(scenario, "second");
    assertThat(kafka.readEndOffset(TOPIC)).isEqualTo(4);
    ScriptedDevice resumed = scenario.resumeSession(GATEWAY_ID, "device");
    scenario.simulator.tryRunUntil(() -> resumed.getPayloads().size() == 4, Duration.ofSeconds(30));
    assertThat(resumed.getPayloads())
        .containsExactly("first-mqtt", "first-kafka", "second-mqtt", "second-kafka");
    assertThat(kafka.syncGroup(kafka.joinGroup(), List.of(FixedScenario.READINGS)))
        .containsExactly(FixedScenario.READINGS);
  }

  private static void writeRecords(ScriptedScenario scenario, String prefix) {
    scenario.publishMessage(MQTT_TOPIC, prefix + "-mqtt", false);
    ScriptedKafkaClient kafka = scenario.kafka;
    long producerId = kafka.initProducerId();
    var record = kafka.createRecord("key", prefix + "-kafka");
    assertThat(kafka.produceRecord(kafka.getLeaderId(TOPIC), TOPIC, producerId, record).errorCode())
        .isZero();
  }
}

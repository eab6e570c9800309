package io.onelog.kafka.admin;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.BatchConfig;
import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.ExpiryStart;
import io.onelog.metadata.SegmentConfig;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.TieringConfig;
import io.onelog.metadata.TopicTemplate;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The topic settings that Kafka clients can read and write. A fixed setting describes behavior that
 * cannot be changed, and accepts only its own value, or a weaker guarantee that this value meets.
 */
enum TopicSetting {
  RETENTION_MS("retention.ms", Type.LONG),
  RETENTION_BYTES("retention.bytes", Type.LONG),
  DELETE_UNREAD("retention.delete.unread", Type.BOOLEAN),
  MAX_UNREAD_MS("retention.unread.max.ms", Type.LONG),
  MAX_UNREAD_BYTES("retention.unread.max.bytes", Type.LONG),
  REMOTE_STORAGE("remote.storage.enable", Type.BOOLEAN),
  LOCAL_RETENTION_MS("local.retention.ms", Type.LONG),
  LOCAL_RETENTION_BYTES("local.retention.bytes", Type.LONG),
  PINNED("replicas.pinned", Type.BOOLEAN),
  MQTT_TEMPLATE(TopicHandler.TEMPLATE_KEY, Type.STRING),
  MQTT_MESSAGE_EXPIRY("mqtt.message.expiry.seconds", Type.LONG),
  MQTT_MESSAGE_EXPIRY_FROM("mqtt.message.expiry.from", Type.STRING),
  EVENTS("events", Type.STRING),
  CLEANUP_POLICY("cleanup.policy", Type.LIST),
  SEGMENT_BYTES("segment.bytes", Type.LONG),
  SEGMENT_MS("segment.ms", Type.LONG),
  FILE_DELETE_DELAY_MS("file.delete.delay.ms", Type.LONG),
  TOMBSTONE_RETENTION_MS("delete.retention.ms", Type.LONG),
  MIN_COMPACTION_LAG_MS("min.compaction.lag.ms", Type.LONG),
  MAX_COMPACTION_LAG_MS("max.compaction.lag.ms", Type.LONG),
  MIN_DIRTY_RATIO("min.cleanable.dirty.ratio", Type.DOUBLE),
  COMPRESSION_TYPE("compression.type", Type.STRING),
  TIMESTAMP_TYPE("message.timestamp.type", Type.STRING),
  MAX_MESSAGE_BYTES("max.message.bytes", Type.INT),
  FLUSH_MS("flush.ms", Type.LONG),
  FLUSH_MESSAGES("flush.messages", Type.LONG),
  MIN_INSYNC_REPLICAS("min.insync.replicas", Type.INT),
  UNCLEAN_ELECTION("unclean.leader.election.enable", Type.BOOLEAN);

  /** The value types of DescribeConfigs. */
  private enum Type {
    BOOLEAN(1),
    STRING(2),
    INT(3),
    LONG(5),
    DOUBLE(6),
    LIST(7);

    private final byte id;

    Type(int id) {
      this.id = (byte) id;
    }
  }

  private static final String CREATE_TIME = "CreateTime";
  private static final String LOG_APPEND_TIME = "LogAppendTime";
  private static final long MIN_SEGMENT_BYTES = 1 << 20;
  private static final byte TOPIC_SOURCE = 1;
  private static final byte DEFAULT_SOURCE = 5;

  private final String key;
  private final Type type;

  TopicSetting(String key, Type type) {
    this.key = key;
    this.type = type;
  }

  static boolean isSupported(String key) {
    return Arrays.stream(values()).anyMatch(setting -> setting.key.equals(key));
  }

  /** Returns the setting called {@code key}, or throws {@link IllegalArgumentException}. */
  static TopicSetting fromKey(String key) {
    for (TopicSetting setting : values()) {
      if (setting.key.equals(key)) {
        return setting;
      }
    }
    throw new IllegalArgumentException(
        "Onelog does not support the topic setting '%s'; it supports %s"
            .formatted(key, Arrays.stream(values()).map(TopicSetting::getKey).toList()));
  }

  /**
   * Throws {@link IllegalArgumentException} if some node's build would not apply {@code config}.
   */
  static void checkClusterVersion(StreamConfig config, ClusterMetadata metadata) {
    if (config.batches().maxBatchBytes() > BatchConfig.MAX_BATCH_BYTES
        && metadata.getMembership().upgrade().activeVersion() < ClusterVersion.V4.getNumber()) {
      throw new IllegalArgumentException(
          "%s above %d needs cluster version 4; see 'onelog upgrade status'"
              .formatted(MAX_MESSAGE_BYTES.key, BatchConfig.MAX_BATCH_BYTES));
    }
  }

  String getKey() {
    return key;
  }

  byte getTypeId() {
    return type.id;
  }

  /** Returns whether the setting cannot be changed once the topic exists. */
  boolean isReadOnly() {
    return switch (this) {
      case MQTT_TEMPLATE, FLUSH_MS, FLUSH_MESSAGES, MIN_INSYNC_REPLICAS, UNCLEAN_ELECTION -> true;
      default -> false;
    };
  }

  /** Returns the protocol's code for where the value comes from. */
  byte getSourceId(String topicName, StreamConfig config) {
    return getValue(config).equals(getDefaultValue(topicName)) ? DEFAULT_SOURCE : TOPIC_SOURCE;
  }

  String getDefaultValue(String topicName) {
    return getValue(StreamConfig.createDefault(topicName));
  }

  String getValue(StreamConfig config) {
    return switch (this) {
      case RETENTION_MS -> Long.toString(config.retentionMs());
      case RETENTION_BYTES -> Long.toString(config.retentionBytes());
      case DELETE_UNREAD -> Boolean.toString(config.deleteUnread());
      case MAX_UNREAD_MS -> Long.toString(config.maxUnreadMs());
      case MAX_UNREAD_BYTES -> Long.toString(config.maxUnreadBytes());
      case REMOTE_STORAGE -> Boolean.toString(config.getTiering().isEnabled());
      case LOCAL_RETENTION_MS -> Long.toString(config.getTiering().localRetentionMs());
      case LOCAL_RETENTION_BYTES -> Long.toString(config.getTiering().localRetentionBytes());
      case PINNED -> Boolean.toString(config.isPinned());
      case MQTT_TEMPLATE -> config.template().toString();
      case MQTT_MESSAGE_EXPIRY -> Long.toString(config.messageExpirySeconds());
      case MQTT_MESSAGE_EXPIRY_FROM -> config.messageExpiryStart().name().toLowerCase(Locale.ROOT);
      case EVENTS -> config.events().name().toLowerCase(Locale.ROOT);
      case CLEANUP_POLICY -> SettingValues.formatPolicy(config.cleanup().policy());
      case SEGMENT_BYTES -> Long.toString(config.segments().sizeBytes());
      case SEGMENT_MS -> Long.toString(config.segments().maxOpenMs());
      case FILE_DELETE_DELAY_MS -> Long.toString(config.segments().deleteDelayMs());
      case TOMBSTONE_RETENTION_MS -> Long.toString(config.cleanup().tombstoneRetentionMs());
      case MIN_COMPACTION_LAG_MS -> Long.toString(config.cleanup().minCompactionLagMs());
      case MAX_COMPACTION_LAG_MS -> Long.toString(config.cleanup().maxCompactionLagMs());
      case MIN_DIRTY_RATIO -> Double.toString(config.cleanup().minDirtyRatio());
      case COMPRESSION_TYPE -> SettingValues.formatCompression(config.batches().compression());
      case TIMESTAMP_TYPE -> config.batches().useLogAppendTime() ? LOG_APPEND_TIME : CREATE_TIME;
      case MAX_MESSAGE_BYTES -> Integer.toString(config.batches().maxBatchBytes());
      case FLUSH_MS -> "0";
      case FLUSH_MESSAGES -> "1";
      case MIN_INSYNC_REPLICAS -> Integer.toString(ShardInfo.MIN_ISR_SIZE);
      case UNCLEAN_ELECTION -> "false";
    };
  }

  /** Returns {@code config} with this setting changed, or throws IllegalArgumentException. */
  StreamConfig applyValue(StreamConfig config, @Nullable String value) {
    if (value == null) {
      throw new IllegalArgumentException(key + " needs a value");
    }
    String text = value.strip();
    CleanupConfig cleanup = config.cleanup();
    SegmentConfig segments = config.segments();
    BatchConfig batches = config.batches();
    TieringConfig tiering = config.getTiering();
    return switch (this) {
      case RETENTION_MS -> config.withRetentionMs(parseLimit(text));
      case RETENTION_BYTES -> config.withRetentionBytes(parseLimit(text));
      case DELETE_UNREAD -> config.withDeleteUnread(SettingValues.parseBoolean(key, text));
      case MAX_UNREAD_MS -> config.withMaxUnreadMs(parseLimit(text));
      case MAX_UNREAD_BYTES -> config.withMaxUnreadBytes(parseLimit(text));
      case REMOTE_STORAGE ->
          config.withTiering(tiering.withEnabled(SettingValues.parseBoolean(key, text)));
      case LOCAL_RETENTION_MS ->
          config.withTiering(tiering.withLocalRetentionMs(parseLocalLimit(text)));
      case LOCAL_RETENTION_BYTES ->
          config.withTiering(tiering.withLocalRetentionBytes(parseLocalLimit(text)));
      case PINNED -> config.withPinned(SettingValues.parseBoolean(key, text));
      case MQTT_TEMPLATE -> config.withTemplate(TopicTemplate.parse(text));
      case MQTT_MESSAGE_EXPIRY -> config.withMessageExpirySeconds(parseLimit(text));
      case MQTT_MESSAGE_EXPIRY_FROM -> config.withMessageExpiryStart(parseExpiryStart(text));
      case EVENTS -> config.withEvents(parseEvents(text));
      case CLEANUP_POLICY ->
          config.withCleanup(cleanup.withPolicy(SettingValues.parsePolicy(key, text)));
      case SEGMENT_BYTES -> config.withSegments(segments.withSizeBytes(parseSegmentBytes(text)));
      case SEGMENT_MS ->
          config.withSegments(segments.withMaxOpenMs(SettingValues.parseLong(key, text, 1)));
      case FILE_DELETE_DELAY_MS ->
          config.withSegments(segments.withDeleteDelayMs(SettingValues.parseLong(key, text, 0)));
      case TOMBSTONE_RETENTION_MS ->
          config.withCleanup(
              cleanup.withTombstoneRetentionMs(SettingValues.parseLong(key, text, 0)));
      case MIN_COMPACTION_LAG_MS ->
          config.withCleanup(cleanup.withMinCompactionLagMs(SettingValues.parseLong(key, text, 0)));
      case MIN_DIRTY_RATIO ->
          config.withCleanup(cleanup.withMinDirtyRatio(SettingValues.parseRatio(key, text)));
      case MAX_COMPACTION_LAG_MS ->
          config.withCleanup(cleanup.withMaxCompactionLagMs(SettingValues.parseLong(key, text, 1)));
      case COMPRESSION_TYPE ->
          config.withBatches(batches.withCompression(SettingValues.parseCompression(key, text)));
      case TIMESTAMP_TYPE -> config.withBatches(batches.withLogAppendTime(isLogAppendTime(text)));
      case MAX_MESSAGE_BYTES ->
          config.withBatches(batches.withMaxBatchBytes(parseBatchBytes(text)));
      // Every record is synced before it is acknowledged or read, which meets any limit on the
      // delay.
      case FLUSH_MS, FLUSH_MESSAGES -> {
        SettingValues.parseLong(key, text, Long.parseLong(getValue(config)));
        yield config;
      }
      // A lower minimum is raised, like a lower replication factor.
      case MIN_INSYNC_REPLICAS -> text.equals("1") ? config : checkFixedValue(config, text);
      case UNCLEAN_ELECTION -> checkFixedValue(config, text);
    };
  }

  /** Returns the list in {@code config} with the elements of {@code value} added or removed. */
  String editList(StreamConfig config, @Nullable String value, boolean isAppend) {
    if (type != Type.LIST || value == null) {
      throw new IllegalArgumentException(
          "APPEND and SUBTRACT need a list setting and a value, got %s=%s".formatted(key, value));
    }
    Set<String> elements = new TreeSet<>(List.of(getValue(config).split(",", -1)));
    List<String> operands = List.of(value.replace(" ", "").split(",", -1));
    if (isAppend) {
      elements.addAll(operands);
    } else {
      operands.forEach(elements::remove);
    }
    return String.join(",", elements);
  }

  private ExpiryStart parseExpiryStart(String text) {
    return switch (text) {
      case "append" -> ExpiryStart.APPEND;
      case "timestamp" -> ExpiryStart.TIMESTAMP;
      default ->
          throw new IllegalArgumentException(
              "%s must be append or timestamp, got '%s'".formatted(key, text));
    };
  }

  private EventSetting parseEvents(String text) {
    return switch (text) {
      case "default" -> EventSetting.DEFAULT;
      case "on" -> EventSetting.ON;
      case "off" -> EventSetting.OFF;
      default ->
          throw new IllegalArgumentException(
              "%s must be on, off or default, got '%s'".formatted(key, text));
    };
  }

  private boolean isLogAppendTime(String text) {
    if (!text.equals(CREATE_TIME) && !text.equals(LOG_APPEND_TIME)) {
      throw new IllegalArgumentException(
          "%s must be %s or %s, got '%s'".formatted(key, CREATE_TIME, LOG_APPEND_TIME, text));
    }
    return text.equals(LOG_APPEND_TIME);
  }

  private int parseBatchBytes(String text) {
    long sizeBytes = SettingValues.parseLong(key, text, 0);
    if (sizeBytes > BatchConfig.MAX_LARGE_BATCH_BYTES) {
      throw new IllegalArgumentException(
          "%s must be at most %d, got '%s'"
              .formatted(key, BatchConfig.MAX_LARGE_BATCH_BYTES, text));
    }
    return (int) sizeBytes;
  }

  private StreamConfig checkFixedValue(StreamConfig config, String text) {
    if (!text.equals(getValue(config))) {
      throw new IllegalArgumentException(
          "Onelog supports only %s=%s, got '%s'".formatted(key, getValue(config), text));
    }
    return config;
  }

  private long parseLimit(String text) {
    return SettingValues.parseLong(key, text, StreamConfig.UNLIMITED);
  }

  private long parseLocalLimit(String text) {
    return SettingValues.parseLong(key, text, TieringConfig.SAME_AS_RETENTION);
  }

  private long parseSegmentBytes(String text) {
    return text.equals(Long.toString(SegmentConfig.NODE_SIZE_BYTES))
        ? SegmentConfig.NODE_SIZE_BYTES
        : SettingValues.parseLong(key, text, MIN_SEGMENT_BYTES);
  }
}

package io.onelog.server.config;

import io.onelog.kafka.KafkaConfig;
import io.onelog.metadata.BatchConfig;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.clock.ClockConfig;
import io.onelog.metadata.ratis.RatisConfig;
import io.onelog.mqtt.MqttConfig;
import io.onelog.mqtt.ReleaseConfig;
import io.onelog.replication.ReplicationConfig;
import io.onelog.session.SessionConfig;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.disk.LocalFileSystem;
import io.onelog.stream.client.PublishConfig;
import io.onelog.stream.protocol.RelayConfig;
import io.onelog.stream.server.StreamServiceConfig;
import io.onelog.tiering.TieringServiceConfig;
import io.onelog.transaction.server.TransactionConfig;
import io.onelog.transport.Messenger;
import io.onelog.transport.TransportConfig;
import java.time.Duration;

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
    TieringServiceConfig tiering,
    TransactionConfig transaction,
    PublishConfig publish,
    RelayConfig relay,
    SessionConfig session,
    MqttConfig mqtt,
    ReleaseConfig release,
    KafkaConfig kafka,
    HttpConfig http) {
  /** An entry may take half of the log, and holds headers and up to twice the largest record. */
  private static final long MIN_RECORDS_PER_WAL = 8;

  /** Bounds what the key and the header names add to the size of a PUBLISH. */
  private static final long RECORD_OVERHEAD_BYTES = 64 << 10;

  /** Throws a {@link ConfigException} if one module admits a size that the next cannot store. */
  public void checkSizeLimits() {
    long minRecordBytes = mqtt.client().maxPacketBytes() + RECORD_OVERHEAD_BYTES;
    if (publish.maxRecordBytes() < minRecordBytes) {
      throw new ConfigException(
          ("tuning.mqtt.client.max_packet_bytes=%d needs tuning.publish.max_record_bytes of at"
                  + " least %d, got %d")
              .formatted(mqtt.client().maxPacketBytes(), minRecordBytes, publish.maxRecordBytes()));
    }
    int recordBytes = Math.max(getOwnRecordBytes(), getEntryBytes());
    if (storage.walBytes() < MIN_RECORDS_PER_WAL * recordBytes) {
      throw new ConfigException(
          "tuning.storage.wal_bytes=%d must be at least %d, for records and batches of %d bytes"
              .formatted(storage.walBytes(), MIN_RECORDS_PER_WAL * recordBytes, recordBytes));
    }
    if (storage.walBytes() % LocalFileSystem.BLOCK_SIZE != 0) {
      throw new ConfigException(
          "tuning.storage.wal_bytes=%d must be a multiple of %d"
              .formatted(storage.walBytes(), LocalFileSystem.BLOCK_SIZE));
    }
  }

  /** Throws a {@link ConfigException} if a frame could exceed the limit of a message. */
  public void checkMessageSize() {
    long messageBytes = computeMessageOverheadBytes() + getOwnRecordBytes();
    if (messageBytes > Messenger.MAX_MESSAGE_BYTES) {
      throw new ConfigException(
          ("a message between nodes could reach %d bytes, and must be at most %d: lower"
                  + " tuning.publish.max_record_bytes, or the frame_bytes, chunk_bytes and"
                  + " entry_bytes settings under tuning")
              .formatted(messageBytes, Messenger.MAX_MESSAGE_BYTES));
    }
  }

  /** Throws a {@link ConfigException} if a timeout would expire between two of its renewals. */
  public void checkTimeouts() {
    checkTimeout(
        "transport.silence_timeout",
        transport.silenceTimeout(),
        "transport.ping_interval",
        transport.pingInterval());
    checkTimeout(
        "metadata.failure_timeout",
        metadata.failureTimeout(),
        "metadata.heartbeat_interval",
        metadata.heartbeatInterval());
    checkTimeout(
        "replication.timeouts.response_timeout",
        replication.timeouts().responseTimeout(),
        "replication.timeouts.tick_interval",
        replication.timeouts().tickInterval());
    checkTimeout(
        "session.timeouts.request_timeout",
        session.timeouts().requestTimeout(),
        "session.timeouts.heartbeat_interval",
        session.timeouts().heartbeatInterval());
    checkTimeout(
        "session.timeouts.request_timeout",
        session.timeouts().requestTimeout(),
        "session.routing.max_poll_wait",
        session.routing().maxPollWait());
    checkTimeout(
        "kafka.groups.consumer_session_timeout",
        kafka.groups().consumerSessionTimeout(),
        "kafka.groups.consumer_heartbeat_interval",
        kafka.groups().consumerHeartbeatInterval());
  }

  private static void checkTimeout(
      String timeoutKey, Duration timeout, String intervalKey, Duration interval) {
    if (timeout.compareTo(interval) <= 0) {
      throw new ConfigException(
          "tuning.%s=%dms must exceed tuning.%s=%dms"
              .formatted(timeoutKey, timeout.toMillis(), intervalKey, interval.toMillis()));
    }
  }

  /** Returns the largest record that this node can store and replicate, from any gateway. */
  int computeStorableRecordBytes() {
    long maxBytes =
        Math.min(
            storage.walBytes() / MIN_RECORDS_PER_WAL,
            Messenger.MAX_MESSAGE_BYTES - computeMessageOverheadBytes());
    return (int) Math.max(getOwnRecordBytes(), maxBytes);
  }

  private int getOwnRecordBytes() {
    return Math.max(BatchConfig.MAX_BATCH_BYTES, publish.maxRecordBytes());
  }

  private int getEntryBytes() {
    return Math.max(stream.shards().entryBytes(), stream.compaction().chunkBytes());
  }

  /** A frame may be almost full when it takes a part that is itself filled up to the frame size. */
  private long computeMessageOverheadBytes() {
    ReplicationConfig.Limits limits = replication.limits();
    long appendBytes = Math.max(2L * limits.frameBytes(), limits.chunkBytes()) + getEntryBytes();
    long publishBytes = 2L * Math.max(publish.frameBytes(), stream.clients().frameBytes());
    return Math.max(appendBytes, publishBytes) + RECORD_OVERHEAD_BYTES;
  }

  static ModuleConfigs createDefault(MetadataConfig metadata, MqttConfig mqtt) {
    return new ModuleConfigs(
        TransportConfig.DEFAULT,
        metadata,
        ClockConfig.DEFAULT,
        RatisConfig.DEFAULT,
        StorageConfig.DEFAULT,
        ReplicationConfig.DEFAULT,
        StreamServiceConfig.DEFAULT,
        TieringServiceConfig.DEFAULT,
        TransactionConfig.DEFAULT,
        PublishConfig.DEFAULT,
        RelayConfig.DEFAULT,
        SessionConfig.DEFAULT,
        mqtt,
        ReleaseConfig.DEFAULT,
        KafkaConfig.DEFAULT,
        HttpConfig.DEFAULT);
  }
}

package io.onelog.simulation.cluster;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Sizes so small that a few hundred messages reach every limit. Some seeds also get short timeouts,
 * on which safety must not depend.
 */
final class Tuning {
  static final String RETENTION_BYTES = "metadata.cluster_settings.retention_bytes";
  static final String MAX_PRODUCER_COUNT = "stream.shards.max_producer_count";
  static final String REPAIR_DELAY = "metadata.placement.repair_delay";
  static final String RANGE_KEY_COUNT = "tiering.keys.range_key_count";
  static final String RETENTION_MS = "metadata.cluster_settings.retention_ms";

  /** The values of one setting. The first is that of {@link #createSmallTuning}. */
  private record Choice(String key, List<String> values) {
    Choice(String key, String... values) {
      this(key, List.of(values));
    }
  }

  private static final List<Choice> CHOICES =
      List.of(
          new Choice("metadata.cluster_settings.commit_quorum", "2", "2", "3"),
          new Choice("metadata.group_retention", "2s", "604800s"),
          new Choice("metadata.group_protection_age", "0ms"),
          new Choice("metadata.slow_nodes.recovery_time", "300ms"),
          new Choice(REPAIR_DELAY, "1800s", "1800s", "2s", "10s"),
          new Choice("metadata.placement.profile_interval", "600s", "600s", "20s"),
          new Choice("metadata.placement.min_stream_bytes", "1KiB"),
          new Choice("metadata.placement.min_stream_bytes_per_second", "1KiB"),
          new Choice("transport.shard_loop_count", "4", "2", "2", "3", "1", "0"),
          new Choice("storage.wal_bytes", "128KiB", "64KiB", "256KiB"),
          new Choice("storage.segment_bytes", "8KiB", "2KiB", "32KiB"),
          new Choice("storage.index_interval_bytes", "1KiB", "512"),
          new Choice("storage.max_index_bytes", "4KiB", "256"),
          new Choice("storage.io_buffer_bytes", "8KiB", "2KiB"),
          new Choice("storage.writer_count", "3", "1"),
          new Choice("storage.min_free_bytes", "64KiB", "4KiB"),
          new Choice("replication.group_commit_interval", "2ms", "100us", "10ms"),
          new Choice("replication.max_flush_deferral", "3ms", "20ms", "0ms"),
          new Choice("replication.round_token_interval", "400us", "10ms", "100ms"),
          new Choice("replication.limits.frame_bytes", "8KiB", "512"),
          new Choice("replication.limits.peer_window_bytes", "32KiB", "4KiB"),
          new Choice("replication.limits.uncommitted_bytes", "16KiB", "2KiB"),
          new Choice("replication.limits.live_lag_entries", "8", "2", "256"),
          new Choice("replication.limits.chunk_bytes", "8KiB", "1KiB", "256"),
          new Choice("replication.limits.bulk_write_bytes", "2KiB", "256"),
          new Choice("replication.limits.transfers_per_peer", "2", "1"),
          new Choice("replication.limits.snapshot_interval_bytes", "8KiB", "1KiB", "1MiB"),
          new Choice("replication.timeouts.admission_delay", "500ms", "2s"),
          new Choice("replication.timeouts.retention_interval", "500ms", "2s"),
          new Choice("replication.scrub.read_bytes", "8KiB", "512"),
          new Choice("replication.scrub.pass_delay", "3600s", "1s"),
          new Choice("stream.shards.entry_bytes", "4KiB", "256"),
          new Choice(MAX_PRODUCER_COUNT, "100000", "100000", "100000", "1"),
          new Choice("stream.shards.producer_expiry", "1s"),
          new Choice("stream.shards.max_aborted_transaction_count", "1024", "0", "3"),
          new Choice("stream.compaction.chunk_bytes", "1KiB", "128"),
          new Choice("stream.compaction.max_key_bytes", "1MiB", "256"),
          new Choice("publish.frame_bytes", "8KiB", "256"),
          new Choice("publish.max_shard_buffer_bytes", "16KiB", "1KiB"),
          new Choice("publish.max_buffer_bytes", "32KiB", "4KiB"),
          new Choice("publish.in_flight_bytes_per_node", "4MiB", "1KiB"),
          new Choice("session.limits.inbox_capacity", "4096", "2", "8", "32"),
          new Choice("session.limits.max_shard_references", "200000", "24"),
          new Choice("session.limits.max_connects_in_flight", "128", "1"),
          new Choice("session.limits.requests_per_cycle", "1024", "1"),
          new Choice("session.limits.channel_window_bytes", "64KiB", "1KiB"),
          new Choice("session.limits.message_cache_bytes", "64KiB", "512"),
          new Choice("session.routing.key_bucket_count", "1024", "64"),
          new Choice("session.routing.max_reply_bytes", "32KiB", "512"),
          new Choice("session.routing.max_reads_in_flight", "64", "1"),
          new Choice("session.routing.max_direct_subscriptions", "16", "1", "0"),
          new Choice("mqtt.client.receive_maximum", "1024", "4"),
          new Choice("mqtt.capacity.max_queued_output_bytes", "256KiB", "512"),
          new Choice("mqtt.capacity.max_buffered_bytes", "" + SimulatedLimits.BUFFERED_BYTES),
          new Choice(
              "mqtt.client.rate.control_per_second",
              "" + SimulatedLimits.CONTROL_PACKETS_PER_SECOND),
          new Choice("stream.shards.max_retained_bytes", "" + SimulatedLimits.RETAINED_BYTES),
          new Choice("kafka.connections.rate.data_per_second", "500000", "500000", "40"),
          new Choice("kafka.produce.producer_id_block_size", "1000", "1"),
          new Choice("kafka.fetch.max_response_bytes", "64KiB", "2KiB"),
          new Choice("kafka.fetch.max_cold_fetches", "4", "1"),
          new Choice("kafka.groups.initial_rebalance_delay", "100ms"),
          new Choice("kafka.groups.consumer_session_timeout", "6s"));

  private static final List<Choice> TIERING_CHOICES =
      List.of(
          new Choice("tiering.range_bytes", "8KiB", "2KiB", "64KiB"),
          new Choice("tiering.block_bytes", "1KiB", "4KiB"),
          new Choice("tiering.manifest_range_count", "3", "2", "16"),
          new Choice("tiering.upload_interval", "500ms", "100ms", "3s"),
          new Choice("tiering.check_interval", "300ms", "1s"),
          new Choice("tiering.collection_interval", "2s", "500ms"),
          new Choice(
              "tiering.deleted_stream_retention",
              SimulatedLimits.DELETED_STREAM_RETENTION.toSeconds() + "s"),
          new Choice("tiering.reads.cache_bytes", "64KiB", "8KiB"),
          new Choice("tiering.reads.request_bytes", "4KiB", "512"),
          new Choice("tiering.reads.read_ahead_bytes", "8KiB", "0"));

  private static final Map<String, String> SHORT_TIMEOUTS =
      Map.of(
          "metadata.heartbeat_interval",
          "80ms",
          "metadata.failure_timeout",
          "300ms",
          "metadata.retry_interval",
          "100ms",
          "metadata.command_timeout",
          "500ms",
          "metadata.vote_timeout",
          "50ms",
          "replication.timeouts.response_timeout",
          "300ms",
          "replication.timeouts.max_lag",
          "600ms",
          "replication.timeouts.preferred_leader_delay",
          "1s",
          "publish.resend_timeout",
          "200ms",
          "kafka.produce.max_hold_time",
          "50ms");

  private Tuning() {}

  static SortedMap<String, String> createSmallTuning() {
    SortedMap<String, String> tuning = new TreeMap<>();
    CHOICES.forEach(choice -> tuning.put(choice.key(), choice.values().getFirst()));
    return tuning;
  }

  static Map<String, String> createSmallTieringTuning() {
    return TIERING_CHOICES.stream()
        .collect(Collectors.toMap(Choice::key, choice -> choice.values().getFirst()));
  }

  static SortedMap<String, String> drawTuning(RandomGenerator random) {
    SortedMap<String, String> tuning = new TreeMap<>();
    CHOICES.forEach(choice -> tuning.put(choice.key(), Draws.drawElement(random, choice.values())));
    if (Draws.drawChance(random, 30)) {
      tuning.putAll(SHORT_TIMEOUTS);
    }
    if (Draws.drawChance(random, 40)) {
      tuning.put(RETENTION_BYTES, Draws.drawElement(random, List.of("1", "4KiB", "16KiB")));
    }
    if (Draws.drawChance(random, 20)) {
      tuning.put(RETENTION_MS, Draws.drawElement(random, List.of("100", "5000", "15000")));
    }
    if (Draws.drawChance(random, 40)) {
      TIERING_CHOICES.forEach(
          choice -> tuning.put(choice.key(), Draws.drawElement(random, choice.values())));
    }
    if (Draws.drawChance(random, 50)) {
      tuning.put(RANGE_KEY_COUNT, Draws.drawElement(random, List.of("4", "16", "64")));
      tuning.put("tiering.keys.block_bytes", Draws.drawElement(random, List.of("256", "2KiB")));
    }
    // Simulated devices publish too often and are too few to meet the default limits.
    if (Draws.drawChance(random, 60)) {
      tuning.put("relay.min_publish_gap", "0ms");
      tuning.put("relay.min_batches_per_round", Draws.drawElement(random, List.of("0", "0", "1")));
      tuning.put("relay.silence_timeout", Draws.drawElement(random, List.of("100ms", "10ms")));
      tuning.put("transport.forwarding.min_peer_count", "1");
      tuning.put("transport.forwarding.min_packets_per_second", "0");
      tuning.put("transport.forwarding.invitation_interval", "2s");
      tuning.put(
          "transport.forwarding.min_resend_timeout",
          Draws.drawElement(random, List.of("100ms", "100ms", "5ms")));
    }
    return tuning;
  }
}

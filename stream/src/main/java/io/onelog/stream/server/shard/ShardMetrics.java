package io.onelog.stream.server.shard;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.LoopCounter;
import io.onelog.core.Stage;
import io.onelog.core.StageSampler;
import io.onelog.stream.record.ProduceError;
import java.util.Locale;

/** The counters and samplers that all stream shards of a node share. */
final class ShardMetrics {
  final LoopCounter receivedFrames;
  final LoopCounter appendedEntries;
  final Counter appendedRecords;
  final Counter duplicateOperations;
  final Counter duplicatePacketIds;
  final Counter duplicateBatches;
  final Counter fencedOperations;
  final Counter expiredProducers;
  final Counter refusedRetainedMessages;
  final Counter expiredArrivals;
  final Counter commitMarkers;
  final Counter abortMarkers;
  final Counter orphanedTransactions;
  final Counter markerSearches;
  final StageSampler publishAppendStage;
  final StageSampler publishCommitStage;
  final StageSampler produceAppendStage;
  final StageSampler produceCommitStage;
  private final MeterRegistry registry;

  /** Why a shard batch was not accepted. */
  enum ShardBatchRefusal {
    NOT_LEADER,
    NOT_WRITABLE,
    STALE_WRITER,
    STALE_METADATA,
    SLOW_CLOCK,
    SEQUENCE_GAP
  }

  ShardMetrics(Environment environment) {
    registry = environment.metrics();
    publishAppendStage = new StageSampler(environment, Stage.PUBLISH_APPEND);
    publishCommitStage = new StageSampler(environment, Stage.PUBLISH_COMMIT);
    produceAppendStage = new StageSampler(environment, Stage.PRODUCE_APPEND);
    produceCommitStage = new StageSampler(environment, Stage.PRODUCE_COMMIT);
    refusedRetainedMessages = registry.counter("onelog.stream.refused.retained");
    expiredArrivals = registry.counter("onelog.stream.expired.arrivals");
    commitMarkers = registry.counter("onelog.stream.markers", "outcome", "commit");
    abortMarkers = registry.counter("onelog.stream.markers", "outcome", "abort");
    orphanedTransactions = registry.counter("onelog.stream.orphaned.transactions");
    markerSearches = registry.counter("onelog.stream.marker.searches");
    receivedFrames = LoopCounter.register(registry, "onelog.stream.received.frames");
    appendedEntries = LoopCounter.register(registry, "onelog.stream.appended.entries");
    appendedRecords = registry.counter("onelog.stream.appended.records");
    duplicateOperations = registry.counter("onelog.stream.duplicates", "kind", "operation");
    duplicatePacketIds = registry.counter("onelog.stream.duplicates", "kind", "packet_id");
    duplicateBatches = registry.counter("onelog.stream.duplicates", "kind", "batch");
    fencedOperations = registry.counter("onelog.stream.fenced.operations");
    expiredProducers = registry.counter("onelog.stream.expired.producers");
  }

  void countRefusal(ShardBatchRefusal refusal) {
    countByReason("onelog.stream.refused.sections", refusal);
  }

  void countRefusal(ProduceError error) {
    countByReason("onelog.stream.refused.batches", error);
  }

  private void countByReason(String name, Enum<?> reason) {
    registry.counter(name, "reason", reason.name().toLowerCase(Locale.ROOT)).increment();
  }
}

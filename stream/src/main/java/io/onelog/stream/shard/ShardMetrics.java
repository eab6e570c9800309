package io.onelog.stream.shard;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.stream.record.ProduceError;
import java.util.Locale;

/** The counters that all stream shards of a node share. */
final class ShardMetrics {
  final Counter receivedFrames;
  final Counter appendedEntries;
  final Counter appendedRecords;
  final Counter duplicateOperations;
  final Counter duplicatePacketIds;
  final Counter duplicateBatches;
  final Counter fencedOperations;
  final Counter expiredProducers;
  final Counter refusedRetainedMessages;
  final Counter unretainedWills;
  private final MeterRegistry registry;

  /** Why a section was not accepted. */
  enum SectionRefusal {
    NOT_LEADER,
    NOT_WRITABLE,
    STALE_WRITER,
    SEQUENCE_GAP
  }

  ShardMetrics(MeterRegistry registry) {
    this.registry = registry;
    refusedRetainedMessages = registry.counter("onelog.stream.refused.retained");
    unretainedWills = registry.counter("onelog.stream.unretained.wills");
    receivedFrames = registry.counter("onelog.stream.received.frames");
    appendedEntries = registry.counter("onelog.stream.appended.entries");
    appendedRecords = registry.counter("onelog.stream.appended.records");
    duplicateOperations = registry.counter("onelog.stream.duplicates", "kind", "operation");
    duplicatePacketIds = registry.counter("onelog.stream.duplicates", "kind", "packet_id");
    duplicateBatches = registry.counter("onelog.stream.duplicates", "kind", "batch");
    fencedOperations = registry.counter("onelog.stream.fenced.operations");
    expiredProducers = registry.counter("onelog.stream.expired.producers");
  }

  void countRefusal(SectionRefusal refusal) {
    countByReason("onelog.stream.refused.sections", refusal);
  }

  void countRefusal(ProduceError error) {
    countByReason("onelog.stream.refused.batches", error);
  }

  private void countByReason(String name, Enum<?> reason) {
    registry.counter(name, "reason", reason.name().toLowerCase(Locale.ROOT)).increment();
  }
}

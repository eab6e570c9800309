package io.onelog.systemtests.fault.check;

import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.Event.Assigned;
import io.onelog.systemtests.fault.history.Event.Committed;
import io.onelog.systemtests.fault.history.Event.OffsetReported;
import io.onelog.systemtests.fault.history.Event.OffsetsRequested;
import io.onelog.systemtests.fault.history.Event.Produced;
import io.onelog.systemtests.fault.history.Event.Read;
import io.onelog.systemtests.fault.history.Event.Rebalanced;
import io.onelog.systemtests.fault.history.History.Entry;
import io.onelog.systemtests.fault.history.MessageId;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** Checks the records and offsets that Kafka clients received. */
final class ReadChecker {
  private final FinalLog log;
  private final Violations violations;

  /** Each reader's next offsets since its last assignment. */
  private final Map<String, Map<TopicPartition, Long>> positions = new HashMap<>();

  /** Each group's offsets after the last record that a member has read. */
  private final Map<String, Map<TopicPartition, Long>> readOffsets = new HashMap<>();

  /** The offsets of each subject that some client knows to be committed. */
  private final Map<String, Map<TopicPartition, Long>> knownOffsets = new HashMap<>();

  /** The known offsets at the start of each subject's query, and at each reader's assignment. */
  private final Map<String, Map<TopicPartition, Long>> lowerBounds = new HashMap<>();

  ReadChecker(FinalLog log, Violations violations) {
    this.log = log;
    this.violations = violations;
  }

  void checkEntry(Entry entry) {
    switch (entry.event()) {
      case Read read -> checkRead(entry, read);
      case Produced produced ->
          raiseOffset(knownOffsets, Event.LATEST_OFFSET, produced.shard(), produced.offset() + 1);
      case Committed(String group, TopicPartition shard, long offset) ->
          raiseOffset(knownOffsets, group, shard, offset);
      case Assigned(String reader, String group) -> {
        positions.remove(reader);
        lowerBounds.put(reader, Map.copyOf(knownOffsets.getOrDefault(group, Map.of())));
      }
      case OffsetsRequested(String subject) ->
          lowerBounds.put(subject, Map.copyOf(knownOffsets.getOrDefault(subject, Map.of())));
      case OffsetReported report -> checkReport(entry, report);
      case Rebalanced _ ->
          violations.add(Rule.P4_GROUP_DOES_NOT_REBALANCE, entry, "no member joined or left");
      default -> {}
    }
  }

  private void checkRead(Entry entry, Read read) {
    MessageId stored = log.getMessage(read.shard(), read.offset());
    violations.require(
        read.message().equals(stored), Rule.P2_READ_MATCHES_LOG, entry, "the log has %s", stored);
    Long position =
        positions
            .computeIfAbsent(read.reader(), _ -> new HashMap<>())
            .put(read.shard(), read.offset() + 1);
    if (position == null && lowerBounds.containsKey(read.reader())) {
      long min = getOffset(lowerBounds, read.reader(), read.shard());
      long max = getOffset(readOffsets, read.group(), read.shard());
      checkRange(entry, Rule.P4_GROUP_RESUMES_AT_COMMITTED_OFFSET, read.offset(), min, max);
    } else {
      long expected = position == null ? 0 : position;
      checkRange(entry, Rule.P2_READS_ARE_CONTIGUOUS, read.offset(), expected, expected);
    }
    raiseOffset(readOffsets, read.group(), read.shard(), read.offset() + 1);
    raiseOffset(knownOffsets, Event.LATEST_OFFSET, read.shard(), read.offset() + 1);
  }

  private void checkReport(Entry entry, OffsetReported report) {
    long min = getOffset(lowerBounds, report.subject(), report.shard());
    if (report.subject().equals(Event.LATEST_OFFSET)) {
      checkRange(
          entry,
          Rule.P2_LATEST_OFFSET_IS_CURRENT,
          report.offset(),
          min,
          log.getEndOffset(report.shard()));
    } else {
      checkRange(
          entry,
          Rule.P4_COMMITTED_OFFSET_SURVIVES,
          report.offset(),
          min,
          getOffset(readOffsets, report.subject(), report.shard()));
    }
    raiseOffset(knownOffsets, report.subject(), report.shard(), report.offset());
  }

  private void checkRange(Entry entry, Rule rule, long offset, long min, long max) {
    violations.require(
        offset >= min && offset <= max, rule, entry, "expected an offset from %d to %d", min, max);
  }

  private static long getOffset(
      Map<String, Map<TopicPartition, Long>> table, String name, TopicPartition shard) {
    return table.getOrDefault(name, Map.of()).getOrDefault(shard, 0L);
  }

  private static void raiseOffset(
      Map<String, Map<TopicPartition, Long>> table,
      String name,
      TopicPartition shard,
      long offset) {
    table.computeIfAbsent(name, _ -> new HashMap<>()).merge(shard, offset, Math::max);
  }
}

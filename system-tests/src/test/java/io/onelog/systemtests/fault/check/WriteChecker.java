package io.onelog.systemtests.fault.check;

import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.Event.Acknowledged;
import io.onelog.systemtests.fault.history.Event.Produced;
import io.onelog.systemtests.fault.history.Event.Read;
import io.onelog.systemtests.fault.history.Event.Sent;
import io.onelog.systemtests.fault.history.History.Entry;
import io.onelog.systemtests.fault.history.MessageId;
import io.onelog.systemtests.fault.history.MessageId.Series;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.apache.kafka.common.TopicPartition;

/** Compares what writers sent and were told with the final log. */
final class WriteChecker {
  private final FinalLog log;
  private final Violations violations;

  /** How many more copies of a message its transmissions permit. */
  private final Map<MessageId, Integer> remainingCopies = new HashMap<>();

  /** Each series' messages in the order of their first transmission, until the log has them. */
  private final Map<Series, SequencedSet<MessageId>> unmatched = new HashMap<>();

  WriteChecker(FinalLog log, Violations violations) {
    this.log = log;
    this.violations = violations;
  }

  void checkEntry(Entry entry) {
    switch (entry.event()) {
      case Sent(MessageId message, boolean isDeduplicated) -> {
        if (!remainingCopies.containsKey(message)) {
          unmatched.computeIfAbsent(message.series(), _ -> new LinkedHashSet<>()).add(message);
        }
        remainingCopies.merge(message, isDeduplicated ? 0 : 1, Integer::sum);
      }
      case Acknowledged(MessageId message) -> checkPresence(entry, message);
      case Produced(MessageId message, TopicPartition shard, long offset) -> {
        checkPresence(entry, message);
        MessageId stored = log.getMessage(shard, offset);
        violations.require(
            message.equals(stored),
            Rule.P1_ACKNOWLEDGED_OFFSET_IS_FINAL,
            entry,
            "the log has %s",
            stored);
      }
      case Read read when read.reader().equals(Event.FINAL_READER) ->
          checkRecord(entry, read.message());
      default -> {}
    }
  }

  private void checkPresence(Entry entry, MessageId message) {
    violations.require(
        log.contains(message), Rule.P1_ACKNOWLEDGED_MESSAGE_IS_IN_LOG, entry, "not in the log");
  }

  private void checkRecord(Entry entry, MessageId message) {
    if (!remainingCopies.containsKey(message)) {
      violations.add(Rule.P2_LOG_HOLDS_ONLY_SENT_MESSAGES, entry, "never sent");
      return;
    }
    violations.require(
        remainingCopies.merge(message, -1, Integer::sum) >= 0,
        Rule.P3_LOG_HAS_NO_DUPLICATE,
        entry,
        "more copies than the writer's transmissions permit");
    SequencedSet<MessageId> pending = unmatched.get(message.series());
    if (pending.contains(message)) {
      MessageId expected = pending.getFirst();
      violations.require(
          message.equals(expected), Rule.P2_LOG_KEEPS_WRITER_ORDER, entry, "expected %s", expected);
      pending.remove(message);
    }
  }
}

package io.onelog.systemtests.fault.check;

import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.Event.Read;
import io.onelog.systemtests.fault.history.History.Entry;
import io.onelog.systemtests.fault.history.MessageId;
import io.onelog.systemtests.fault.history.MessageId.Series;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/** The log as {@link Event#FINAL_READER} saw it. */
final class FinalLog {
  private final Map<TopicPartition, List<MessageId>> shards = new HashMap<>();
  private final Map<Series, List<MessageId>> series = new HashMap<>();
  private final Set<MessageId> messages = new HashSet<>();

  FinalLog(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.event() instanceof Read read && read.reader().equals(Event.FINAL_READER)) {
        shards.computeIfAbsent(read.shard(), _ -> new ArrayList<>()).add(read.message());
        if (messages.add(read.message())) {
          series
              .computeIfAbsent(read.message().series(), _ -> new ArrayList<>())
              .add(read.message());
        }
      }
    }
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  boolean contains(MessageId message) {
    return messages.contains(message);
  }

  long getEndOffset(TopicPartition shard) {
    return shards.getOrDefault(shard, List.of()).size();
  }

  /** Returns null beyond the end of {@code shard}. */
  MessageId getMessage(TopicPartition shard, long offset) {
    return offset >= 0 && offset < getEndOffset(shard) ? shards.get(shard).get((int) offset) : null;
  }

  /** Returns the distinct message at {@code index} of {@code source}, or null beyond its end. */
  MessageId getMessage(Series source, int index) {
    List<MessageId> distinct = series.getOrDefault(source, List.of());
    return index < distinct.size() ? distinct.get(index) : null;
  }
}

package io.onelog.stream.server.retained;

import io.onelog.stream.mapping.TopicFilter;
import io.onelog.stream.server.retained.RetainedTable.Stored;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The messages that one table has recently replaced or deleted, for the scans that started before
 * that. They are no part of the replicated state.
 */
public final class ReplacedMessages {
  /** The memory that the tables of one loop share. The oldest replacement is evicted first. */
  public static final class Capacity {
    private static final long MAX_BYTES = 2 << 20;

    private final Queue<Version> versions = new ArrayDeque<>();
    private long sizeBytes;
  }

  /** {@code stored} was its topic's message until the record at {@code replacementOffset}. */
  private record Version(
      ReplacedMessages owner, Stored stored, long clientKey, long replacementOffset) {}

  private final NavigableMap<String, Queue<Version>> versionsByTopic = new TreeMap<>();

  /** Null while no message is kept. */
  private @Nullable Capacity capacity;

  /** The versions that were replaced below this offset are withdrawn. */
  private long firstValidOffset;

  ReplacedMessages() {}

  /** Starts to keep replaced messages, within {@code sharedCapacity}. */
  public void setCapacity(Capacity sharedCapacity) {
    capacity = sharedCapacity;
  }

  void addVersion(@Nullable Stored stored, long clientKey, RetainedTable.Change replacement) {
    if (capacity == null || stored == null) {
      return;
    }
    Version added = new Version(this, stored, clientKey, replacement.getOffset());
    versionsByTopic.computeIfAbsent(stored.topic(), _ -> new ArrayDeque<>(1)).add(added);
    capacity.versions.add(added);
    capacity.sizeBytes += stored.sizeBytes();
    while (capacity.sizeBytes > Capacity.MAX_BYTES) {
      Version oldest = capacity.versions.remove();
      capacity.sizeBytes -= oldest.stored().sizeBytes();
      oldest
          .owner()
          .versionsByTopic
          .computeIfPresent(
              oldest.stored().topic(),
              (_, versions) -> {
                versions.remove();
                return versions.isEmpty() ? null : versions;
              });
    }
  }

  /** Returns the publisher of {@code retained}, if that is one of the replaced messages. */
  OptionalLong findClientKey(RetainedMessage retained) {
    Queue<Version> versions = versionsByTopic.get(retained.message().topic());
    return versions == null
        ? OptionalLong.empty()
        : versions.stream()
            .filter(version -> version.stored().offset() == retained.offset())
            .mapToLong(Version::clientKey)
            .findFirst();
  }

  /** Keeps every scan from a version that a removal at {@code endOffset} may have covered. */
  void withdrawVersions(long endOffset) {
    firstValidOffset = endOffset;
  }

  /** Implements {@link RetainedTable#scanMessages} for the table's {@code current} messages. */
  @Nullable String scanMessages(
      NavigableMap<String, Stored> current,
      String filter,
      String afterTopic,
      long endOffset,
      int maxTopicCount,
      Predicate<Stored> visitor) {
    String prefix = TopicFilter.getLiteralPrefix(filter);
    boolean hasWildcard = !prefix.equals(filter);
    String start = afterTopic.isEmpty() ? prefix : afterTopic;
    Iterator<Stored> messages = current.tailMap(start, afterTopic.isEmpty()).values().iterator();
    Stored message = getNextOrNull(messages);
    String replacedTopic =
        afterTopic.isEmpty() ? versionsByTopic.ceilingKey(start) : versionsByTopic.higherKey(start);
    int topicCount = 0;
    String lastTopic = null;
    while (true) {
      String topic =
          message == null || (replacedTopic != null && replacedTopic.compareTo(message.topic()) < 0)
              ? replacedTopic
              : message.topic();
      if (topic == null || !(hasWildcard ? topic.startsWith(prefix) : topic.equals(prefix))) {
        return null;
      }
      if (lastTopic != null) {
        return lastTopic;
      }
      Stored selected = null;
      if (topic.equals(replacedTopic)) {
        selected = findVersion(topic, endOffset);
        replacedTopic = versionsByTopic.higherKey(topic);
      }
      if (message != null && topic.equals(message.topic())) {
        selected = message.offset() < endOffset ? message : selected;
        message = getNextOrNull(messages);
      }
      if ((selected != null && TopicFilter.matches(filter, topic) && !visitor.test(selected))
          || ++topicCount >= maxTopicCount) {
        lastTopic = topic;
      }
    }
  }

  private @Nullable Stored findVersion(String topic, long endOffset) {
    for (Version version : Objects.requireNonNull(versionsByTopic.get(topic))) {
      if (version.stored().offset() < endOffset
          && version.replacementOffset() >= Math.max(endOffset, firstValidOffset)) {
        return version.stored();
      }
    }
    return null;
  }

  private static @Nullable Stored getNextOrNull(Iterator<Stored> messages) {
    return messages.hasNext() ? messages.next() : null;
  }
}

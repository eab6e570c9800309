package io.onelog.stream.retained;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.UUID;
import org.agrona.collections.LongHashSet;

/**
 * The hashes of the topics whose retained message a shard has removed. Above {@link #MAX_COUNT}
 * topics, the set is saturated: it frees its memory and contains every topic.
 */
final class Tombstones {
  static final int MAX_COUNT = 4096;

  private final LongHashSet topicHashes = new LongHashSet();
  private boolean isSaturated;

  void addTopic(String topic) {
    if (!isSaturated && topicHashes.add(hashTopic(topic)) && topicHashes.size() > MAX_COUNT) {
      isSaturated = true;
      topicHashes.clear();
      topicHashes.compact();
    }
  }

  boolean containsTopic(String topic) {
    return isSaturated || topicHashes.contains(hashTopic(topic));
  }

  boolean isEmpty() {
    return !isSaturated && topicHashes.isEmpty();
  }

  RetainedTable.TombstoneSnapshot takeSnapshot() {
    return new RetainedTable.TombstoneSnapshot(
        topicHashes.stream().mapToLong(Long::longValue).sorted().toArray(), isSaturated);
  }

  void restoreSnapshot(RetainedTable.TombstoneSnapshot snapshot) {
    Arrays.stream(snapshot.topicHashes()).forEach(topicHashes::add);
    isSaturated = snapshot.isSaturated();
  }

  private static long hashTopic(String topic) {
    return UUID.nameUUIDFromBytes(topic.getBytes(UTF_8)).getLeastSignificantBits();
  }
}

package io.onelog.stream.server.retained;

import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.mapping.Publication;
import org.agrona.collections.Long2LongHashMap;

/** Sums the sizes of retained messages: in total, per record key and per publishing client. */
final class RetainedUsage {
  private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private final TopicTemplate template;
  private final Long2LongHashMap bytesByKeyHash = new Long2LongHashMap(0);
  private final Long2LongHashMap bytesByClientKey = new Long2LongHashMap(0);
  private long totalBytes;

  RetainedUsage(TopicTemplate template) {
    this.template = template;
  }

  /** Adds {@code deltaBytes}, which may be negative, for a message of {@code clientKey}. */
  void addBytes(String topic, long clientKey, long deltaBytes) {
    totalBytes += deltaBytes;
    if (template.hasTopicsUnderKey()) {
      addToSum(bytesByKeyHash, hashKey(topic), deltaBytes);
    }
    if (clientKey != Publication.NO_CLIENT) {
      addToSum(bytesByClientKey, clientKey, deltaBytes);
    }
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Returns the sum for the key of {@code topic}, or 0 if each key has only one topic. */
  long getKeyBytes(String topic) {
    return template.hasTopicsUnderKey() ? bytesByKeyHash.get(hashKey(topic)) : 0;
  }

  long getClientBytes(long clientKey) {
    return bytesByClientKey.get(clientKey);
  }

  private long hashKey(String topic) {
    long hash = 0;
    for (int index =
            template.hasLevelWildcard()
                ? template.findKeyStart(topic)
                : template.beforeKey().length();
        index < topic.length() && topic.charAt(index) != '/';
        index++) {
      hash = Long.rotateLeft((hash + topic.charAt(index)) * HASH_MULTIPLIER, Integer.SIZE);
    }
    return hash;
  }

  private static void addToSum(Long2LongHashMap sums, long id, long deltaBytes) {
    long sum = sums.get(id) + deltaBytes;
    if (sum == 0) {
      sums.remove(id);
    } else {
      sums.put(id, sum);
    }
  }
}

package io.onelog.stream.mapping;

import io.onelog.stream.record.Slice;

/**
 * Recognizes the keys of Kafka Streams' windowed results. They consist of the input record's key,
 * which selects the partition, and a suffix that starts with a timestamp of the window.
 */
final class WindowedKeys {
  /** The suffixes of a time window, of its changelog record and of a session window. */
  private static final int[] SUFFIX_BYTES = {8, 12, 16};

  /** The year 2109. A lower timestamp starts with two zero bytes, which no MQTT topic contains. */
  private static final long MAX_TIMESTAMP_MILLIS = 1L << 42;

  /** The year 1987, which excludes counters. */
  private static final long MIN_TIMESTAMP_MILLIS = 1L << 39;

  private WindowedKeys() {}

  /** Returns whether {@code key} is a key of {@code shardIndex} followed by a window's suffix. */
  static boolean isWindowedKey(Slice key, int shardIndex, int shardCount) {
    for (int suffixBytes : SUFFIX_BYTES) {
      int suffixStart = key.getLength() - suffixBytes;
      if (suffixStart > 0
          && key.getLong(suffixStart) >= MIN_TIMESTAMP_MILLIS
          && key.getLong(suffixStart) < MAX_TIMESTAMP_MILLIS
          && Partitioner.selectShard(new Slice().wrap(key, 0, suffixStart), shardCount)
              == shardIndex) {
        return true;
      }
    }
    return false;
  }
}

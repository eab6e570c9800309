package io.onelog.session.server.routing;

import java.util.function.IntConsumer;
import org.agrona.collections.Int2IntCounterMap;

/** The keys of one stream that the filters of one session shard name. */
final class KeyCounts {
  /** Bounds the keys that all streams and session shards of a shard loop list. */
  static final class Quota {
    private static final int MIN_KEY_COUNT = 65_536;

    /** A filter that starts with a wildcard can name its key in thousands of streams. */
    private static final int KEYS_PER_SUBSCRIPTION = 2;

    private long remainingKeyCount = MIN_KEY_COUNT;

    void countSubscription(int delta) {
      remainingKeyCount += (long) delta * KEYS_PER_SUBSCRIPTION;
    }
  }

  private final Quota quota;
  private final int maxListedHomeKeyCount;
  private final Int2IntCounterMap filterCountsByKeyHash = new Int2IntCounterMap(0);
  private int listedHomeKeyCount;
  private int impliedFilterCount;

  /** The filters with a wildcard for the key, and those for whose key the quota had no room. */
  private int anyKeyFilterCount;

  KeyCounts(Quota quota, int maxListedHomeKeyCount) {
    this.maxListedHomeKeyCount = maxListedHomeKeyCount;
    this.quota = quota;
  }

  boolean isEmpty() {
    return filterCountsByKeyHash.isEmpty() && !needsHomeKeys() && !needsAllKeys();
  }

  boolean needsAllKeys() {
    return anyKeyFilterCount > 0;
  }

  boolean needsHomeKeys() {
    return impliedFilterCount > 0;
  }

  void forEachListedKey(IntConsumer keyHashConsumer) {
    filterCountsByKeyHash.forEach((keyHash, _) -> keyHashConsumer.accept(keyHash));
  }

  void countHomeKeys(int delta) {
    impliedFilterCount += delta;
  }

  void countWildcard(int delta) {
    anyKeyFilterCount += delta;
  }

  /**
   * Adds {@code delta}, 1 or -1, to the filters with {@code keyHash}. A removal may take the
   * listing of another filter with that key, which the unlisted count of the removed one then
   * covers.
   */
  void countKey(int keyHash, boolean isHomeKey, int delta) {
    boolean canList =
        delta > 0
            && quota.remainingKeyCount > 0
            && (!isHomeKey || listedHomeKeyCount < maxListedHomeKeyCount);
    if (canList || filterCountsByKeyHash.containsKey(keyHash)) {
      int previousSize = filterCountsByKeyHash.size();
      filterCountsByKeyHash.addAndGet(keyHash, delta);
      int growth = filterCountsByKeyHash.size() - previousSize;
      quota.remainingKeyCount -= growth;
      listedHomeKeyCount += isHomeKey ? growth : 0;
    } else if (isHomeKey) {
      impliedFilterCount += delta;
    } else {
      anyKeyFilterCount += delta;
    }
  }

  /** Returns the listed keys to the quota. */
  void close() {
    quota.remainingKeyCount += filterCountsByKeyHash.size();
    filterCountsByKeyHash.clear();
  }
}

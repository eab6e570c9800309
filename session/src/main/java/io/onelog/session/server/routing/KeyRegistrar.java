package io.onelog.session.server.routing;

import io.onelog.session.server.protocol.KeyFilter;
import io.onelog.session.server.protocol.KeyRegistration;
import java.util.BitSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Builds the {@link KeyRegistration} of one stream for the session shards that a shard loop leads.
 * Followers' keys are counted too, so a new leader does no work for sessions with implied keys.
 */
final class KeyRegistrar {
  /** Stands for the session shard of a filter that is not a subscription yet. */
  static final int RESERVED = -1;

  /** A filter up to this size goes with every poll, so the source need not remember it. */
  private static final int MAX_REPEATED_WORD_COUNT = 8;

  /**
   * A session shard with more home keys gets all of them. Fewer are listed, so that a few
   * subscribers do not cause the transfer of the shard's whole share of a busy stream.
   */
  private static final int MAX_LISTED_HOME_KEY_COUNT = 64;

  /** Lowers that limit for a small filter, which the session shards of a loop share. */
  private static final int FILTER_BITS_PER_HOME_KEY = 1024;

  private final int sessionShardCount;
  private final int maxFilterBitCount;
  private final KeyCounts.Quota quota;
  private final Int2ObjectHashMap<KeyCounts> countsByShard = new Int2ObjectHashMap<>();

  // The filter, and the changes since it was built for registeredShardIndexes.
  private final IntHashSet registeredShardIndexes = new IntHashSet();
  private final BitSet impliedShardIndexes = new BitSet();
  private final IntArrayList addedKeyHashes = new IntArrayList();
  private KeyFilter filter = KeyFilter.ALL_KEYS;
  private long filterId;

  /** The number of added or removed keys after which the filter is built again. */
  private int remainingChangeCount;

  KeyRegistrar(int sessionShardCount, int maxFilterBitCount, KeyCounts.Quota quota, long filterId) {
    this.sessionShardCount = sessionShardCount;
    this.maxFilterBitCount = maxFilterBitCount;
    this.quota = quota;
    this.filterId = filterId;
  }

  boolean hasFilters(int shardIndex) {
    return countsByShard.containsKey(shardIndex);
  }

  /** Adds {@code delta}, 1 or -1, to the filters of a session shard that match every key. */
  void countWildcard(int shardIndex, int delta) {
    getCounts(shardIndex).countWildcard(delta);
    removeCountsIfEmpty(shardIndex);
  }

  /**
   * Adds {@code delta}, 1 or -1, to the reasons for which a session shard gets all its home keys.
   */
  void countHomeKeys(int shardIndex, int delta) {
    getCounts(shardIndex).countHomeKeys(delta);
    removeCountsIfEmpty(shardIndex);
    remainingChangeCount = 0;
  }

  /** Adds {@code delta}, 1 or -1, to the filters of a session shard that name one key. */
  void countKey(int shardIndex, int keyHash, int delta) {
    boolean isHomeKey = sessionShardCount > 0 && getHomeShard(keyHash) == shardIndex;
    getCounts(shardIndex).countKey(keyHash, isHomeKey, delta);
    removeCountsIfEmpty(shardIndex);
    if (remainingChangeCount == 0
        || !isRegistered(shardIndex)
        || impliedShardIndexes.get(getHomeShard(keyHash))) {
      return;
    }
    if (delta < 0) {
      remainingChangeCount--;
    } else if (!filter.acceptsKey(keyHash)) {
      remainingChangeCount--;
      filter.addKey(keyHash);
      addedKeyHashes.addInt(keyHash);
    }
  }

  /**
   * Returns the keys of the reserved filters and of the session shards {@code shardIndexes}.
   *
   * @param sentVersion the version of the previous poll of the same source, if it was received
   */
  KeyRegistration createRegistration(
      Set<Integer> shardIndexes,
      boolean needsAllKeys,
      KeyRegistration.@Nullable FilterVersion sentVersion) {
    if (remainingChangeCount == 0
        || !registeredShardIndexes.equals(shardIndexes)
        || !impliedShardIndexes.stream().allMatch(this::needsHomeKeys)) {
      buildFilter(shardIndexes);
    }
    boolean extendsSentVersion =
        sentVersion != null
            && sentVersion.filterId() == filterId
            && filter.words().length > MAX_REPEATED_WORD_COUNT;
    int sentKeyCount =
        extendsSentVersion
            ? Objects.requireNonNull(sentVersion).addedKeyCount()
            : addedKeyHashes.size();
    return new KeyRegistration(
        needsAllKeys
            || needsAllKeys(RESERVED)
            || shardIndexes.stream().anyMatch(this::needsAllKeys),
        sessionShardCount,
        impliedShardIndexes.stream().toArray(),
        new KeyRegistration.FilterVersion(filterId, addedKeyHashes.size()),
        extendsSentVersion ? null : filter.createCopy(),
        IntStream.range(sentKeyCount, addedKeyHashes.size()).map(addedKeyHashes::getInt).toArray());
  }

  void close() {
    countsByShard.values().forEach(KeyCounts::close);
  }

  private void buildFilter(Set<Integer> shardIndexes) {
    registeredShardIndexes.clear();
    registeredShardIndexes.addAll(shardIndexes);
    impliedShardIndexes.clear();
    for (int shardIndex : shardIndexes) {
      impliedShardIndexes.set(shardIndex, needsHomeKeys(shardIndex));
    }
    IntArrayList keyHashes = new IntArrayList();
    IntConsumer keyCollector =
        keyHash -> {
          if (!impliedShardIndexes.get(getHomeShard(keyHash))) {
            keyHashes.addInt(keyHash);
          }
        };
    countsByShard.forEachInt(
        (shardIndex, counts) -> {
          if (isRegistered(shardIndex)) {
            counts.forEachListedKey(keyCollector);
          }
        });
    filter = KeyFilter.createEmpty(keyHashes.size(), maxFilterBitCount);
    keyHashes.forEachInt(filter::addKey);
    filterId++;
    addedKeyHashes.clear();
    remainingChangeCount = keyHashes.size() / 4 + 1;
  }

  private boolean isRegistered(int shardIndex) {
    return shardIndex == RESERVED || registeredShardIndexes.contains(shardIndex);
  }

  private boolean needsAllKeys(int shardIndex) {
    return hasFilters(shardIndex) && getCounts(shardIndex).needsAllKeys();
  }

  private boolean needsHomeKeys(int shardIndex) {
    return hasFilters(shardIndex) && getCounts(shardIndex).needsHomeKeys();
  }

  int getHomeShard(int keyHash) {
    return KeyRegistration.getHomeShard(keyHash, sessionShardCount);
  }

  private KeyCounts getCounts(int shardIndex) {
    return countsByShard.computeIfAbsent(
        shardIndex,
        _ ->
            new KeyCounts(
                quota,
                Math.min(MAX_LISTED_HOME_KEY_COUNT, maxFilterBitCount / FILTER_BITS_PER_HOME_KEY)));
  }

  private void removeCountsIfEmpty(int shardIndex) {
    if (getCounts(shardIndex).isEmpty()) {
      countsByShard.remove(shardIndex);
    }
  }
}

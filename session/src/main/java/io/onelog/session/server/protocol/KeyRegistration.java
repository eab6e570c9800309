package io.onelog.session.server.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The record keys that a {@link Poll} asks for: all keys, or the implied ones and those of a {@link
 * KeyFilter}. A source keeps the filter between polls, so it is sent once and then extended.
 *
 * @param impliedShardIndexes in ascending order, session shards that get every key for which they
 *     are the {@link #getHomeShard home shard}
 * @param filterVersion the version of the filter that includes {@code addedKeyHashes}
 * @param filter null if the previous poll had the version before {@code addedKeyHashes}
 */
public record KeyRegistration(
    boolean acceptsAllKeys,
    int sessionShardCount,
    int[] impliedShardIndexes,
    FilterVersion filterVersion,
    @Nullable KeyFilter filter,
    int[] addedKeyHashes) {
  /** A filter that was built as {@code filterId}, after {@code addedKeyCount} additions. */
  public record FilterVersion(long filterId, int addedKeyCount) {}

  /**
   * Returns the session shard of a client whose id is the key with {@code keyHash}. Only efficiency
   * depends on that, because other subscribers of the key register it.
   */
  public static int getHomeShard(int keyHash, int sessionShardCount) {
    return keyHash % Math.max(1, sessionShardCount);
  }

  /** Returns the version to which {@link #addedKeyHashes} apply. */
  public FilterVersion getBaseVersion() {
    return new FilterVersion(
        filterVersion.filterId(), filterVersion.addedKeyCount() - addedKeyHashes.length);
  }

  public boolean impliesKey(int keyHash) {
    return Arrays.binarySearch(impliedShardIndexes, getHomeShard(keyHash, sessionShardCount)) >= 0;
  }
}

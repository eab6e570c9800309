package io.onelog.server.admin;

import io.onelog.core.ShardId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the progress of searches that span pages. The client gets a token as its next offset. The
 * token contains the start offset that results if the uncounted offsets have no gaps, so a node
 * without the progress starts there. Thread-safe.
 */
final class SuspendedSearches {
  /** A token's magnitude is below twice this value, so it is exact as a JSON number. */
  private static final long MIN_TOKEN_MAGNITUDE = 1L << 52;

  private static final int OFFSET_BITS = 46;
  private static final long MAX_TOKEN_OFFSET = (1L << OFFSET_BITS) - 1;
  private static final long SEQUENCE_COUNT = MIN_TOKEN_MAGNITUDE >> OFFSET_BITS;
  private static final int MAX_SEARCH_COUNT = 4096;

  private record Key(ShardId shardId, long token) {}

  private final SequencedMap<Key, TailOffsetSearch.Progress> searches = new LinkedHashMap<>();
  private long sequence;

  static boolean isToken(long offset) {
    return Long.highestOneBit(-offset) == MIN_TOKEN_MAGNITUDE;
  }

  static long decodeStartOffset(long token) {
    return -token & MAX_TOKEN_OFFSET;
  }

  /**
   * Returns the token that resumes the search, or {@code startOffset} if no token can contain it.
   * The oldest search may be evicted.
   */
  synchronized long saveProgress(
      ShardId shardId, long startOffset, TailOffsetSearch.Progress progress) {
    if (startOffset > MAX_TOKEN_OFFSET) {
      return startOffset;
    }
    sequence = (sequence + 1) % SEQUENCE_COUNT;
    long token = -(MIN_TOKEN_MAGNITUDE + (sequence << OFFSET_BITS) + startOffset);
    searches.put(new Key(shardId, token), progress);
    if (searches.size() > MAX_SEARCH_COUNT) {
      searches.pollFirstEntry();
    }
    return token;
  }

  synchronized TailOffsetSearch.@Nullable Progress removeProgress(ShardId shardId, long token) {
    return searches.remove(new Key(shardId, token));
  }
}

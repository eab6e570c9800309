package io.onelog.server.admin;

import io.onelog.core.ShardId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the progress of searches that span pages. The client gets a token as its next offset. The
 * token contains the requested record count, so a node without the progress starts the search
 * again. Thread-safe.
 */
final class SuspendedSearches {
  /** A token's magnitude is below twice this value, so it is exact as a JSON number. */
  private static final long MIN_TOKEN_MAGNITUDE = 1L << 52;

  private static final long MAX_TOKEN_RECORD_COUNT = (1L << Integer.SIZE) - 1;
  private static final int SEQUENCE_COUNT = 1 << 20;
  private static final int MAX_SEARCH_COUNT = 4096;

  private record Key(ShardId shardId, long token) {}

  private final SequencedMap<Key, TailOffsetSearch.Progress> searches = new LinkedHashMap<>();
  private long sequence;

  /** Returns how many records before the end a negative {@code offset} or a token requests. */
  static long decodeRecordCount(long offset) {
    boolean isToken = Long.highestOneBit(-offset) == MIN_TOKEN_MAGNITUDE;
    return isToken ? -offset & MAX_TOKEN_RECORD_COUNT : -1 - offset;
  }

  /** Returns the token that resumes the search. The oldest search may be evicted. */
  synchronized long saveProgress(
      ShardId shardId, long recordCount, TailOffsetSearch.Progress progress) {
    sequence = (sequence + 1) % SEQUENCE_COUNT;
    long token =
        -(MIN_TOKEN_MAGNITUDE
            + (sequence << Integer.SIZE)
            + Math.min(recordCount, MAX_TOKEN_RECORD_COUNT));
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

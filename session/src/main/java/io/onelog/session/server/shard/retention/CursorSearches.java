package io.onelog.session.server.shard.retention;

import io.onelog.core.ShardId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The cursors of one session shard whose search for expired messages is running. */
public final class CursorSearches {
  /** Each source may have this many, so that stalled ones do not stop the others. */
  private static final int RESERVED_COUNT_PER_SOURCE = 8;

  private static final class SourceSearches {
    final Set<Long> sessionIds = new HashSet<>();
    long progressNanos;
  }

  private final Map<ShardId, SourceSearches> searchesBySource = new HashMap<>();
  private int searchCount;

  public int getCount() {
    return searchCount;
  }

  /** Returns whether another search of {@code source} fits {@code maxCount} and the reserves. */
  public boolean hasRoom(ShardId source, long maxCount) {
    SourceSearches searches = searchesBySource.get(source);
    int sourceCount = searches == null ? 0 : searches.sessionIds.size();
    return sourceCount < RESERVED_COUNT_PER_SOURCE || searchCount + sourceCount < maxCount;
  }

  /** Returns whether {@code source} has searches, and none has ended since {@code sinceNanos}. */
  public boolean isStalled(ShardId source, long sinceNanos) {
    SourceSearches searches = searchesBySource.get(source);
    return searches != null && searches.progressNanos - sinceNanos < 0;
  }

  /** Returns false if the cursor's search is running already. */
  boolean addSearch(long sessionId, ShardId source, long nowNanos) {
    SourceSearches searches = searchesBySource.computeIfAbsent(source, _ -> new SourceSearches());
    if (searches.sessionIds.isEmpty()) {
      searches.progressNanos = nowNanos;
    }
    boolean isAdded = searches.sessionIds.add(sessionId);
    searchCount += isAdded ? 1 : 0;
    return isAdded;
  }

  void removeSearch(long sessionId, ShardId source, long nowNanos) {
    SourceSearches searches = Objects.requireNonNull(searchesBySource.get(source));
    searches.progressNanos = nowNanos;
    searches.sessionIds.remove(sessionId);
    searchCount--;
    if (searches.sessionIds.isEmpty()) {
      searchesBySource.remove(source);
    }
  }
}

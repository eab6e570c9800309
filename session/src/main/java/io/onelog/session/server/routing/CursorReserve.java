package io.onelog.session.server.routing;

import io.onelog.session.server.state.Backlog;
import java.util.Collection;

/**
 * Computes the memory that is reserved for the backlog cursors that routing may add for a filter.
 */
public final class CursorReserve {
  private CursorReserve() {}

  /**
   * Returns the cost of a cursor in each shard of {@code streams} in which {@code filter} can
   * match, except the first. A filter with one source therefore needs no reserve.
   */
  public static int estimateBytes(String filter, Collection<StreamInterest> streams) {
    String[] levels = StreamMatcher.splitLevels(filter);
    int totalBytes = 0;
    for (StreamInterest stream : streams) {
      StreamMatcher matcher = stream.getMatcher();
      if (matcher.overlapsFilter(levels)) {
        int sourceCount = matcher.findKeyText(filter, levels) == null ? stream.getShardCount() : 1;
        totalBytes += Backlog.STREAM_BYTES + sourceCount * Backlog.PACKED_CURSOR_BYTES;
      }
    }
    return Math.max(0, totalBytes - Backlog.STREAM_BYTES - Backlog.PACKED_CURSOR_BYTES);
  }
}

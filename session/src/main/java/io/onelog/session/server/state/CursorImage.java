package io.onelog.session.server.state;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A {@link BacklogCursor} in a snapshot. It names a filter by the index of its subscription,
 * because a session may have each of its filters in thousands of cursors.
 */
public record CursorImage(
    ShardId source, long offset, Map<Integer, Long> startOffsets, List<Scan> scans) {

  /** A {@link RetainedScan}. */
  public record Scan(
      int filterIndex,
      String afterTopic,
      long endOffset,
      @Since(ClusterVersion.V3) int shardCount) {}

  static List<CursorImage> listImages(
      Collection<BacklogCursor> cursors, List<ActiveSubscription> subscriptions) {
    Map<String, Integer> indexesByFilter = new HashMap<>();
    subscriptions.forEach(each -> indexesByFilter.put(each.getFilter(), indexesByFilter.size()));
    return cursors.stream().map(cursor -> createImage(cursor, indexesByFilter)).toList();
  }

  private static CursorImage createImage(
      BacklogCursor cursor, Map<String, Integer> indexesByFilter) {
    Map<Integer, Long> indexedOffsets = new LinkedHashMap<>();
    cursor
        .startOffsets()
        .forEach(
            (filter, start) ->
                indexedOffsets.put(requireNonNull(indexesByFilter.get(filter)), start));
    List<Scan> indexedScans = new ArrayList<>();
    for (RetainedScan scan : cursor.retainedScans().values()) {
      int filterIndex = requireNonNull(indexesByFilter.get(scan.filter()));
      indexedScans.add(
          new Scan(filterIndex, scan.afterTopic(), scan.endOffset(), scan.shardCount()));
    }
    return new CursorImage(cursor.source(), cursor.offset(), indexedOffsets, indexedScans);
  }

  BacklogCursor restoreCursor(List<ActiveSubscription> subscriptions) {
    BacklogCursor cursor = BacklogCursor.of(source, offset);
    for (Map.Entry<Integer, Long> start : startOffsets.entrySet()) {
      cursor =
          cursor.withStartOffset(subscriptions.get(start.getKey()).getFilter(), start.getValue());
    }
    for (Scan scan : scans) {
      String filter = subscriptions.get(scan.filterIndex()).getFilter();
      cursor =
          cursor.withScan(
              new RetainedScan(filter, scan.afterTopic(), scan.endOffset(), scan.shardCount()));
    }
    return cursor;
  }
}

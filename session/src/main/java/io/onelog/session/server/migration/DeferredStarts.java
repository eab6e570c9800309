package io.onelog.session.server.migration;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.session.server.state.MigrationAccess;
import io.onelog.session.server.state.RetainedScan;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Replays the subscriptions that commit dc5d4cc made while a stream shard was unavailable. Each
 * blocked its cursor with a scan, until a search had found its start. Such a scan becomes an
 * ordinary one, which is empty unless retained messages were requested. Without a logged result of
 * the search, the subscription starts at the offset that was known at its SUBACK, so it skips
 * nothing.
 */
final class DeferredStarts {
  /** A scan below this offset finds nothing. */
  static final long EMPTY_SCAN_OFFSET = 0;

  /** No topic has this name, so it distinguishes an empty scan from one that was requested. */
  static final String EMPTY_SCAN_TOPIC = "#";

  private record Key(long sessionId, String filter) {}

  private final SessionShardState state;

  /** By source, the routing position at which each unresolved subscription was made. */
  private final Map<Key, Map<ShardId, Long>> unresolvedOffsets = new HashMap<>();

  DeferredStarts(SessionShardState state) {
    this.state = state;
  }

  void addUnresolved(long sessionId, String filter, ShardId source, long offset) {
    unresolvedOffsets
        .computeIfAbsent(new Key(sessionId, filter), _ -> new HashMap<>())
        .put(source, offset);
  }

  void removeSubscription(long sessionId, String filter) {
    unresolvedOffsets.remove(new Key(sessionId, filter));
  }

  void deferStart(RetiredOperation.DeferStart defer) {
    String filter = defer.filter();
    defer
        .positionsBySource()
        .forEach(
            (source, position) -> {
              long offset =
                  requireNonNull(state.getCursors().get(source.streamId()))[source.index()];
              addUnresolved(defer.sessionId(), filter, source, offset);
              MigrationAccess.changeCursor(
                  state,
                  defer.sessionId(),
                  source,
                  (startOffsets, scans) -> {
                    startOffsets.put(filter, Math.max(offset, position.commitOffset()));
                    scans.putLast(
                        filter, new RetainedScan(filter, EMPTY_SCAN_TOPIC, EMPTY_SCAN_OFFSET));
                  });
            });
  }

  /** An unresolved scan keeps its position. */
  void startRetainedScan(SessionOperation.StartRetainedScan start) {
    String filter = start.filter();
    List<ShardId> otherSources = new ArrayList<>();
    for (ShardId source : start.sources()) {
      Long offset = getUnresolved(start.sessionId(), filter).get(source);
      if (offset == null) {
        otherSources.add(source);
      } else {
        MigrationAccess.changeCursor(
            state,
            start.sessionId(),
            source,
            (startOffsets, scans) -> {
              startOffsets.put(filter, offset);
              scans.put(filter, new RetainedScan(filter, "", offset));
            });
      }
    }
    state.apply(
        new SessionOperation.StartRetainedScan(
            start.sessionId(), start.callNumber(), filter, otherSources));
  }

  void resolveStart(RetiredOperation.ResolveStart resolve) {
    long sessionId = resolve.sessionId();
    MigrationAccess.changeCursor(
        state,
        sessionId,
        resolve.source(),
        (startOffsets, scans) -> {
          RetainedScan first = scans.pollFirstEntry().getValue();
          getUnresolved(sessionId, first.filter()).remove(resolve.source());
          startOffsets.put(first.filter(), resolve.offset());
          if (!first.afterTopic().equals(EMPTY_SCAN_TOPIC)) {
            List<RetainedScan> sorted = new ArrayList<>(scans.values());
            sorted.addFirst(new RetainedScan(first.filter(), "", resolve.offset()));
            sorted.sort(
                Comparator.comparingLong(
                    scan ->
                        getUnresolved(sessionId, scan.filter())
                            .getOrDefault(resolve.source(), scan.endOffset())));
            sorted.forEach(scan -> scans.putLast(scan.filter(), scan));
          }
        });
  }

  private Map<ShardId, Long> getUnresolved(long sessionId, String filter) {
    return unresolvedOffsets.getOrDefault(new Key(sessionId, filter), new HashMap<>());
  }
}

package io.onelog.session.server.routing;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.session.server.protocol.CommitOffsets;
import io.onelog.session.server.protocol.Poll;
import io.onelog.transport.Endpoint;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The {@link CommitOffsets} that the shard loops of this node have received. Thread-safe. */
final class AnnouncedOffsets {
  /** The epoch decides first, because an accepted loss lowers the offset. */
  private static final Comparator<CommitOffsets.Position> BY_RECENCY =
      Comparator.comparingInt(CommitOffsets.Position::leaderEpoch)
          .thenComparingLong(CommitOffsets.Position::offset);

  private record Announcement(long offset, long expiryNanos) {}

  private final long validityNanos;
  private final NavigableMap<ShardId, CommitOffsets.Position> latestPositions = new TreeMap<>();

  private final Map<Endpoint, NavigableMap<ShardId, Announcement>> announcementsBySender =
      new HashMap<>();

  AnnouncedOffsets(Duration roundInterval) {

    validityNanos = roundInterval.toNanos() * (CommitOffsets.ROUNDS_PER_REPETITION + 1);
  }

  synchronized void recordOffsets(Endpoint sender, CommitOffsets message, long nowNanos) {
    long expiryNanos = nowNanos + validityNanos;
    NavigableMap<ShardId, Announcement> announcements =
        announcementsBySender.computeIfAbsent(sender, _ -> new TreeMap<>());
    message
        .positions()
        .forEach(
            (source, position) -> {
              recordPosition(source, position);

              announcements.put(source, new Announcement(position.offset(), expiryNanos));
            });
  }

  synchronized void recordPosition(ShardId source, CommitOffsets.Position position) {
    latestPositions.merge(source, position, BinaryOperator.maxBy(BY_RECENCY));
  }

  /** Returns the latest known commit offset of {@code source}, or {@link Poll#NO_OFFSET}. */
  synchronized long getLatestOffset(ShardId source) {
    CommitOffsets.Position position = latestPositions.get(source);
    return position == null ? Poll.NO_OFFSET : position.offset();
  }

  /**
   * Returns the offset up to which {@code node} can serve {@code source} now, or {@link
   * Poll#NO_OFFSET}.
   */
  synchronized long getReadableOffset(Endpoint node, ShardId source, long nowNanos) {
    Announcement announcement =
        announcementsBySender.getOrDefault(node, Collections.emptyNavigableMap()).get(source);
    return announcement == null || nowNanos >= announcement.expiryNanos()
        ? Poll.NO_OFFSET
        : announcement.offset();
  }

  synchronized void onDisconnected(Endpoint peer) {
    announcementsBySender.remove(peer);
  }

  /** Visits one shard of each stream that still exists. */
  synchronized void removeDeletedStreams(ClusterMetadata metadata) {
    for (ShardId first = latestPositions.ceilingKey(new ShardId(0, 0)); first != null; ) {
      ShardId end = new ShardId(first.streamId() + 1, 0);
      if (metadata.isStreamDeleted(first.streamId())) {
        removeShards(first, end);
      }
      first = latestPositions.ceilingKey(end);
    }
  }

  private void removeShards(ShardId first, ShardId end) {
    latestPositions.subMap(first, end).clear();

    announcementsBySender
        .values()
        .forEach(announcements -> announcements.subMap(first, end).clear());
  }
}

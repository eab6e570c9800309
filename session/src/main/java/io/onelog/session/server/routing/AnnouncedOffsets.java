package io.onelog.session.server.routing;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.session.server.protocol.CommitOffsets;
import io.onelog.session.server.protocol.Poll;
import io.onelog.session.server.protocol.StartPosition;
import io.onelog.transport.Endpoint;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;

/** The {@link CommitOffsets} that this node has received. */
final class AnnouncedOffsets {
  /** The epoch decides first, because an accepted loss lowers the offset. */
  private static final Comparator<CommitOffsets.Position> BY_RECENCY =
      Comparator.comparingInt(CommitOffsets.Position::leaderEpoch)
          .thenComparingLong(CommitOffsets.Position::offset);

  private record Announcement(long offset, long expiryNanos) {}

  private final EventLoop loop;
  private final long validityNanos;
  private final Map<ShardId, CommitOffsets.Position> latestPositions = new HashMap<>();

  /** Omits routed offsets, whose epoch is the metadata's and may follow an accepted loss. */
  private final Map<ShardId, CommitOffsets.Position> announcedPositions = new HashMap<>();

  private final Map<Endpoint, Map<ShardId, Announcement>> announcementsBySender = new HashMap<>();

  AnnouncedOffsets(EventLoop loop, Duration roundInterval) {
    this.loop = loop;
    validityNanos = roundInterval.toNanos() * (CommitOffsets.ROUNDS_PER_REPETITION + 1);
  }

  void recordOffsets(Endpoint sender, CommitOffsets message) {
    long expiryNanos = loop.getMonotonicNanos() + validityNanos;
    Map<ShardId, Announcement> announcements =
        announcementsBySender.computeIfAbsent(sender, _ -> new HashMap<>());
    message
        .positions()
        .forEach(
            (source, position) -> {
              recordPosition(source, position);
              announcedPositions.merge(source, position, BinaryOperator.maxBy(BY_RECENCY));
              announcements.put(source, new Announcement(position.offset(), expiryNanos));
            });
  }

  StartPosition getStartPosition(ShardId source) {
    CommitOffsets.Position position = announcedPositions.get(source);
    return position == null
        ? new StartPosition(0, 0)
        : new StartPosition(position.leaderEpoch(), position.offset());
  }

  void recordPosition(ShardId source, CommitOffsets.Position position) {
    latestPositions.merge(source, position, BinaryOperator.maxBy(BY_RECENCY));
  }

  /** Returns the latest known commit offset of {@code source}, or {@link Poll#NO_OFFSET}. */
  long getLatestOffset(ShardId source) {
    CommitOffsets.Position position = latestPositions.get(source);
    return position == null ? Poll.NO_OFFSET : position.offset();
  }

  /**
   * Returns the offset up to which {@code node} can serve {@code source} now, or {@link
   * Poll#NO_OFFSET}.
   */
  long getReadableOffset(Endpoint node, ShardId source) {
    Announcement announcement = announcementsBySender.getOrDefault(node, Map.of()).get(source);
    return announcement == null || loop.getMonotonicNanos() >= announcement.expiryNanos()
        ? Poll.NO_OFFSET
        : announcement.offset();
  }

  void onDisconnected(Endpoint peer) {
    announcementsBySender.remove(peer);
  }

  void removeDeletedStreams(ClusterMetadata metadata) {
    latestPositions.keySet().removeIf(source -> metadata.isStreamDeleted(source.streamId()));
    announcedPositions.keySet().retainAll(latestPositions.keySet());
    announcementsBySender
        .values()
        .forEach(announcements -> announcements.keySet().retainAll(latestPositions.keySet()));
  }
}

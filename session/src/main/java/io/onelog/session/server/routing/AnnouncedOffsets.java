package io.onelog.session.server.routing;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import io.onelog.session.server.protocol.CommitOffsets;
import io.onelog.session.server.protocol.Poll;
import io.onelog.session.server.protocol.StartTime;
import io.onelog.transport.Endpoint;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;

/** The {@link CommitOffsets} that this node has received. */
final class AnnouncedOffsets {
  /** The epoch decides first, because an accepted loss lowers the offset. */
  private static final Comparator<CommitOffsets.Position> BY_RECENCY =
      Comparator.comparingInt(CommitOffsets.Position::leaderEpoch)
          .thenComparingLong(CommitOffsets.Position::offset);

  /** NTP changes the rate of each of two clocks by at most 0.05%. */
  private static final long MILLIS_PER_DRIFT_MILLI = 1000;

  /** The monotonic clock of the leader of {@code leaderEpoch}, and this node's at the receipt. */
  private record LeaderClock(int leaderEpoch, long leaderMillis, long receivedMillis) {
    /** Returns a lower bound, which also allows for the rounding of both local times. */
    long estimateMillis(long nowMillis) {
      long elapsedMillis = nowMillis - receivedMillis - 1;
      return leaderMillis + elapsedMillis - Math.ceilDiv(elapsedMillis, MILLIS_PER_DRIFT_MILLI);
    }
  }

  private record Announcement(long offset, long expiryNanos) {}

  private final EventLoop loop;
  private final long validityNanos;
  private final Map<ShardId, CommitOffsets.Position> latestPositions = new HashMap<>();
  private final Map<ShardId, LeaderClock> leaderClocks = new HashMap<>();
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
              announcements.put(source, new Announcement(position.offset(), expiryNanos));
            });
    recordLeaderClocks(message);
  }

  private void recordLeaderClocks(CommitOffsets message) {
    long nowMillis = loop.getClock().getMonotonicMillis();
    for (ShardId source : message.ledShards()) {
      int epoch = Objects.requireNonNull(message.positions().get(source)).leaderEpoch();
      leaderClocks.merge(
          source,
          new LeaderClock(epoch, message.monotonicMillis(), nowMillis),
          (known, added) -> added.leaderEpoch() < known.leaderEpoch() ? known : added);
    }
  }

  /** Returns the current time in the terms of {@code source}, whose metadata is {@code shard}. */
  StartTime getStartTime(ShardId source, ShardInfo shard, Duration maxClockSkew) {
    ClusterClock clock = loop.getClock();
    LeaderClock leader = leaderClocks.get(source);
    return new StartTime(
        leader == null ? 0 : leader.leaderEpoch(),
        leader == null ? 0 : leader.estimateMillis(clock.getMonotonicMillis()),
        shard.hasLeader() ? shard.leaderEpoch() : shard.leaderEpoch() - 1,
        clock.getTimeMillis(),
        clock.getAgreedMillis() - maxClockSkew.toMillis());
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
    leaderClocks.keySet().retainAll(latestPositions.keySet());
    announcementsBySender
        .values()
        .forEach(announcements -> announcements.keySet().retainAll(latestPositions.keySet()));
  }
}

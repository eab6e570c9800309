package io.onelog.server.api;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.UnreadRecords;
import io.onelog.replication.RetentionHold;
import io.onelog.server.admin.QueryResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A consumer group in {@code GET /v1/groups}.
 *
 * @param lag the records that it has yet to read in all shards of its streams; null if a shard's
 *     leader did not answer, or as in {@link ClusterSnapshot#countRecords}
 * @param isProtected whether it is established, and so does not expire while it holds a stream
 * @param releasedStreams those of {@code streams} in which it does not hold retention
 * @param heldRecords the expired records that retention keeps for it
 * @param offsets null in a listing
 */
public record GroupView(
    String id,
    int generation,
    List<QueryResult.MemberReport> members,
    List<String> streams,
    boolean isProtected,
    List<String> releasedStreams,
    @Nullable Long lag,
    long heldRecords,
    @Nullable List<Position> offsets) {
  /** A group's committed offset in one shard, which is -1 if it has none. */
  public record Position(
      String stream, int shard, long offset, @Nullable Long endOffset, @Nullable Long lag) {}

  /** The expired records of one stream that a group or an MQTT client keeps from deletion. */
  public record StreamHold(
      String stream, String holder, int shardCount, long heldRecords, long heldBytes) {}

  /** The body of {@code GET /v1/groups}. */
  public record Listing(List<GroupView> groups, List<StreamHold> retentionHolds) {}

  /** Omits the names and offsets of other streams. The totals still include them. */
  GroupView filterStreams(Predicate<String> filter) {
    return new GroupView(
        id,
        generation,
        members,
        streams.stream().filter(filter).toList(),
        isProtected,
        releasedStreams.stream().filter(filter).toList(),
        lag,
        heldRecords,
        offsets == null
            ? null
            : offsets.stream().filter(position -> filter.test(position.stream())).toList());
  }

  static Listing describeGroups(ClusterSnapshot snapshot, List<GroupView> groups) {
    Map<List<String>, StreamHold> holds = new LinkedHashMap<>();
    for (RetentionHold hold : snapshot.listRetentionHolds()) {
      String stream = snapshot.getStreamName(hold.shardId().streamId());
      holds.merge(
          List.of(stream, hold.holder()),
          new StreamHold(stream, hold.holder(), 1, hold.getHeldRecordCount(), hold.heldBytes()),
          (sum, added) ->
              new StreamHold(
                  stream,
                  sum.holder(),
                  sum.shardCount() + 1,
                  sum.heldRecords() + added.heldRecords(),
                  sum.heldBytes() + added.heldBytes()));
    }
    return new Listing(groups, List.copyOf(holds.values()));
  }

  static GroupView describeGroup(
      ClusterSnapshot snapshot, QueryResult.GroupReport group, boolean includesOffsets) {
    List<Position> positions = new ArrayList<>();
    Map<ShardId, Long> offsets = new TreeMap<>(group.offsets());
    Set<Integer> releasedStreamIds = new TreeSet<>(group.protection().releasedStreamIds());
    for (StreamInfo stream : listStreamsOfUnusedGroup(snapshot, group)) {
      releasedStreamIds.add(stream.id());
      for (int index = 0; index < stream.getShardCount(); index++) {
        offsets.put(new ShardId(stream.id(), index), -1L);
      }
    }
    offsets.forEach(
        (shardId, offset) -> {
          QueryResult.ReplicaReport leader = snapshot.findLeader(shardId);
          positions.add(
              new Position(
                  snapshot.getStreamName(shardId.streamId()),
                  shardId.index(),
                  offset,
                  leader == null ? null : leader.commitOffset(),
                  leader == null
                      ? null
                      : snapshot.countRecords(leader, offset, leader.commitOffset())));
        });
    return new GroupView(
        group.groupId(),
        group.generation(),
        group.members(),
        positions.stream().map(Position::stream).distinct().toList(),
        !group.protection().isProvisional(),
        releasedStreamIds.stream().map(snapshot::getStreamName).toList(),
        Totals.sumIfKnown(positions, Position::lag),
        snapshot.listRetentionHolds().stream()
            .filter(hold -> hold.holder().equals(UnreadRecords.formatGroupHolder(group.groupId())))
            .mapToLong(RetentionHold::getHeldRecordCount)
            .sum(),
        includesOffsets ? positions : null);
  }

  /**
   * Returns the subscriptions of a group whose members left before its first commit. Before cluster
   * version 5 it holds no retention, so its report has no shards, but it has yet to read all
   * records of these streams.
   */
  private static List<StreamInfo> listStreamsOfUnusedGroup(
      ClusterSnapshot snapshot, QueryResult.GroupReport group) {
    if (!group.members().isEmpty() || !group.offsets().isEmpty()) {
      return List.of();
    }
    return group.protection().subscribedStreamNames().stream()
        .map(snapshot.getMetadata()::getStreamByName)
        .filter(Objects::nonNull)
        .toList();
  }
}

package io.onelog.kafka.group;

import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.StreamInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.protocol.types.Struct;

/**
 * Finds when a classic group needs a rebalance because a split has moved its keys to shards that no
 * member reads. librdkafka would otherwise notice them only at its next periodic metadata refresh.
 */
final class SplitDetector {
  /** An assignor may leave shards out, so each split causes at most this many rebalances. */
  private static final int MAX_REBALANCE_COUNT = 3;

  /** The repair of an assignment that a rebalance has left without the children. */
  private enum Phase {
    IDLE,
    /** The leader has assigned from cached metadata, which clients refresh after a disconnect. */
    DISCONNECT_DUE,
    DISCONNECTED,
    /** The leader has reconnected, so its next heartbeat follows its metadata refresh. */
    RECONNECTED,
    REBALANCE_DUE
  }

  private record Split(int streamId, int shardCount) {}

  private final MetadataClient client;
  private final String groupId;
  private final Map<Split, Integer> rebalanceCounts = new HashMap<>();
  private Phase phase = Phase.IDLE;
  private long checkedVersion;

  SplitDetector(MetadataClient client, String groupId) {
    this.client = client;
    this.groupId = groupId;
  }

  /** The group must be stable, so that its saved assignment is current. */
  boolean isRebalanceDue() {
    long version = client.getMetadata().getVersion();
    if (version == checkedVersion && phase != Phase.REBALANCE_DUE) {
      return false;
    }
    checkedVersion = version;
    List<Split> splits = listUnassignedSplits();
    if (splits.isEmpty()) {
      phase = Phase.IDLE;
      return false;
    }
    if (phase == Phase.REBALANCE_DUE || !rebalanceCounts.keySet().containsAll(splits)) {
      phase = Phase.IDLE;
      // The next assignment needs a check too, and changes no metadata.
      checkedVersion = 0;
      splits.forEach(split -> rebalanceCounts.merge(split, 1, Integer::sum));
      return true;
    }
    phase = phase == Phase.IDLE ? Phase.DISCONNECT_DUE : phase;
    return false;
  }

  /**
   * Notes a heartbeat of the stable group's leader, and returns whether to close its connection.
   */
  boolean pollLeaderDisconnect() {
    boolean isDue = phase == Phase.DISCONNECT_DUE;
    phase =
        switch (phase) {
          case IDLE -> Phase.IDLE;
          case DISCONNECT_DUE -> Phase.DISCONNECTED;
          case DISCONNECTED -> Phase.RECONNECTED;
          case RECONNECTED, REBALANCE_DUE -> Phase.REBALANCE_DUE;
        };
    return isDue;
  }

  /** Returns the splits whose children no member reads, and which may cause another rebalance. */
  private List<Split> listUnassignedSplits() {
    GroupInfo group = client.getGroups().getGroup(groupId);
    if (group == null || !group.membership().protocolType().equals(ConsumerGroup.PROTOCOL_TYPE)) {
      return List.of();
    }
    List<Split> splits = new ArrayList<>();
    for (int streamId : group.getOffsetTable().listStreamIds()) {
      StreamInfo stream = client.getMetadata().getStream(streamId);
      if (stream == null || !hasCompleteSplit(stream)) {
        continue;
      }
      Split split = new Split(streamId, stream.getShardCount());
      if (rebalanceCounts.getOrDefault(split, 0) < MAX_REBALANCE_COUNT) {
        int maxIndex = findMaxAssignedIndex(group.membership(), stream.name());
        if (maxIndex >= 0 && maxIndex < stream.growthSteps().getLast().previousCount()) {
          splits.add(split);
        } else {
          rebalanceCounts.put(split, MAX_REBALANCE_COUNT);
        }
      }
    }
    return splits;
  }

  private static boolean hasCompleteSplit(StreamInfo stream) {
    return !stream.growthSteps().isEmpty()
        && stream.growthSteps().getLast().isSplit()
        && !stream.getRouting().isSplitting();
  }

  /** Returns -1 if no member has a partition of {@code topic}. */
  private static int findMaxAssignedIndex(GroupMembership membership, String topic) {
    return membership.members().stream()
        .map(
            member ->
                ClassicSubscriptions.decodeStruct(
                    ConsumerProtocolAssignment.SCHEMA_0, member.assignment()))
        .filter(Objects::nonNull)
        .flatMap(assignment -> Stream.of(assignment.getArray("assigned_partitions")))
        .map(Struct.class::cast)
        .filter(assigned -> assigned.getString("topic").equals(topic))
        .flatMap(assigned -> Stream.of(assigned.getArray("partitions")))
        .mapToInt(Integer.class::cast)
        .reduce(-1, Math::max);
  }
}

package io.onelog.kafka.group;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.StreamInfo;
import java.util.HashMap;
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
  private final MetadataClient client;
  private final String groupId;

  /** An assignor may leave shards out, so each split causes at most one rebalance. */
  private final Map<Integer, Integer> checkedCountsByStreamId = new HashMap<>();

  private long checkedVersion;

  SplitDetector(MetadataClient client, String groupId) {
    this.client = client;
    this.groupId = groupId;
  }

  /** The group must be stable, so that its saved assignment is current. */
  boolean isRebalanceDue() {
    ClusterMetadata metadata = client.getMetadata();
    GroupInfo group =
        metadata.getVersion() == checkedVersion ? null : client.getGroups().getGroup(groupId);
    checkedVersion = metadata.getVersion();
    if (group == null || !group.membership().protocolType().equals(ConsumerGroup.PROTOCOL_TYPE)) {
      return false;
    }
    boolean isDue = false;
    for (int streamId : group.getOffsetTable().listStreamIds()) {
      StreamInfo stream = metadata.getStream(streamId);
      if (stream != null && hasNewSplit(stream)) {
        int maxIndex = findMaxAssignedIndex(group.membership(), stream.name());
        isDue |= maxIndex >= 0 && maxIndex < stream.growthSteps().getLast().previousCount();
      }
    }
    return isDue;
  }

  private boolean hasNewSplit(StreamInfo stream) {
    return !stream.growthSteps().isEmpty()
        && stream.growthSteps().getLast().isSplit()
        && !stream.getRouting().isSplitting()
        && !Objects.equals(
            checkedCountsByStreamId.put(stream.id(), stream.getShardCount()),
            stream.getShardCount());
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

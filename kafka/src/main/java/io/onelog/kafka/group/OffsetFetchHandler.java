package io.onelog.kafka.group;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.StreamInfo;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Serves OffsetFetch on any node. A barrier first brings the local copy up to date. An isolated
 * node refuses, because a majority may have committed later offsets, and the consumer would then
 * process records again.
 */
final class OffsetFetchHandler {
  private static final int FIRST_VERSION_WITH_GROUP_LIST = 8;
  private static final CommittedOffset NO_OFFSET = new CommittedOffset(-1, -1, "");

  /** Beyond this many offsets, a response leaves its remaining groups to the client's retry. */
  private static final int MAX_RESPONSE_OFFSETS = 32_000;

  private final GroupCoordinator coordinator;
  private final ClusterView cluster;
  private final ErrorCounter errors;

  OffsetFetchHandler(GroupCoordinator coordinator, ClusterView cluster, ErrorCounter errors) {
    this.coordinator = coordinator;
    this.cluster = cluster;
    this.errors = errors;
  }

  void registerApis(ApiRegistry registry) {
    registry.register(OffsetFetchRequestData.class, 9, ApiKeys.OFFSET_FETCH, this::handleFetch);
  }

  private void handleFetch(KafkaRequest request, OffsetFetchRequestData body) {

    cluster.synchronizeMetadata(isCurrent -> respond(request, body, isCurrent));
  }

  private void respond(KafkaRequest request, OffsetFetchRequestData body, boolean isCurrent) {
    if (request.getVersion() < FIRST_VERSION_WITH_GROUP_LIST) {
      OffsetFetchResponseGroup result =
          describeGroup(toGroupRequest(body), body.requireStable(), isCurrent);
      request.respond(toSingleGroupResponse(result));
      return;
    }
    // Each group is described once, so that a small request cannot multiply a large answer.
    Map<String, OffsetFetchResponseGroup> results = new LinkedHashMap<>();
    int offsetCount = 0;
    for (OffsetFetchRequestGroup group : body.groups()) {
      if (!results.containsKey(group.groupId())) {
        OffsetFetchResponseGroup result =
            offsetCount < MAX_RESPONSE_OFFSETS
                ? describeGroup(group, body.requireStable(), isCurrent)
                : new OffsetFetchResponseGroup()
                    .setGroupId(group.groupId())
                    .setErrorCode(errors.recordError(Errors.COORDINATOR_LOAD_IN_PROGRESS));
        results.put(group.groupId(), result);
        offsetCount += result.topics().stream().mapToInt(topic -> topic.partitions().size()).sum();
      }
    }
    request.respond(new OffsetFetchResponseData().setGroups(List.copyOf(results.values())));
  }

  private OffsetFetchResponseGroup describeGroup(
      OffsetFetchRequestGroup query, boolean requiresStable, boolean isCurrent) {
    GroupInfo group = cluster.getClient().getGroups().getGroup(query.groupId());
    Map<ShardId, CommittedOffset> offsets = group == null ? Map.of() : group.offsets();
    OffsetFetchResponseGroup result = new OffsetFetchResponseGroup().setGroupId(query.groupId());
    for (Map.Entry<String, Set<Integer>> topic : listPartitions(query, offsets).entrySet()) {
      OffsetFetchResponseTopics topicResult =
          new OffsetFetchResponseTopics().setName(topic.getKey());
      result.topics().add(topicResult);
      for (int index : topic.getValue()) {
        ShardId shardId = cluster.findShardId(topic.getKey(), index);
        if (requiresStable && group != null && shardId != null && group.hasStagedOffset(shardId)) {
          topicResult
              .partitions()
              .add(
                  describeOffset(index, NO_OFFSET)
                      .setErrorCode(errors.recordError(Errors.UNSTABLE_OFFSET_COMMIT)));
          continue;
        }
        CommittedOffset offset =
            shardId == null
                ? NO_OFFSET
                : raiseToBase(shardId, offsets.getOrDefault(shardId, NO_OFFSET));
        topicResult.partitions().add(describeOffset(index, offset));
      }
    }
    if (!isCurrent) {
      coordinator.recordRefusal(query.groupId());
      short errorCode = errors.recordError(Errors.COORDINATOR_NOT_AVAILABLE);
      result.setErrorCode(errorCode);
      for (OffsetFetchResponseTopics topic : result.topics()) {
        topic
            .partitions()
            .replaceAll(
                partition ->
                    describeOffset(partition.partitionIndex(), NO_OFFSET).setErrorCode(errorCode));
      }
    }
    return result;
  }

  /** A waiting offset stays, because it identifies the group's fetches. */
  private CommittedOffset raiseToBase(ShardId shardId, CommittedOffset offset) {
    return cluster.mustWaitForParent(shardId, offset.offset(), /* isReadCommitted= */ false)
        ? offset
        : offset.raiseToBase(cluster.getMetadata().getBaseOffset(shardId));
  }

  /** Returns the distinct partitions of {@code query}; if it names none, all that have offsets. */
  private Map<String, Set<Integer>> listPartitions(
      OffsetFetchRequestGroup query, Map<ShardId, CommittedOffset> offsets) {
    Map<String, Set<Integer>> partitions = new LinkedHashMap<>();
    if (query.topics() != null) {
      for (OffsetFetchRequestTopics topic : query.topics()) {
        partitions
            .computeIfAbsent(topic.name(), _ -> new LinkedHashSet<>())
            .addAll(topic.partitionIndexes());
      }
      return partitions;
    }
    for (ShardId shardId : offsets.keySet()) {
      StreamInfo stream = cluster.getMetadata().getStream(shardId.streamId());
      if (stream != null) {
        partitions.computeIfAbsent(stream.name(), _ -> new LinkedHashSet<>()).add(shardId.index());
      }
    }
    return partitions;
  }

  private static OffsetFetchResponsePartitions describeOffset(int index, CommittedOffset offset) {
    return new OffsetFetchResponsePartitions()
        .setPartitionIndex(index)
        .setCommittedOffset(offset.offset())
        .setCommittedLeaderEpoch(offset.leaderEpoch())
        .setMetadata(offset.metadata());
  }

  private static OffsetFetchRequestGroup toGroupRequest(OffsetFetchRequestData body) {
    OffsetFetchRequestGroup group = new OffsetFetchRequestGroup().setGroupId(body.groupId());
    if (body.topics() == null) {
      return group.setTopics(null);
    }
    for (OffsetFetchRequestTopic topic : body.topics()) {
      group
          .topics()
          .add(
              new OffsetFetchRequestTopics()
                  .setName(topic.name())
                  .setPartitionIndexes(topic.partitionIndexes()));
    }
    return group;
  }

  private static OffsetFetchResponseData toSingleGroupResponse(OffsetFetchResponseGroup group) {
    OffsetFetchResponseData response =
        new OffsetFetchResponseData().setErrorCode(group.errorCode());
    for (OffsetFetchResponseTopics topic : group.topics()) {
      OffsetFetchResponseTopic topicResult = new OffsetFetchResponseTopic().setName(topic.name());
      response.topics().add(topicResult);
      for (OffsetFetchResponsePartitions partition : topic.partitions()) {
        topicResult
            .partitions()
            .add(
                new OffsetFetchResponsePartition()
                    .setPartitionIndex(partition.partitionIndex())
                    .setCommittedOffset(partition.committedOffset())
                    .setCommittedLeaderEpoch(partition.committedLeaderEpoch())
                    .setMetadata(partition.metadata())
                    .setErrorCode(partition.errorCode()));
      }
    }
    return response;
  }
}

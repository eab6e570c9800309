package io.onelog.simulation.client.kafka;

import io.onelog.simulation.cluster.ClusterShape;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.utils.Utils;

/** Builds the requests of both group protocols. A classic leader assigns round-robin. */
record GroupRequests(String groupId) {
  private static final String PROTOCOL_NAME = "roundrobin";
  private static final int SESSION_TIMEOUT_MS = 6_000;
  private static final int REBALANCE_TIMEOUT_MS = 3_000;

  JoinGroupRequestData createJoin(String memberId) {
    var subscription = new ConsumerPartitionAssignor.Subscription(ClusterShape.TOPICS);
    JoinGroupRequestData request =
        new JoinGroupRequestData()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
            .setSessionTimeoutMs(SESSION_TIMEOUT_MS)
            .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MS);
    request
        .protocols()
        .add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName(PROTOCOL_NAME)
                .setMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(subscription))));
    return request;
  }

  /**
   * The request assigns {@code partitions} if {@code joined} lists members, as the leader's does.
   */
  SyncGroupRequestData createSync(JoinGroupResponseData joined, List<TopicPartition> partitions) {
    SyncGroupRequestData request =
        new SyncGroupRequestData()
            .setGroupId(groupId)
            .setMemberId(joined.memberId())
            .setGenerationId(joined.generationId())
            .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
            .setProtocolName(PROTOCOL_NAME);
    int memberCount = joined.members().size();
    for (int memberIndex = 0; memberIndex < memberCount; memberIndex++) {
      List<TopicPartition> assigned = new ArrayList<>();
      for (int index = memberIndex; index < partitions.size(); index += memberCount) {
        assigned.add(partitions.get(index));
      }
      request
          .assignments()
          .add(
              new SyncGroupRequestData.SyncGroupRequestAssignment()
                  .setMemberId(joined.members().get(memberIndex).memberId())
                  .setAssignment(
                      Utils.toArray(
                          ConsumerProtocol.serializeAssignment(
                              new ConsumerPartitionAssignor.Assignment(assigned)))));
    }
    return request;
  }

  static List<TopicPartition> readAssignment(SyncGroupResponseData response) {
    return ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(response.assignment()))
        .partitions();
  }

  HeartbeatRequestData createHeartbeat(String memberId, int generation) {
    return new HeartbeatRequestData()
        .setGroupId(groupId)
        .setMemberId(memberId)
        .setGenerationId(generation);
  }

  /** Returns a KIP-848 heartbeat with every field set. Epoch 0 joins. */
  ConsumerGroupHeartbeatRequestData createConsumerHeartbeat(
      String memberId, int memberEpoch, List<TopicPartition> owned, Map<String, Uuid> topicIds) {
    List<ConsumerGroupHeartbeatRequestData.TopicPartitions> topics = new ArrayList<>();
    topicIds.forEach(
        (name, topicId) -> {
          List<Integer> indexes =
              owned.stream()
                  .filter(partition -> partition.topic().equals(name))
                  .map(TopicPartition::partition)
                  .toList();
          if (!indexes.isEmpty()) {
            topics.add(
                new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                    .setTopicId(topicId)
                    .setPartitions(indexes));
          }
        });
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(groupId)
        .setMemberId(memberId)
        .setMemberEpoch(memberEpoch)
        .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MS)
        .setSubscribedTopicNames(ClusterShape.TOPICS)
        .setTopicPartitions(topics);
  }

  static List<TopicPartition> readAssignment(
      ConsumerGroupHeartbeatResponseData.Assignment assignment, Map<String, Uuid> topicIds) {
    List<TopicPartition> partitions = new ArrayList<>();
    topicIds.forEach(
        (name, topicId) ->
            assignment.topicPartitions().stream()
                .filter(topic -> topic.topicId().equals(topicId))
                .flatMap(topic -> topic.partitions().stream())
                .sorted()
                .forEach(index -> partitions.add(new TopicPartition(name, index))));
    return partitions;
  }

  OffsetFetchRequestData createOffsetFetch(List<TopicPartition> partitions) {
    Map<String, OffsetFetchRequestData.OffsetFetchRequestTopic> topics = new TreeMap<>();
    for (TopicPartition partition : partitions) {
      topics
          .computeIfAbsent(
              partition.topic(),
              name -> new OffsetFetchRequestData.OffsetFetchRequestTopic().setName(name))
          .partitionIndexes()
          .add(partition.partition());
    }
    return new OffsetFetchRequestData().setGroupId(groupId).setTopics(List.copyOf(topics.values()));
  }

  OffsetCommitRequestData createCommit(
      String memberId, int generation, Map<TopicPartition, Long> offsets) {
    Map<String, OffsetCommitRequestData.OffsetCommitRequestTopic> topics = new TreeMap<>();
    offsets.forEach(
        (partition, offset) ->
            topics
                .computeIfAbsent(
                    partition.topic(),
                    name -> new OffsetCommitRequestData.OffsetCommitRequestTopic().setName(name))
                .partitions()
                .add(
                    new OffsetCommitRequestData.OffsetCommitRequestPartition()
                        .setPartitionIndex(partition.partition())
                        .setCommittedOffset(offset)));
    return new OffsetCommitRequestData()
        .setGroupId(groupId)
        .setMemberId(memberId)
        .setGenerationIdOrMemberEpoch(generation)
        .setTopics(List.copyOf(topics.values()));
  }
}

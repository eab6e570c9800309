package io.onelog.kafka.group;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.protocol.RegexCheck;
import io.onelog.metadata.StreamInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Serves ConsumerGroupHeartbeat and ConsumerGroupDescribe. */
final class ConsumerGroupHandler {
  private static final byte CONSUMER_MEMBER_TYPE = 1;
  private static final int MAX_RACK_ID_LENGTH = 255;

  private final GroupCoordinator coordinator;
  private final GroupConfig config;
  private final ClusterView cluster;
  private final ErrorCounter errors;
  private final RandomGenerator random;

  ConsumerGroupHandler(
      GroupCoordinator coordinator,
      GroupConfig config,
      ClusterView cluster,
      ErrorCounter errors,
      RandomGenerator random) {
    this.coordinator = coordinator;
    this.config = config;
    this.cluster = cluster;
    this.errors = errors;
    this.random = random;
  }

  void registerApis(ApiRegistry registry) {
    registry.register(
        ConsumerGroupHeartbeatRequestData.class,
        1,
        ApiKeys.CONSUMER_GROUP_HEARTBEAT,
        this::handleHeartbeat);
    registry.register(
        ConsumerGroupDescribeRequestData.class,
        1,
        ApiKeys.CONSUMER_GROUP_DESCRIBE,
        this::handleDescribe);
  }

  private void handleHeartbeat(KafkaRequest request, ConsumerGroupHeartbeatRequestData body) {
    Set<ShardId> owned = readOwnedShards(body);
    String memberId =
        body.memberId().isEmpty()
            ? new UUID(random.nextLong(), random.nextLong()).toString()
            : body.memberId();
    ConsumerHeartbeat heartbeat =
        new ConsumerHeartbeat(
            body,
            memberId,
            request.getClientId(),
            request.getClientHost(),
            request.getUserName(),
            owned,
            reply ->
                coordinator.confirmError(
                    body.groupId(),
                    reply.error(),
                    error -> respond(request, body.groupId(), memberId, reply, error)));
    Errors error = checkHeartbeat(heartbeat);
    if (error != Errors.NONE) {
      heartbeat.refuse(error);
      return;
    }
    ConsumerGroup group = coordinator.loadGroup(body.groupId(), ConsumerGroup.class);
    if (group == null) {
      heartbeat.refuse(
          body.memberEpoch() == 0
              ? coordinator.selectProtocolError(body.groupId(), Errors.GROUP_ID_NOT_FOUND)
              : Errors.UNKNOWN_MEMBER_ID);
    } else if (!cluster.getClient().isControllerReachable()) {
      group.confirmMember(heartbeat);
    } else if (!heartbeat.hasSubscription()
        || coordinator.tryReserveBytes(
            body.groupId(), heartbeat.userName(), heartbeat.measureBytes())) {
      group.handleHeartbeat(heartbeat);

    } else {
      heartbeat.refuse(
          body.memberEpoch() == 0
              ? Errors.GROUP_MAX_SIZE_REACHED
              : Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }
  }

  private Errors checkHeartbeat(ConsumerHeartbeat heartbeat) {
    ConsumerGroupHeartbeatRequestData body = heartbeat.body();
    if (!GroupCoordinator.isValidGroupId(body.groupId())
        || body.memberEpoch() < ConsumerMember.DEPARTED_EPOCH
        || (body.memberEpoch() == 0
            && (!heartbeat.hasSubscription() || body.rebalanceTimeoutMs() < 0))
        || (body.rackId() != null && body.rackId().length() > MAX_RACK_ID_LENGTH)
        || (body.subscribedTopicNames() != null
            && body.subscribedTopicNames().stream().mapToLong(String::length).sum()
                > config.maxSubscriptionBytes())) {
      return Errors.INVALID_REQUEST;
    }
    if (body.serverAssignor() != null && Assignor.findByName(body.serverAssignor()) == null) {
      return Errors.UNSUPPORTED_ASSIGNOR;
    }
    if (body.subscribedTopicRegex() != null
        && !RegexCheck.isValidRegex(body.subscribedTopicRegex())) {
      return Errors.INVALID_REGULAR_EXPRESSION;
    }
    Errors error = coordinator.checkHeartbeat(body.groupId(), heartbeat.memberId());
    return error == Errors.NONE && !coordinator.hasCapacityFor(body.groupId(), heartbeat.userName())
        ? Errors.GROUP_MAX_SIZE_REACHED
        : error;
  }

  private @Nullable Set<ShardId> readOwnedShards(ConsumerGroupHeartbeatRequestData body) {
    if (body.topicPartitions() == null) {
      return null;
    }
    Set<ShardId> owned = new HashSet<>();
    for (var topic : body.topicPartitions()) {
      // A topic id ends with the stream id. A deleted stream counts too: a client that got its
      // successor in the same step would keep its position, which it stores by name.
      int streamId = (int) topic.topicId().getLeastSignificantBits();
      topic.partitions().forEach(index -> owned.add(new ShardId(streamId, index)));
    }
    return owned;
  }

  private void respond(
      KafkaRequest request,
      String groupId,
      String memberId,
      ConsumerHeartbeat.Reply reply,
      Errors error) {
    ConsumerGroupHeartbeatResponseData response =
        new ConsumerGroupHeartbeatResponseData().setErrorCode(errors.recordError(error));
    if (error == Errors.NONE) {
      response
          .setMemberId(memberId)
          .setMemberEpoch(reply.memberEpoch())
          .setHeartbeatIntervalMs((int) config.consumerHeartbeatInterval().toMillis());
    } else if (error == Errors.GROUP_ID_NOT_FOUND) {
      response.setErrorMessage(
          "the group has members with group.protocol=classic; stop them before others join with group.protocol=consumer");
    } else if (error == Errors.COORDINATOR_NOT_AVAILABLE) {
      coordinator.recordRefusal(groupId);
    }
    if (reply.assignment() != null) {
      response.setAssignment(
          new ConsumerGroupHeartbeatResponseData.Assignment()
              .setTopicPartitions(
                  groupByTopic(
                      reply.assignment(),
                      (stream, indexes) ->
                          new ConsumerGroupHeartbeatResponseData.TopicPartitions()
                              .setTopicId(ClusterView.getTopicId(stream))
                              .setPartitions(indexes))));
    }
    request.respond(response);
  }

  private void handleDescribe(KafkaRequest request, ConsumerGroupDescribeRequestData body) {
    cluster.synchronizeMetadata(
        isCurrent ->
            request.respond(
                new ConsumerGroupDescribeResponseData()
                    .setGroups(
                        body.groupIds().stream()
                            .distinct()
                            .map(groupId -> describeGroup(groupId, isCurrent))
                            .toList())));
  }

  private DescribedGroup describeGroup(String groupId, boolean isCurrent) {
    DescribedGroup result = new DescribedGroup().setGroupId(groupId);
    Errors error = coordinator.checkCoordinator(groupId, isCurrent);
    if (error != Errors.NONE) {
      return result.setErrorCode(errors.recordError(error));
    }
    if (!(coordinator.findGroup(groupId) instanceof ConsumerGroup group)) {
      // The client goes on with DescribeGroups, so this is not counted as an error.
      return result
          .setErrorCode(Errors.GROUP_ID_NOT_FOUND.code())
          .setErrorMessage("there is no such group in the consumer protocol");
    }
    for (ConsumerMember member : group.getMembers()) {
      result
          .members()
          .add(
              new ConsumerGroupDescribeResponseData.Member()
                  .setMemberId(member.id)
                  .setInstanceId(member.instanceId)
                  .setRackId(member.rackId)
                  .setMemberEpoch(member.epoch)
                  .setClientId(member.clientId)
                  .setClientHost("/" + member.clientHost)
                  .setSubscribedTopicNames(member.subscription.names())
                  .setSubscribedTopicRegex(member.subscription.regex())
                  .setAssignment(describeShards(member.assigned))
                  .setTargetAssignment(describeShards(member.target))
                  .setMemberType(CONSUMER_MEMBER_TYPE));
    }
    return result
        .setGroupState(group.getState().getWireName())
        .setGroupEpoch(group.getEpoch())
        .setAssignmentEpoch(group.getEpoch())
        .setAssignorName(Assignor.selectAssignor(group.getMembers()).getWireName());
  }

  private ConsumerGroupDescribeResponseData.Assignment describeShards(Collection<ShardId> shards) {
    return new ConsumerGroupDescribeResponseData.Assignment()
        .setTopicPartitions(
            groupByTopic(
                shards,
                (stream, indexes) ->
                    new ConsumerGroupDescribeResponseData.TopicPartitions()
                        .setTopicId(ClusterView.getTopicId(stream))
                        .setTopicName(stream.name())
                        .setPartitions(indexes)));
  }

  /** Converts the shards of each stream that still exists. */
  private <T> List<T> groupByTopic(
      Collection<ShardId> shards, BiFunction<StreamInfo, List<Integer>, T> converter) {
    Map<Integer, List<Integer>> indexesByStreamId = new TreeMap<>();
    shards.forEach(
        shard ->
            indexesByStreamId
                .computeIfAbsent(shard.streamId(), _ -> new ArrayList<>())
                .add(shard.index()));
    List<T> topics = new ArrayList<>();
    indexesByStreamId.forEach(
        (streamId, indexes) -> {
          StreamInfo stream = cluster.getMetadata().getStream(streamId);
          if (stream != null) {
            topics.add(converter.apply(stream, indexes));
          }
        });
    return topics;
  }
}

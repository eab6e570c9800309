package io.onelog.kafka.access;

import static io.onelog.kafka.access.Guards.describeOperations;
import static io.onelog.kafka.access.Guards.isGroupAllowed;
import static io.onelog.kafka.access.Guards.isStreamAllowed;
import static io.onelog.kafka.access.Guards.removeDenied;
import static io.onelog.metadata.access.AccessOperation.DESCRIBE;
import static io.onelog.metadata.access.AccessOperation.MANAGE;
import static io.onelog.metadata.access.AccessOperation.READ;
import static java.util.Objects.requireNonNullElse;

import io.onelog.kafka.cluster.TopicDirectory;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.access.Resource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;

/** Guards the APIs that find, join, list and delete consumer groups. */
final class GroupGuards {
  private static final byte GROUP_KEY_TYPE = 0;
  private static final int FIRST_VERSION_WITH_KEY_LIST = 4;

  private final Guards guards;
  private final TopicDirectory directory;

  GroupGuards(Guards guards, TopicDirectory directory) {
    this.guards = guards;
    this.directory = directory;
  }

  void registerGuards(ApiRegistry registry) {
    registry.registerGuard(FindCoordinatorRequestData.class, this::guardFindCoordinator);
    registerMemberGuard(
        registry,
        JoinGroupRequestData.class,
        JoinGroupRequestData::groupId,
        code -> new JoinGroupResponseData().setErrorCode(code));
    registerMemberGuard(
        registry,
        SyncGroupRequestData.class,
        SyncGroupRequestData::groupId,
        code -> new SyncGroupResponseData().setErrorCode(code));
    registerMemberGuard(
        registry,
        HeartbeatRequestData.class,
        HeartbeatRequestData::groupId,
        code -> new HeartbeatResponseData().setErrorCode(code));
    registerMemberGuard(
        registry,
        LeaveGroupRequestData.class,
        LeaveGroupRequestData::groupId,
        code -> new LeaveGroupResponseData().setErrorCode(code));
    registry.registerGuard(ConsumerGroupHeartbeatRequestData.class, this::guardConsumerHeartbeat);
    registry.registerGuard(ConsumerGroupDescribeRequestData.class, this::guardConsumerDescribe);
    registry.registerGuard(DescribeGroupsRequestData.class, this::guardDescribeGroups);
    registry.registerGuard(ListGroupsRequestData.class, (request, _) -> guardListGroups(request));
    registry.registerGuard(DeleteGroupsRequestData.class, this::guardDeleteGroups);
  }

  private <T extends ApiMessage> void registerMemberGuard(
      ApiRegistry registry,
      Class<T> bodyType,
      Function<T, String> getGroupId,
      Function<Short, ApiMessage> createRefusal) {
    registry.registerGuard(
        bodyType,
        (request, body) -> {
          if (!isGroupAllowed(request, READ, getGroupId.apply(body))) {
            request.respond(createRefusal.apply(guards.denyGroup(request)));
          }
        });
  }

  /** The handler refuses the types other than groups and transactional ids. */
  private void guardFindCoordinator(KafkaRequest request, FindCoordinatorRequestData body) {
    Predicate<String> isAllowed =
        key ->
            body.keyType() == GROUP_KEY_TYPE
                ? isGroupAllowed(request, DESCRIBE, key)
                : Guards.isTransactionAllowed(request, DESCRIBE, key);
    Supplier<Short> denial =
        () ->
            body.keyType() == GROUP_KEY_TYPE
                ? guards.denyGroup(request)
                : guards.denyTransaction(request);
    if (request.getVersion() < FIRST_VERSION_WITH_KEY_LIST && !isAllowed.test(body.key())) {
      request.respond(
          new FindCoordinatorResponseData()
              .setErrorCode(denial.get())
              .setErrorMessage(null)
              .setNodeId(-1)
              .setPort(-1));
      return;
    }
    List<String> denied = removeDenied(body.coordinatorKeys(), isAllowed);
    request.editResponse(
        FindCoordinatorResponseData.class,
        response -> {
          for (String key : denied) {
            response
                .coordinators()
                .add(
                    new Coordinator()
                        .setKey(key)
                        .setErrorCode(denial.get())
                        .setErrorMessage(null)
                        .setNodeId(-1)
                        .setPort(-1));
          }
        });
  }

  private void guardConsumerHeartbeat(
      KafkaRequest request, ConsumerGroupHeartbeatRequestData body) {
    List<String> names = requireNonNullElse(body.subscribedTopicNames(), List.of());
    if (!isGroupAllowed(request, READ, body.groupId())) {
      request.respond(
          new ConsumerGroupHeartbeatResponseData().setErrorCode(guards.denyGroup(request)));
    } else if (!names.stream().allMatch(name -> isStreamAllowed(request, DESCRIBE, name))) {
      request.respond(
          new ConsumerGroupHeartbeatResponseData().setErrorCode(guards.denyTopic(request)));
    }
  }

  private void guardConsumerDescribe(KafkaRequest request, ConsumerGroupDescribeRequestData body) {
    List<String> denied =
        removeDenied(body.groupIds(), groupId -> isGroupAllowed(request, DESCRIBE, groupId));
    request.editResponse(
        ConsumerGroupDescribeResponseData.class,
        response -> {
          response.setGroups(new ArrayList<>(response.groups()));
          for (var group : response.groups()) {
            group.members().forEach(member -> removeHiddenTopics(request, member));
            if (body.includeAuthorizedOperations()) {
              group.setAuthorizedOperations(
                  describeOperations(request, Resource.GROUP, group.groupId()));
            }
          }
          for (String groupId : denied) {
            response
                .groups()
                .add(
                    new ConsumerGroupDescribeResponseData.DescribedGroup()
                        .setGroupId(groupId)
                        .setErrorCode(guards.denyGroup(request)));
          }
        });
  }

  private void removeHiddenTopics(
      KafkaRequest request, ConsumerGroupDescribeResponseData.Member member) {
    member.setSubscribedTopicNames(
        member.subscribedTopicNames().stream()
            .filter(name -> isStreamAllowed(request, DESCRIBE, name))
            .toList());
    for (var assignment : List.of(member.assignment(), member.targetAssignment())) {
      assignment.topicPartitions().removeIf(topic -> isHidden(request, topic.topicId()));
    }
  }

  private boolean isHidden(KafkaRequest request, Uuid topicId) {
    StreamInfo stream = directory.findStream(topicId);
    return stream != null && !isStreamAllowed(request, DESCRIBE, stream.name());
  }

  private void guardDescribeGroups(KafkaRequest request, DescribeGroupsRequestData body) {
    List<String> denied =
        removeDenied(body.groups(), groupId -> isGroupAllowed(request, DESCRIBE, groupId));
    request.editResponse(
        DescribeGroupsResponseData.class,
        response -> {
          response.setGroups(new ArrayList<>(response.groups()));
          if (body.includeAuthorizedOperations()) {
            for (var group : response.groups()) {
              group.setAuthorizedOperations(
                  describeOperations(request, Resource.GROUP, group.groupId()));
            }
          }
          for (String groupId : denied) {
            response
                .groups()
                .add(
                    new DescribeGroupsResponseData.DescribedGroup()
                        .setGroupId(groupId)
                        .setErrorCode(guards.denyGroup(request)));
          }
        });
  }

  private static void guardListGroups(KafkaRequest request) {
    request.editResponse(
        ListGroupsResponseData.class,
        response ->
            response
                .groups()
                .removeIf(group -> !isGroupAllowed(request, DESCRIBE, group.groupId())));
  }

  private void guardDeleteGroups(KafkaRequest request, DeleteGroupsRequestData body) {
    List<String> denied =
        removeDenied(body.groupsNames(), groupId -> isGroupAllowed(request, MANAGE, groupId));
    request.editResponse(
        DeleteGroupsResponseData.class,
        response -> {
          for (String groupId : denied) {
            response
                .results()
                .add(
                    new DeletableGroupResult()
                        .setGroupId(groupId)
                        .setErrorCode(guards.denyGroup(request)));
          }
        });
  }
}

package io.onelog.kafka.group;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.GroupMember;
import io.onelog.metadata.GroupMembership;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Serves DescribeGroups, ListGroups, DeleteGroups and OffsetDelete. */
final class GroupAdminHandler {
  private static final String CLASSIC_GROUP_TYPE = "classic";
  private static final String CONSUMER_GROUP_TYPE = "consumer";
  private static final String NONEXISTENT_GROUP_STATE = "Dead";

  private final GroupCoordinator coordinator;
  private final ClusterView cluster;
  private final ErrorCounter errors;

  GroupAdminHandler(GroupCoordinator coordinator, ClusterView cluster, ErrorCounter errors) {
    this.coordinator = coordinator;
    this.cluster = cluster;
    this.errors = errors;
  }

  void registerApis(ApiRegistry registry) {
    registry.register(
        DescribeGroupsRequestData.class, 5, ApiKeys.DESCRIBE_GROUPS, this::handleDescribeGroups);
    registry.register(ListGroupsRequestData.class, 5, ApiKeys.LIST_GROUPS, this::handleListGroups);
    registry.register(
        DeleteGroupsRequestData.class, 2, ApiKeys.DELETE_GROUPS, this::handleDeleteGroups);
    registry.register(
        OffsetDeleteRequestData.class, 0, ApiKeys.OFFSET_DELETE, this::handleDeleteOffsets);
  }

  private void handleDescribeGroups(KafkaRequest request, DescribeGroupsRequestData body) {
    cluster.synchronizeMetadata(
        isCurrent ->
            request.respond(
                new DescribeGroupsResponseData()
                    .setGroups(
                        body.groups().stream()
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
    if (!(coordinator.findGroup(groupId) instanceof ClassicGroup group)) {
      return result.setGroupState(NONEXISTENT_GROUP_STATE);
    }
    GroupMembership membership = group.getMembership();
    boolean isStable = group.getState() == GroupState.STABLE;
    for (GroupMember member : membership.members()) {
      DescribedGroupMember described =
          new DescribedGroupMember()
              .setMemberId(member.memberId())
              .setGroupInstanceId(member.instanceId())
              .setClientId(member.clientId())
              .setClientHost("/" + member.clientHost());
      if (isStable) {
        described.setMemberMetadata(member.subscription()).setMemberAssignment(member.assignment());
      }
      result.members().add(described);
    }
    return result
        .setGroupState(group.getState().getWireName())
        .setProtocolType(membership.protocolType())
        .setProtocolData(isStable ? membership.protocolName() : "");
  }

  private void handleListGroups(KafkaRequest request, ListGroupsRequestData body) {
    cluster.synchronizeMetadata(isCurrent -> listGroups(request, body, isCurrent));
  }

  private void listGroups(KafkaRequest request, ListGroupsRequestData body, boolean isCurrent) {
    ListGroupsResponseData response = new ListGroupsResponseData();
    if (!isCurrent) {
      request.respond(response.setErrorCode(errors.recordError(Errors.COORDINATOR_NOT_AVAILABLE)));
      return;
    }
    Predicate<String> stateFilter = createFilter(body.statesFilter());
    Predicate<String> typeFilter = createFilter(body.typesFilter());
    for (String groupId : coordinator.listGroupIds()) {
      CoordinatedGroup group = coordinator.loadGroup(groupId);
      String type = group instanceof ClassicGroup ? CLASSIC_GROUP_TYPE : CONSUMER_GROUP_TYPE;
      if (stateFilter.test(group.getState().getWireName()) && typeFilter.test(type)) {
        response
            .groups()
            .add(
                new ListedGroup()
                    .setGroupId(groupId)
                    .setProtocolType(group.getMembership().protocolType())
                    .setGroupState(group.getState().getWireName())
                    .setGroupType(type));
      }
    }
    request.respond(response);
  }

  /** Returns a case-insensitive filter. An empty list accepts everything. */
  private static Predicate<String> createFilter(List<String> acceptedValues) {
    Set<String> accepted = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    accepted.addAll(acceptedValues);
    return value -> accepted.isEmpty() || accepted.contains(value);
  }

  private void handleDeleteGroups(KafkaRequest request, DeleteGroupsRequestData body) {
    confirmAbsentGroups(body.groupsNames(), isCurrent -> deleteGroups(request, body, isCurrent));
  }

  private void deleteGroups(KafkaRequest request, DeleteGroupsRequestData body, boolean isCurrent) {
    // A client may wait exactly a session timeout for the last member to expire.
    coordinator.checkTimeouts();
    DeleteGroupsResponseData response = new DeleteGroupsResponseData();
    CompletionCounter completion = new CompletionCounter(() -> request.respond(response));
    for (String groupId : new LinkedHashSet<>(body.groupsNames())) {
      DeletableGroupResult result = new DeletableGroupResult().setGroupId(groupId);
      response.results().add(result);
      Errors error = checkExistingGroup(groupId, isCurrent);
      if (error == Errors.NONE && coordinator.loadGroup(groupId).getState() != GroupState.EMPTY) {
        error = Errors.NON_EMPTY_GROUP;
      }
      result.setErrorCode(errors.recordError(error));
      if (error == Errors.NONE) {
        submitCommand(new Command.DeleteGroup(groupId), completion, result::setErrorCode);
      }
    }
    completion.seal();
  }

  private void handleDeleteOffsets(KafkaRequest request, OffsetDeleteRequestData body) {
    confirmAbsentGroups(
        List.of(body.groupId()), isCurrent -> deleteOffsets(request, body, isCurrent));
  }

  private void deleteOffsets(
      KafkaRequest request, OffsetDeleteRequestData body, boolean isCurrent) {
    OffsetDeleteResponseData response = new OffsetDeleteResponseData();
    Errors groupError = checkExistingGroup(body.groupId(), isCurrent);
    Set<String> subscribedTopics =
        groupError == Errors.NONE
            ? coordinator.loadGroup(body.groupId()).listSubscribedTopics()
            : Set.of();
    if (groupError != Errors.NONE || subscribedTopics == null) {
      Errors error = groupError == Errors.NONE ? Errors.NON_EMPTY_GROUP : groupError;
      request.respond(response.setErrorCode(errors.recordError(error)));
      return;
    }
    List<ShardId> shardIds = new ArrayList<>();
    for (OffsetDeleteRequestTopic topic : body.topics()) {
      OffsetDeleteResponseTopic topicResult = new OffsetDeleteResponseTopic().setName(topic.name());
      response.topics().add(topicResult);
      for (OffsetDeleteRequestPartition partition : topic.partitions()) {
        ShardId shardId = cluster.findShardId(topic.name(), partition.partitionIndex());
        Errors error = Errors.NONE;
        if (shardId == null) {
          error = Errors.UNKNOWN_TOPIC_OR_PARTITION;
        } else if (subscribedTopics.contains(topic.name())) {
          error = Errors.GROUP_SUBSCRIBED_TO_TOPIC;
        } else {
          shardIds.add(shardId);
        }
        topicResult
            .partitions()
            .add(
                new OffsetDeleteResponsePartition()
                    .setPartitionIndex(partition.partitionIndex())
                    .setErrorCode(errors.recordError(error)));
      }
    }
    CompletionCounter completion = new CompletionCounter(() -> request.respond(response));
    submitCommand(
        new Command.DeleteOffsets(body.groupId(), shardIds),
        completion,
        errorCode ->
            response.setErrorCode(
                errorCode == Errors.NONE.code() && cluster.containsDeletedShard(shardIds)
                    ? errors.recordError(Errors.COORDINATOR_LOAD_IN_PROGRESS)
                    : errorCode));
    completion.seal();
  }

  /** Known groups need no barrier, because the controller validates the command that follows. */
  private void confirmAbsentGroups(List<String> groupIds, Consumer<Boolean> callback) {
    if (groupIds.stream().allMatch(coordinator::hasGroup)) {
      callback.accept(true);
    } else {
      cluster.synchronizeMetadata(callback);
    }
  }

  private Errors checkExistingGroup(String groupId, boolean isCurrent) {
    Errors error = coordinator.checkCoordinator(groupId, isCurrent && !coordinator.isIsolated());
    return error == Errors.NONE && !coordinator.hasGroup(groupId)
        ? Errors.GROUP_ID_NOT_FOUND
        : error;
  }

  private void submitCommand(
      Command command, CompletionCounter completion, Consumer<Short> errorCodeConsumer) {
    completion.startOperation();
    cluster
        .getClient()
        .submit(
            command,
            result -> {
              errorCodeConsumer.accept(errors.recordError(toError(result)));
              completion.completeOperation();
            });
  }

  private static Errors toError(CommandResult result) {
    return switch (result.status()) {
      case OK -> Errors.NONE;
      case NOT_FOUND -> Errors.GROUP_ID_NOT_FOUND;
      case GROUP_NOT_EMPTY -> Errors.NON_EMPTY_GROUP;
      default -> Errors.COORDINATOR_NOT_AVAILABLE;
    };
  }
}

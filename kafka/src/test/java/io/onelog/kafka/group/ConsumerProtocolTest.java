package io.onelog.kafka.group;

import static io.onelog.kafka.testing.Requests.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.Command;
import io.onelog.metadata.StreamInfo;
import io.onelog.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConsumerProtocolTest {
  private static final Duration SESSION_TIMEOUT = GroupConfig.DEFAULT.consumerSessionTimeout();
  private static final int REBALANCE_TIMEOUT_MS = 10_000;

  private final KafkaCluster cluster = new KafkaCluster();
  private Uuid topicId = ClusterView.getTopicId(cluster.getStream());
  private final Client first = new Client("first", null);
  private final Client second = new Client("second", null);
  private int coordinatorId = GroupClient.findCoordinator(cluster, 0);

  /** A member that adopts each assignment at once, and reports it in its next heartbeat. */
  private final class Client {
    final ConsumerGroupHeartbeatRequestData request;
    List<Integer> partitions = List.of();
    int committedPartitionIndex;

    Client(String memberId, String instanceId) {
      request =
          new ConsumerGroupHeartbeatRequestData()
              .setGroupId(GroupClient.GROUP_ID)
              .setMemberId(memberId)
              .setInstanceId(instanceId)
              .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MS)
              .setSubscribedTopicNames(List.of(KafkaCluster.TOPIC));
    }

    Errors sendHeartbeat() {
      request.setTopicPartitions(
          List.of(
              new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                  .setTopicId(topicId)
                  .setPartitions(partitions)));
      ConsumerGroupHeartbeatResponseData response = callCoordinator(request, 1);
      if (response.errorCode() == 0) {
        request.setMemberEpoch(response.memberEpoch());
      }
      if (response.assignment() != null) {
        partitions =
            response.assignment().topicPartitions().stream()
                .flatMap(topic -> topic.partitions().stream())
                .toList();
      }
      return Errors.forCode(response.errorCode());
    }

    long fetchOffset() {
      var topic =
          new OffsetFetchRequestData.OffsetFetchRequestTopics()
              .setName(KafkaCluster.TOPIC)
              .setPartitionIndexes(List.of(0));
      var group =
          new OffsetFetchRequestData.OffsetFetchRequestGroup()
              .setGroupId(request.groupId())
              .setMemberId(request.memberId())
              .setMemberEpoch(request.memberEpoch())
              .setTopics(List.of(topic));
      OffsetFetchResponseData response =
          callCoordinator(new OffsetFetchRequestData().setGroups(List.of(group)), 9);
      return response
          .groups()
          .getFirst()
          .topics()
          .getFirst()
          .partitions()
          .getFirst()
          .committedOffset();
    }

    Errors commitOffset(int epoch) {
      return commitOffset(epoch, -1);
    }

    Errors commitWithLeaderEpoch() {
      return commitOffset(
          request.memberEpoch(), cluster.getStream().shards().getFirst().leaderEpoch());
    }

    Errors commitOffset(int epoch, int leaderEpoch) {
      var topic =
          new OffsetCommitRequestData.OffsetCommitRequestTopic()
              .setName(KafkaCluster.TOPIC)
              .setPartitions(
                  List.of(
                      new OffsetCommitRequestData.OffsetCommitRequestPartition()
                          .setPartitionIndex(committedPartitionIndex)
                          .setCommittedOffset(42)
                          .setCommittedLeaderEpoch(leaderEpoch)));
      OffsetCommitResponseData response =
          callCoordinator(
              new OffsetCommitRequestData()
                  .setGroupId(GroupClient.GROUP_ID)
                  .setMemberId(request.memberId())
                  .setGenerationIdOrMemberEpoch(epoch)
                  .setTopics(List.of(topic)),
              9);
      return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldMovePartitionOnlyAfterItsOwnerHasGivenItUp(boolean crashesCoordinator) {
    first.sendHeartbeat();
    second.sendHeartbeat();
    first.sendHeartbeat();
    if (crashesCoordinator) {
      replaceCoordinator();
    }
    assertThat(second.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(first.partitions).containsExactly(0, 1);
    assertThat(second.partitions).isEmpty();
    assertThat(first.commitOffset(1)).isEqualTo(Errors.NONE);

    first.sendHeartbeat();
    second.sendHeartbeat();

    assertThat(second.partitions).containsExactly(2);
    assertThat(first.request.memberEpoch()).isEqualTo(2);
    assertThat(first.commitOffset(1)).isEqualTo(Errors.NONE);
    first.committedPartitionIndex = 2;
    assertThat(first.commitOffset(1)).isEqualTo(Errors.STALE_MEMBER_EPOCH);
  }

  @Test
  void shouldRepeatAssignmentAfterLostResponseButFenceOlderEpochs() {
    first.sendHeartbeat();
    second.sendHeartbeat();
    first.sendHeartbeat();
    first.sendHeartbeat();

    first.request.setMemberEpoch(1);
    assertThat(first.sendHeartbeat()).isEqualTo(Errors.NONE);
    first.request.setMemberEpoch(1);
    first.partitions = List.of(0, 1, 2);
    assertThat(first.sendHeartbeat()).isEqualTo(Errors.FENCED_MEMBER_EPOCH);
  }

  @Test
  void shouldExpelMemberThatDoesNotGiveUpPartitionInTime() {
    first.sendHeartbeat();
    second.sendHeartbeat();
    first.sendHeartbeat();

    cluster.runFor(Duration.ofMillis(REBALANCE_TIMEOUT_MS + 1_000));

    assertThat(first.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    second.sendHeartbeat();
    assertThat(second.partitions).containsExactly(0, 1, 2);
  }

  @Test
  void shouldFenceMemberWhoseEpochRecursInGroupThatWasCreatedAgain() {
    first.sendHeartbeat();
    cluster.runFor(SESSION_TIMEOUT.plusSeconds(1));
    callCoordinator(new DeleteGroupsRequestData().setGroupsNames(List.of(GroupClient.GROUP_ID)), 2);

    second.sendHeartbeat();

    assertThat(second.request.memberEpoch()).isEqualTo(first.request.memberEpoch());
    assertThat(second.partitions).containsExactly(0, 1, 2);
    assertThat(first.commitOffset(first.request.memberEpoch())).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(first.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void shouldKeepPartitionsOfStaticMemberForItsSuccessor() {
    Client old = new Client("old", "instance");
    Client successor = new Client("new", "instance");
    old.sendHeartbeat();
    assertThat(successor.sendHeartbeat()).isEqualTo(Errors.UNRELEASED_INSTANCE_ID);
    old.request.setMemberEpoch(ConsumerMember.DEPARTED_EPOCH);
    old.sendHeartbeat();

    successor.sendHeartbeat();

    assertThat(successor.partitions).containsExactly(0, 1, 2);
    assertThat(successor.request.memberEpoch()).isEqualTo(1);
  }

  @Test
  void shouldSwitchProtocolsOnlyWhileGroupIsEmpty() {
    first.sendHeartbeat();
    GroupClient classic = new GroupClient(cluster, "classic");
    JoinGroupResponseData refused = callCoordinator(classic.createJoin(), 9);
    assertError(refused.errorCode(), Errors.INCONSISTENT_GROUP_PROTOCOL);
    cluster.runFor(SESSION_TIMEOUT.plusSeconds(1));

    JoinGroupResponseData joined = callCoordinator(classic.createJoin(), 9);

    assertError(joined.errorCode(), Errors.NONE);
    assertThat(second.sendHeartbeat()).isEqualTo(Errors.GROUP_ID_NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldConfirmMembershipWithoutQuorum(boolean restartsSurvivor) {
    first.sendHeartbeat();
    cluster.crashAllExcept(coordinatorId);
    if (restartsSurvivor) {
      cluster.crashNode(coordinatorId);
      cluster.restartNode(coordinatorId);
      cluster.runFor(Duration.ofSeconds(5));
    }

    assertThat(first.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(second.sendHeartbeat()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({
    "read.*, NONE, 3",
    "read, NONE, 0",
    "r[a-z]{7}|[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12}, NONE, 3",
    "(abcdefghijklmnopqrstuvwxyz){1000}, INVALID_REGULAR_EXPRESSION, 0",
    "(, INVALID_REGULAR_EXPRESSION, 0",
    "((a{999}){999}){999}, INVALID_REGULAR_EXPRESSION, 0"
  })
  void shouldResolvePatternOnTheServer(String regex, Errors expectedError, int expectedCount) {
    first.request.setSubscribedTopicNames(null).setSubscribedTopicRegex(regex);

    assertThat(first.sendHeartbeat()).isEqualTo(expectedError);
    assertThat(first.partitions).isEmpty();
    cluster.runFor(Duration.ofSeconds(1));
    first.sendHeartbeat();
    assertThat(first.partitions).hasSize(expectedCount);
  }

  @Test
  void shouldRefuseOnlyNewMemberIfGroupIsTooLargeToSave() {
    List<String> longNames =
        IntStream.range(0, 1_000).mapToObj(index -> "x".repeat(240) + index).toList();
    first.sendHeartbeat();
    second.sendHeartbeat();
    Client newcomer = null;
    for (int index = 0; newcomer == null; index++) {
      Client client = new Client("member" + index, null);
      client.request.setSubscribedTopicNames(longNames);
      newcomer = client.sendHeartbeat() == Errors.GROUP_MAX_SIZE_REACHED ? client : null;
    }
    List<SimulatedProcess> otherVoters =
        IntStream.range(0, KafkaCluster.NODE_COUNT)
            .filter(nodeId -> nodeId != coordinatorId)
            .mapToObj(cluster::getProcess)
            .toList();
    first.request.setSubscribedTopicNames(List.of("other"));
    second.request.setSubscribedTopicNames(List.of("other"));

    // The second and the third heartbeat share the save that follows the first one's.
    otherVoters.forEach(SimulatedProcess::pause);
    List<WireClient.Call<ConsumerGroupHeartbeatResponseData>> calls = new ArrayList<>();
    for (Client client : List.of(first, second, newcomer)) {
      calls.add(cluster.connect(coordinatorId).send(client.request, 1));
      cluster.runFor(Duration.ofMillis(20));
    }
    otherVoters.forEach(SimulatedProcess::resume);

    assertThat(calls)
        .extracting(call -> Errors.forCode(call.awaitResponse().errorCode()))
        .containsExactly(
            Errors.NONE, Errors.COORDINATOR_NOT_AVAILABLE, Errors.GROUP_MAX_SIZE_REACHED);
  }

  @Test
  void shouldKeepAssignmentWhileNewCoordinatorMatchesExpensivePatterns() {
    List<Client> clients = new ArrayList<>();
    for (int index = 0; index <= 32; index++) {
      Client client = new Client("member" + index, null);
      String regex = index == 31 ? "z{1000}|read.*" : "x{1000}y{1000}" + index;
      client.request.setSubscribedTopicNames(null).setSubscribedTopicRegex(regex);
      assertThat(client.sendHeartbeat())
          .isEqualTo(index < 32 ? Errors.NONE : Errors.GROUP_MAX_SIZE_REACHED);
      clients.add(client);
    }
    Client owner = clients.get(31);
    cluster.runFor(Duration.ofSeconds(1));
    owner.sendHeartbeat();
    int epoch = owner.request.memberEpoch();

    replaceCoordinator();

    assertThat(owner.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(owner.partitions).containsExactly(0, 1, 2);
    assertThat(owner.request.memberEpoch()).isEqualTo(epoch);
  }

  @Test
  void shouldStartOneEpochForAllMembersOfLeaveRequest() {
    LeaveGroupRequestData leave = new LeaveGroupRequestData().setGroupId(GroupClient.GROUP_ID);
    for (int index = 0; index < 10; index++) {
      new Client("member" + index, null).sendHeartbeat();
      leave.members().add(new LeaveGroupRequestData.MemberIdentity().setMemberId("member" + index));
    }
    first.sendHeartbeat();
    int epoch = first.request.memberEpoch();

    callCoordinator(leave, 5);
    first.sendHeartbeat();

    assertThat(first.request.memberEpoch()).isEqualTo(epoch + 1);
    assertThat(first.partitions).containsExactly(0, 1, 2);
  }

  /** Java 4.0 to 4.2 acknowledge the new topic in the background, and keep their position. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void shouldSkipNothingIfMemberCommitsOldPositionInRecreatedTopic(
      boolean losesCoordinator, boolean fetchesOffsetAgain) {
    first.sendHeartbeat();
    first.fetchOffset();
    if (losesCoordinator) {
      replaceCoordinator();
      first.sendHeartbeat();
    }
    long firstNewOffset = acknowledgeRecreatedTopic(50);
    if (fetchesOffsetAgain) {
      first.fetchOffset();
    }

    assertThat(first.commitOffset(first.request.memberEpoch())).isEqualTo(Errors.NONE);

    assertThat(first.fetchOffset()).isEqualTo(firstNewOffset);
  }

  @Test
  void shouldStorePositionOfMemberThatSeeksOnlyInRecreatedTopic() {
    first.sendHeartbeat();
    first.fetchOffset();
    acknowledgeRecreatedTopic(10);

    assertThat(first.commitOffset(first.request.memberEpoch())).isEqualTo(Errors.NONE);

    assertThat(first.fetchOffset()).isEqualTo(42);
    assertThat(first.commitWithLeaderEpoch()).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldAssignRecreatedTopicOnlyAfterMemberHasGivenUpTheDeletedOne() {
    first.sendHeartbeat();
    first.sendHeartbeat();
    recreateTopic(() -> {});

    ConsumerGroupHeartbeatResponseData response = callCoordinator(first.request, 1);

    assertThat(response.assignment().topicPartitions()).isEmpty();
  }

  @Test
  void shouldStartAtOffsetZeroOfTopicThatWasAbsentForSeveralHeartbeats() {
    first.sendHeartbeat();

    recreateTopic(
        () -> {
          cluster.runFor(Duration.ofSeconds(1));
          callCoordinator(first.request.setTopicPartitions(List.of()), 1);
        });

    assertThat(new GroupClient(cluster, null).fetchOffset(0).committedOffset()).isZero();
  }

  @Test
  void shouldReleaseInstanceIdOneSessionTimeoutAfterLostLeave() {
    assertThat(new Client("old", "instance").sendHeartbeat()).isEqualTo(Errors.NONE);
    int firstCoordinatorId = coordinatorId;
    replaceCoordinator();
    assertThat(new Client("new", "instance").sendHeartbeat())
        .isEqualTo(Errors.UNRELEASED_INSTANCE_ID);
    cluster.runFor(Duration.ofSeconds(15));

    cluster.restartNode(firstCoordinatorId);
    coordinatorId = firstCoordinatorId;
    cluster.runFor(GroupConfig.DEFAULT.consumerSessionTimeout().minusSeconds(15));

    assertThat(new Client("new", "instance").sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldJoinEmptyGroupAfterAbandonedClassicJoin() {
    JoinGroupResponseData refused = callCoordinator(new GroupClient(cluster, null).createJoin(), 9);
    assertError(refused.errorCode(), Errors.MEMBER_ID_REQUIRED);

    assertThat(first.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldRepeatLostAssignmentAfterFullHeartbeatWasConfirmedWithoutQuorum() {
    first.sendHeartbeat();
    first.partitions = List.of();
    cluster.crashAllExcept(coordinatorId);
    assertThat(first.sendHeartbeat()).isEqualTo(Errors.NONE);
    cluster.restartNode((coordinatorId + 1) % KafkaCluster.NODE_COUNT);
    cluster.restartNode((coordinatorId + 2) % KafkaCluster.NODE_COUNT);
    cluster.runFor(Duration.ofSeconds(10));

    first.request.setRebalanceTimeoutMs(-1).setSubscribedTopicNames(null);
    assertThat(first.sendHeartbeat()).isEqualTo(Errors.NONE);

    assertThat(first.partitions).containsExactly(0, 1, 2);
  }

  @Test
  void shouldHandleFewJoinsOfLargeGroupInOneTask() {
    List<WireClient> connections =
        Stream.generate(() -> cluster.connect(coordinatorId)).limit(300).toList();
    connections.forEach(connection -> connection.call(new ApiVersionsRequestData(), 0));
    cluster.getProcess(coordinatorId).pause();
    for (int index = 0; index < connections.size(); index++) {
      connections.get(index).send(new Client("member" + index, null).request, 1);
    }
    cluster.runFor(Duration.ofMillis(50));
    cluster.getProcess(coordinatorId).resume();
    NavigableSet<Double> epochsBetweenTasks = new TreeSet<>();

    cluster
        .getSimulator()
        .runUntil(
            () -> {
              epochsBetweenTasks.add(
                  cluster.getCount(coordinatorId, "onelog.kafka.group.rebalances"));
              return epochsBetweenTasks.getLast() >= connections.size();
            },
            KafkaCluster.TIMEOUT);

    assertThat(epochsBetweenTasks).hasSizeGreaterThan(connections.size() / 3);
  }

  private void recreateTopic(Runnable whileAbsent) {
    StreamInfo deleted = cluster.getStream();
    var metadata = cluster.getNodes().getMetadataCluster();
    metadata.executeCommand(coordinatorId, new Command.DeleteStream(deleted.id()));
    whileAbsent.run();
    metadata.executeCommand(
        coordinatorId,
        new Command.CreateStream(deleted.name(), deleted.getShardCount(), deleted.config(), false));
    cluster.waitUntilWritable();
  }

  /** Returns the offset of the first of the new topic's 100 records. */
  private long acknowledgeRecreatedTopic(int oldRecordCount) {
    Requests.appendValues(
        cluster.connectToLeader(0),
        Collections.nCopies(oldRecordCount, "old").toArray(String[]::new));
    recreateTopic(() -> {});
    Requests.appendValues(
        cluster.connectToLeader(0), Collections.nCopies(100, "new").toArray(String[]::new));
    topicId = ClusterView.getTopicId(cluster.getStream());
    first.partitions = List.of();
    assertThat(List.of(first.sendHeartbeat(), first.sendHeartbeat())).containsOnly(Errors.NONE);
    return Requests.listOffset(cluster.connectToLeader(0), Requests.LATEST).offset() - 100;
  }

  private void replaceCoordinator() {
    cluster.crashNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(3));
    coordinatorId =
        GroupClient.findCoordinator(cluster, (coordinatorId + 1) % KafkaCluster.NODE_COUNT);
  }

  private <T extends ApiMessage> T callCoordinator(ApiMessage request, int version) {
    return cluster.connect(coordinatorId).call(request, version);
  }
}

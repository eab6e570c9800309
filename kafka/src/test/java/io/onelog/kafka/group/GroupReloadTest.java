package io.onelog.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.Command;
import io.onelog.metadata.GroupInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs each random scenario twice. In the second run the coordinator loads the group from the
 * controller after every request, and must give the same answers.
 */
class GroupReloadTest {
  private static final int STEP_COUNT = 150;
  private static final int MEMBER_COUNT = 3;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void shouldGiveSameAnswersInConsumerProtocol(long seed) {
    List<String> expected = new ConsumerScenario().runSteps(seed, false);

    assertThat(expected).contains("commit NONE", "commit STALE_MEMBER_EPOCH");
    assertIterableEquals(expected, new ConsumerScenario().runSteps(seed, true));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void shouldGiveSameAnswersInClassicProtocol(long seed) {
    List<String> expected = new ClassicScenario().runSteps(seed, false);

    assertThat(expected).contains("commit NONE", "sync NONE", "heartbeat REBALANCE_IN_PROGRESS");
    assertIterableEquals(expected, new ClassicScenario().runSteps(seed, true));
  }

  private abstract static class Scenario {
    final KafkaCluster cluster = new KafkaCluster();
    final int coordinatorId = GroupClient.findCoordinator(cluster, 0);
    final List<String> answers = new ArrayList<>();

    List<String> runSteps(long seed, boolean reloads) {
      Random random = new Random(seed);
      for (int step = 0; step < STEP_COUNT; step++) {
        sendRequest(random.nextInt(MEMBER_COUNT), random);
        if (reloads) {
          reloadGroup();
        }
      }
      return answers;
    }

    abstract void sendRequest(int memberIndex, Random random);

    /** A save by another node makes the coordinator discard the group in its memory. */
    void reloadGroup() {
      GroupInfo saved =
          cluster
              .getNodes()
              .getMetadataCluster()
              .getNode(coordinatorId)
              .getClient()
              .getGroups()
              .getGroup(GroupClient.GROUP_ID);
      if (saved != null) {
        Command save = new Command.SaveGroup(saved.groupId(), saved.version(), saved.membership());
        assertThat(
                cluster.getNodes().getMetadataCluster().executeCommand(coordinatorId, save).isOk())
            .isTrue();
      }
    }
  }

  private static final class ConsumerScenario extends Scenario {
    private final WireClient connection = cluster.connect(coordinatorId);
    private final Map<Integer, ConsumerGroupHeartbeatRequestData> members = new HashMap<>();

    @Override
    void sendRequest(int memberIndex, Random random) {
      var member = members.computeIfAbsent(memberIndex, ConsumerScenario::createMember);
      switch (random.nextInt(12)) {
        case 0 -> sendHeartbeat(member.setMemberEpoch(member.instanceId() == null ? -1 : -2));
        case 1 ->
            sendHeartbeat(
                member.setSubscribedTopicNames(
                    random.nextBoolean()
                        ? List.of(KafkaCluster.TOPIC)
                        : List.of(KafkaCluster.TOPIC, "commands")));
        case 2, 3, 4, 5, 6 -> sendHeartbeat(member);
        default ->
            commitOffset(
                member.memberId(),
                Math.max(0, member.memberEpoch() - random.nextInt(4)),
                random.nextInt(KafkaCluster.PARTITION_COUNT));
      }
      if (member.memberEpoch() <= 0) {
        members.remove(memberIndex);
      }
    }

    private static ConsumerGroupHeartbeatRequestData createMember(int memberIndex) {
      return new ConsumerGroupHeartbeatRequestData()
          .setGroupId(GroupClient.GROUP_ID)
          .setMemberId("member" + memberIndex)
          .setInstanceId(memberIndex == 0 ? "static" : null)
          .setRebalanceTimeoutMs(60_000)
          .setSubscribedTopicNames(List.of(KafkaCluster.TOPIC))
          .setTopicPartitions(List.of());
    }

    /** Records the member's view, since a response may repeat an unchanged assignment. */
    private void sendHeartbeat(ConsumerGroupHeartbeatRequestData member) {
      ConsumerGroupHeartbeatResponseData response = connection.call(member, 1);
      member.setMemberEpoch(response.memberEpoch());
      if (response.assignment() != null) {
        member.setTopicPartitions(
            response.assignment().topicPartitions().stream()
                .map(
                    topic ->
                        new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                            .setTopicId(topic.topicId())
                            .setPartitions(topic.partitions()))
                .toList());
      }
      answers.add(Errors.forCode(response.errorCode()) + " " + member);
    }

    private void commitOffset(String memberId, int epoch, int partition) {
      var request =
          new GroupClient(cluster, null, connection)
              .createCommit(0)
              .setMemberId(memberId)
              .setGenerationIdOrMemberEpoch(epoch);
      request.topics().getFirst().partitions().getFirst().setPartitionIndex(partition);
      OffsetCommitResponseData response = connection.call(request, 9);
      answers.add(
          "commit "
              + Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode()));
    }
  }

  /** All members take part in each rebalance, whose phases are spread over several steps. */
  private static final class ClassicScenario extends Scenario {
    private final List<GroupClient> members =
        List.of(
            new GroupClient(cluster, null),
            new GroupClient(cluster, null),
            new GroupClient(cluster, "static"));
    private final List<GroupClient> joiningMembers = new ArrayList<>();
    private boolean isStable = true;

    ClassicScenario() {
      GroupClient.formGroup(members.toArray(GroupClient[]::new));
    }

    @Override
    void sendRequest(int memberIndex, Random random) {
      GroupClient member = members.get(memberIndex);
      int choice = random.nextInt(4);
      if (joiningMembers.contains(member)) {
        return;
      }
      if (choice == 0 && (!joiningMembers.isEmpty() || (memberIndex == 0 && isStable))) {
        joinGroup(member);
      } else if (choice == 1 && (memberIndex == 0 || isStable)) {
        SyncGroupResponseData response =
            member.getConnection().call(member.createSync(members.toArray(GroupClient[]::new)), 5);
        isStable = response.errorCode() == Errors.NONE.code();
        answers.add("sync " + Errors.forCode(response.errorCode()));
        answers.add("assignmentBytes " + response.assignment().length);
      } else if (choice == 2) {
        answers.add("commit " + member.commitOffset(0));
      } else {
        answers.add("heartbeat " + member.heartbeat());
      }
    }

    private void joinGroup(GroupClient member) {
      isStable = false;
      member.startJoin();
      joiningMembers.add(member);
      if (joiningMembers.size() == members.size()) {
        joiningMembers.forEach(
            joining -> answers.add("join " + joining.awaitJoin().generationId()));
        joiningMembers.clear();
      }
    }

    /** The reload fails the held JoinGroup requests, which their clients repeat. */
    @Override
    void reloadGroup() {
      super.reloadGroup();
      for (GroupClient member : joiningMembers) {
        Requests.assertError(member.awaitJoin().errorCode(), Errors.NOT_COORDINATOR);
        member.startJoin();
      }
    }
  }
}

package io.onelog.kafka.group;

import static io.onelog.kafka.testing.Requests.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class CoordinatorLimitsTest {
  private static final int SUBSCRIPTION_BYTES = 250_000;

  private final KafkaCluster cluster = new KafkaCluster();
  private final GroupClient member = new GroupClient(cluster, null);
  private final WireClient connection = member.getConnection();
  private int nextGroupIndex;

  @Test
  void shouldRefuseUnsavedMembersOfNewGroupsUntilOthersExpire() {
    assertThat(member.commitOffset(1)).isEqualTo(Errors.NONE);
    JoinGroupRequestData join = createLongJoin().setGroupInstanceId("instance");
    // Only the metadata of the selected protocol is saved.
    join.protocols()
        .add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName("unselected")
                .setMetadata(new byte[SUBSCRIPTION_BYTES]));
    member.setSubscription(new byte[SUBSCRIPTION_BYTES]);

    assertThat(joinNewGroups(join, 80))
        .startsWith(Errors.NONE)
        .endsWith(Errors.GROUP_MAX_SIZE_REACHED);
    GroupClient.formGroup(member);

    cluster.runFor(Duration.ofSeconds(101));
    assertThat(joinNewGroups(join, 1)).containsExactly(Errors.NONE);
  }

  @Test
  void shouldAdmitSavedGroupAtTheLimitOfGroups() {
    assertThat(member.commitOffset(1)).isEqualTo(Errors.NONE);

    assertThat(joinNewGroups(createLongJoin(), GroupConfig.DEFAULT.maxGroups() + 1))
        .startsWith(Errors.MEMBER_ID_REQUIRED)
        .endsWith(Errors.GROUP_MAX_SIZE_REACHED);

    GroupClient.formGroup(member);
  }

  @Test
  void shouldLimitUnsavedMembersOfOneGroup() {
    member.setSubscription(new byte[SUBSCRIPTION_BYTES]);
    int coordinatorId = GroupClient.findCoordinator(cluster, 0);
    List<WireClient.Call<JoinGroupResponseData>> calls = new ArrayList<>();

    for (int index = 0; index < 20; index++) {
      calls.add(cluster.connect(coordinatorId).send(member.createJoin(), 3));
    }

    cluster.runFor(GroupConfig.DEFAULT.initialRebalanceDelay().dividedBy(2));

    assertThat(calls)
        .filteredOn(WireClient.Call::isDone)
        .hasSize(4)
        .allMatch(call -> call.awaitResponse().errorCode() == Errors.GROUP_MAX_SIZE_REACHED.code());
  }

  @Test
  void shouldRefuseOnlyNewMembersIfGroupIsTooLargeToSave() {
    GroupClient.formGroup(member);
    List<GroupClient> newcomers = startLargeJoins(9);

    JoinGroupResponseData join = member.join();

    assertError(newcomers.getFirst().awaitJoin().errorCode(), Errors.GROUP_MAX_SIZE_REACHED);
    assertError(join.errorCode(), Errors.COORDINATOR_NOT_AVAILABLE);
    GroupClient.formGroup(member);
  }

  @Test
  void shouldLetSavedMemberRetryIfOthersHaveTakenTheUnsavedBytes() {
    GroupClient.formGroup(member);
    startLargeJoins(16);
    member.setSubscription(new byte[SUBSCRIPTION_BYTES]);

    assertError(member.join().errorCode(), Errors.COORDINATOR_NOT_AVAILABLE);
  }

  private List<GroupClient> startLargeJoins(int memberCount) {
    List<GroupClient> newcomers = new ArrayList<>();
    while (newcomers.size() < memberCount) {
      GroupClient newcomer = new GroupClient(cluster, null);
      newcomer.setSubscription(new byte[SUBSCRIPTION_BYTES]);
      newcomer.startJoin();
      newcomers.add(newcomer);
    }
    return newcomers;
  }

  @Test
  void shouldLeaveGroupsBeyondLargeOffsetResponseToRetry() {
    OffsetFetchRequestTopics topic =
        new OffsetFetchRequestTopics()
            .setName(KafkaCluster.TOPIC)
            .setPartitionIndexes(IntStream.range(0, 16_000).boxed().toList());
    OffsetFetchRequestData request = new OffsetFetchRequestData();
    for (String groupId : List.of("a", "b", "c")) {
      request
          .groups()
          .add(new OffsetFetchRequestGroup().setGroupId(groupId).setTopics(List.of(topic)));
    }

    assertThat(connection.<OffsetFetchResponseData>call(request, 8).groups())
        .extracting(group -> Errors.forCode(group.errorCode()))
        .containsExactly(Errors.NONE, Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  private JoinGroupRequestData createLongJoin() {
    return member.createJoin().setSessionTimeoutMs(100_000).setRebalanceTimeoutMs(100_000);
  }

  /** Sends {@code join} for {@code groupCount} new groups of the test group's coordinator. */
  private List<Errors> joinNewGroups(JoinGroupRequestData join, int groupCount) {
    List<Errors> errors = new ArrayList<>();
    while (errors.size() < groupCount) {
      JoinGroupResponseData response =
          connection.call(join.setGroupId("group" + nextGroupIndex++), 9);
      if (response.errorCode() != Errors.NOT_COORDINATOR.code()) {
        errors.add(Errors.forCode(response.errorCode()));
      }
    }
    return errors;
  }
}

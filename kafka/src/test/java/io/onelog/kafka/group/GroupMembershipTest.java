package io.onelog.kafka.group;

import static io.onelog.kafka.testing.GroupClient.REBALANCE_TIMEOUT;
import static io.onelog.kafka.testing.GroupClient.SESSION_TIMEOUT;
import static io.onelog.kafka.testing.GroupClient.formGroup;
import static io.onelog.kafka.testing.Requests.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class GroupMembershipTest {
  private final KafkaCluster cluster = new KafkaCluster();
  private final GroupClient first = new GroupClient(cluster, null);
  private final GroupClient second = new GroupClient(cluster, null);

  @Test
  void shouldNotSplitSurrogatePairInMemberId() {
    GroupClient member = new GroupClient(cluster, "x".repeat(127) + Character.toString(0x1F50C));

    assertThat(member.join().memberId()).contains(Character.toString(0x1F50C));
  }

  @Test
  void shouldGatherInitialMembersInOneGenerationWithCommonProtocol() {
    first.setProtocols("sticky", "range");
    first.startJoin();
    second.startJoin();

    JoinGroupResponseData leader = first.awaitJoin();
    JoinGroupResponseData follower = second.awaitJoin();

    assertThat(leader.generationId()).isEqualTo(1).isEqualTo(follower.generationId());
    assertThat(leader.protocolName()).isEqualTo("range");
    assertThat(leader.members()).hasSize(2);
    assertThat(follower.members()).isEmpty();
    assertThat(follower.leader()).isEqualTo(first.getMemberId());
  }

  @Test
  void shouldRefuseMemberWithoutCommonProtocol() {
    formGroup(first);
    second.setProtocols("sticky");

    JoinGroupResponseData response = second.getConnection().call(second.createJoin(), 9);

    assertError(response.errorCode(), Errors.INCONSISTENT_GROUP_PROTOCOL);
    assertThat(first.heartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldAcceptCommitsBeforeRejoinAndFenceThemAfter() {
    formGroup(first);
    second.startJoin();
    assertThat(first.heartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(first.commitOffset(1)).isEqualTo(Errors.NONE);

    first.join();
    assertThat(first.commitOffset(2)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    second.awaitJoin();
    first.sync(first, second);
    first.setGeneration(1);

    assertThat(first.commitOffset(3)).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(first.fetchOffset(0).committedOffset()).isEqualTo(1);
  }

  @Test
  void shouldRebalanceWhenCooperativeFollowerReportsNewOwnership() {
    formGroup(first, second);
    assertThat(second.join().generationId()).isEqualTo(1);
    assertThat(first.heartbeat()).isEqualTo(Errors.NONE);

    second.setSubscription(new byte[] {1});
    second.startJoin();

    assertThat(first.heartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(first.join().members().getLast().metadata()).containsExactly(1);
  }

  @Test
  void shouldExpireSilentMember() {
    formGroup(first, second);

    assertThat(first.heartbeatFor(SESSION_TIMEOUT.minusSeconds(2))).isEqualTo(Errors.NONE);
    assertThat(first.heartbeatFor(Duration.ofSeconds(3))).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    assertThat(first.join().members()).hasSize(1);
    assertThat(second.heartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void shouldRemoveMemberThatHeartbeatsButDoesNotRejoin() {
    formGroup(first);
    second.startJoin();

    assertThat(first.heartbeatFor(REBALANCE_TIMEOUT.plusSeconds(1)))
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(second.awaitJoin().leader()).isEqualTo(second.getMemberId());
  }

  @Test
  void shouldRemoveLeaderThatNeverSendsTheAssignment() {
    first.startJoin();
    second.join();
    first.awaitJoin();
    WireClient.Call<SyncGroupResponseData> sync =
        second.getConnection().send(second.createSync(), 5);

    assertThat(first.heartbeatFor(REBALANCE_TIMEOUT.plusSeconds(1)))
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertError(sync.awaitResponse().errorCode(), Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void shouldAcceptCommitWithoutGenerationOnlyWhileEmpty() {
    formGroup(first);
    assertThat(second.commitOffset(7)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);

    first.leave();

    assertThat(second.commitOffset(7)).isEqualTo(Errors.NONE);
    assertThat(second.fetchOffset(0).committedOffset()).isEqualTo(7);
    assertThat(second.fetchOffset(1).committedOffset()).isEqualTo(-1);
  }

  @Test
  void shouldKnowEveryProtocolOfMemberAtNextCoordinator() {
    first.setProtocols("range", "cooperative-sticky");
    formGroup(first);
    int coordinatorId = GroupClient.findCoordinator(cluster, 0);
    cluster.crashNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(3));
    first.connectVia((coordinatorId + 1) % KafkaCluster.NODE_COUNT);
    second.connectVia((coordinatorId + 1) % KafkaCluster.NODE_COUNT);
    second.setProtocols("cooperative-sticky");

    second.startJoin();

    assertThat(first.join().protocolName()).isEqualTo("cooperative-sticky");
  }

  @Test
  void shouldReplaceStaticMemberWithoutRebalanceAndFenceTheOldOne() {
    GroupClient original = new GroupClient(cluster, "worker");
    formGroup(original, second);
    GroupClient restarted = new GroupClient(cluster, "worker");

    JoinGroupResponseData response = restarted.join();

    assertThat(response.generationId()).isEqualTo(1);
    assertThat(response.skipAssignment()).isTrue();
    assertThat(restarted.sync()).isEqualTo(original.getMemberId());
    assertThat(second.heartbeat()).isEqualTo(Errors.NONE);
    assertThat(original.heartbeat()).isEqualTo(Errors.FENCED_INSTANCE_ID);
    assertThat(original.commitOffset(1)).isEqualTo(Errors.FENCED_INSTANCE_ID);
  }
}

package io.onelog.kafka.group;

import static io.onelog.kafka.testing.GroupClient.SESSION_TIMEOUT;
import static io.onelog.kafka.testing.GroupClient.formGroup;
import static io.onelog.kafka.testing.Requests.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.Command;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupMembership;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorFailoverTest {
  private final KafkaCluster cluster = new KafkaCluster();
  private final int coordinatorId = GroupClient.findCoordinator(cluster, 0);
  private final int otherId = (coordinatorId + 1) % KafkaCluster.NODE_COUNT;
  private final GroupClient first = new GroupClient(cluster, null);
  private final GroupClient second = new GroupClient(cluster, "static");

  @BeforeEach
  void formStableGroup() {
    formGroup(first, second);
    assertThat(first.commitOffset(42)).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldRefuseRequestsOnOtherNodes() {
    first.connectTo(otherId);

    assertThat(first.heartbeat()).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(first.commitOffset(43)).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @Test
  void shouldMoveGroupAwayAndBackWithoutRebalance() {
    cluster.crashNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(3));
    assertGroupContinues(42);
    assertThat(first.commitOffset(43)).isEqualTo(Errors.NONE);

    cluster.restartNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(first.heartbeat()).isEqualTo(Errors.NOT_COORDINATOR);
    assertGroupContinues(43);
  }

  @Test
  void shouldKeepMemberIfCoordinatorFailsBetweenJoinAndSync() {
    int oldGeneration = first.getGeneration();
    first.startJoin();
    second.startJoin();
    first.awaitJoin();
    second.awaitJoin();
    assertThat(first.getGeneration()).isGreaterThan(oldGeneration);

    cluster.crashNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(3));
    first.connectVia(otherId);
    Errors error = first.heartbeat();

    assertThat(error).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldLoadGroupThatWasSavedBeforeItHadProtocol() {
    var metadata = cluster.getNodes().getMetadataCluster();
    GroupInfo saved =
        metadata.getNode(coordinatorId).getClient().getGroups().getGroup(GroupClient.GROUP_ID);
    GroupMembership stable = saved.membership();
    GroupMembership forming =
        new GroupMembership(
            stable.generation(), stable.protocolType(), null, null, stable.members(), true, false);
    Command save = new Command.SaveGroup(saved.groupId(), saved.version(), forming);
    assertThat(metadata.executeCommand(coordinatorId, save).isOk()).isTrue();

    assertThat(first.heartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    first.startJoin();
    second.startJoin();

    assertThat(List.of(first.awaitJoin(), second.awaitJoin()))
        .allMatch(response -> response.generationId() == stable.generation() + 1);
  }

  @Test
  void shouldNotLetDelayedCommitOfFormerCoordinatorUndoNewerOne() {
    cluster.getProcess(coordinatorId).pause();
    first.getConnection().send(first.createCommit(43), 8);
    cluster.runFor(Duration.ofSeconds(3));
    first.connectVia(otherId);
    assertThat(first.commitOffset(50)).isEqualTo(Errors.NONE);

    cluster.getProcess(coordinatorId).resume();
    cluster.runFor(Duration.ofSeconds(3));

    assertGroupContinues(50);
  }

  @Test
  void shouldDiscardCommitsThatArriveLateOnAbandonedConnection() {
    WireClient abandoned = first.getConnection();
    first.connectTo(coordinatorId);
    assertThat(first.commitOffset(50)).isEqualTo(Errors.NONE);

    abandoned.send(first.createCommit(43), 8);
    abandoned.send(first.createCommit(44), 8);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(abandoned.isClosed()).isTrue();
    assertGroupContinues(50);
  }

  @Test
  void shouldDiscardFirstCommitOfAbandonedConnection() {
    WireClient abandoned = openIdleConnection();
    first.connectTo(coordinatorId);
    assertThat(first.commitOffset(50)).isEqualTo(Errors.NONE);

    abandoned.send(first.createCommit(43), 8);
    cluster.runFor(Duration.ofSeconds(1));

    assertGroupContinues(50);
  }

  @Test
  void shouldDiscardCommitThatArrivesWhileTheLaterOneIsBeingSaved() {
    WireClient abandoned = first.getConnection();
    openIdleConnection().send(first.createCommit(50), 8);
    Counter requests =
        cluster
            .getNodes()
            .getNode(coordinatorId)
            .getEnvironment()
            .metrics()
            .counter("onelog.kafka.requests", "api", ApiKeys.OFFSET_COMMIT.name);
    double requestCount = requests.count();
    cluster.getSimulator().runUntil(() -> requests.count() > requestCount, KafkaCluster.TIMEOUT);

    abandoned.send(first.createCommit(43), 8);
    cluster.runFor(Duration.ofSeconds(1));

    assertGroupContinues(50);
  }

  @Test
  void shouldDiscardFirstCommitThatArrivesAfterTheCoordinatorHasReturned() {
    WireClient abandoned = openIdleConnection();
    cluster.getProcess(coordinatorId).pause();
    cluster.runFor(Duration.ofSeconds(3));
    first.connectVia(otherId);
    assertThat(first.commitOffset(50)).isEqualTo(Errors.NONE);
    cluster.getProcess(coordinatorId).resume();
    cluster.runFor(Duration.ofSeconds(3));

    abandoned.send(first.createCommit(43), 8);
    cluster.runFor(Duration.ofSeconds(1));

    assertGroupContinues(50);
  }

  @Test
  void shouldAllowRewindOnSameOrNewConnection() {
    assertThat(first.commitOffset(30)).isEqualTo(Errors.NONE);
    first.connectTo(coordinatorId);
    assertThat(first.commitOffset(20)).isEqualTo(Errors.NONE);

    assertGroupContinues(20);
  }

  @Test
  void shouldNotExpireMembersAfterItsOwnPause() {
    cluster.getProcess(coordinatorId).pause();
    cluster.runFor(Duration.ofSeconds(3));
    for (int round = 0; round < 10; round++) {
      assertGroupContinues(42);
      cluster.runFor(SESSION_TIMEOUT.dividedBy(2));
    }

    cluster.getProcess(coordinatorId).resume();
    cluster.runFor(Duration.ofSeconds(3));

    assertGroupContinues(42);
  }

  @Test
  void shouldExpireMemberThatDiedWithTheCoordinator() {
    cluster.crashNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(3));
    first.connectVia(otherId);

    assertThat(first.heartbeatFor(SESSION_TIMEOUT.multipliedBy(2)))
        .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(first.join().members()).hasSize(1);
  }

  @Test
  void shouldAwaitFormerIdOfRejoiningClientForOneSessionTimeout() {
    replaceCoordinator(second);
    assertThat(second.heartbeatFor(SESSION_TIMEOUT)).isEqualTo(Errors.NONE);
    // librdkafka first retries the commits that it queued under the former id.
    first.connectVia(otherId);
    assertThat(first.commitOffset(43)).isEqualTo(Errors.NONE);
    GroupClient rejoined = new GroupClient(cluster, null, cluster.connect(otherId));
    rejoined.connectVia(otherId);

    rejoined.startJoin();
    var join = second.getConnection().send(second.createJoin(), 9);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(join.isDone()).isTrue();
  }

  /**
   * The first member's LeaveGroup has gone to the paused coordinator, which returns too early to
   * expire it.
   */
  @Test
  void shouldNotRestartTimeoutOfAwaitedMemberWhenCoordinatorReturns() {
    cluster.getProcess(coordinatorId).pause();
    cluster.runFor(Duration.ofSeconds(3));
    second.connectVia(otherId);
    second.setSubscription(new byte[1]);
    second.startJoin();
    cluster.runFor(SESSION_TIMEOUT.plusSeconds(2));

    cluster.getProcess(coordinatorId).resume();
    assertError(second.awaitJoin().errorCode(), Errors.NOT_COORDINATOR);
    cluster.runFor(Duration.ofSeconds(1));
    second.connectTo(coordinatorId);
    var join = second.getConnection().<JoinGroupResponseData>send(second.createJoin(), 9);
    cluster.runFor(SESSION_TIMEOUT.minusSeconds(2));

    assertThat(join.isDone()).isTrue();
    assertThat(join.awaitResponse().members()).hasSize(1);
  }

  @Test
  void shouldRecoverFromFailoverDuringRebalance() {
    first.startJoin();
    second.join();
    first.awaitJoin();

    cluster.crashNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(3));
    first.connectVia(otherId);
    second.connectVia(otherId);

    assertThat(first.heartbeat()).isEqualTo(Errors.NONE);
    formGroup(first, second);
    assertThat(second.commitOffset(43)).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldNotFenceStaticMemberThatRestartedDuringRebalance() {
    first.startJoin();
    GroupClient restarted = new GroupClient(cluster, "static");
    restarted.join();
    first.awaitJoin();

    replaceCoordinator(first, restarted);

    assertThat(restarted.heartbeat()).isNotEqualTo(Errors.FENCED_INSTANCE_ID);
    formGroup(first, restarted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotAwaitRemovedMemberAtNextCoordinator(boolean isExpired) {
    if (isExpired) {
      second.heartbeatFor(SESSION_TIMEOUT.plusSeconds(1));
    } else {
      first.leave();
    }

    replaceCoordinator(second);

    assertThat(second.heartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    var join = second.getConnection().send(second.createJoin(), 9);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(join.isDone()).isTrue();
  }

  @Test
  void shouldConfirmMemberOfSavedRebalanceWithoutQuorum() {
    first.leave();

    cluster.crashAllExcept(coordinatorId);

    assertThat(second.heartbeat()).isEqualTo(Errors.NONE);
  }

  /** The second member stops sending heartbeats half a session timeout before the failover. */
  @Test
  void shouldExpireCrashedMemberTwoSessionTimeoutsAfterFailover() {
    assertThat(first.heartbeatFor(SESSION_TIMEOUT.dividedBy(2))).isEqualTo(Errors.NONE);
    replaceCoordinator(first);

    Errors error = first.heartbeatFor(SESSION_TIMEOUT.plusSeconds(1));

    assertThat(error).isEqualTo(Errors.NONE);
    assertThat(first.heartbeatFor(SESSION_TIMEOUT)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void shouldNotFenceRestartedStaticMemberOnCutOffCoordinator() {
    cutOffCoordinator();
    cluster
        .getSimulator()
        .runUntil(
            () -> !cluster.getNodes().getMetadata().isAlive(coordinatorId), KafkaCluster.TIMEOUT);
    cluster.runFor(Duration.ofMillis(100));
    int successorId = GroupClient.findCoordinator(cluster, otherId);
    GroupClient restarted = new GroupClient(cluster, "static", cluster.connect(successorId));
    assertError(restarted.join().errorCode(), Errors.NONE);

    restarted.connectTo(coordinatorId);
    WireClient stale = restarted.getConnection();

    assertThat(
            List.of(
                stale.<JoinGroupResponseData>call(restarted.createJoin(), 9).errorCode(),
                stale.<SyncGroupResponseData>call(restarted.createSync(), 5).errorCode()))
        .containsOnly(Errors.COORDINATOR_NOT_AVAILABLE.code());
  }

  @Test
  void shouldRedirectConnectWorkerFromIsolatedCoordinator() {
    first.leave();
    second.leave();
    GroupClient worker = new GroupClient(cluster, null);
    worker.setProtocolType("connect");
    formGroup(worker);
    cutOffCoordinator();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(worker.heartbeat()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    assertThat(GroupClient.findCoordinator(cluster, coordinatorId)).isNotEqualTo(coordinatorId);
    assertThat(worker.heartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldCompleteJoinedGenerationAtNextCoordinator() {
    first.startJoin();
    int joinedGeneration = second.join().generationId();
    first.awaitJoin();

    replaceCoordinator(first, second);

    assertThat(second.commitOffset(43)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(first.sync(first, second)).isEqualTo(first.getMemberId());
    assertGroupContinues(42);
    formGroup(first, second);
    assertThat(first.getGeneration()).isEqualTo(joinedGeneration + 1);
  }

  private void cutOffCoordinator() {
    List<String> hostNames =
        IntStream.range(0, KafkaCluster.NODE_COUNT)
            .mapToObj(offset -> (coordinatorId + offset) % KafkaCluster.NODE_COUNT)
            .map(nodeId -> cluster.getProcess(nodeId).getHost().getName())
            .toList();
    cluster
        .getSimulator()
        .getNetwork()
        .partition(hostNames.subList(0, 1), hostNames.subList(1, hostNames.size()));
  }

  private void replaceCoordinator(GroupClient... members) {
    cluster.crashNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(3));
    List.of(members).forEach(member -> member.connectVia(otherId));
  }

  private void assertGroupContinues(long expectedOffset) {
    for (GroupClient member : List.of(first, second)) {
      member.connectVia(otherId);
      assertThat(member.heartbeat()).isEqualTo(Errors.NONE);
      assertThat(member.sync()).isEqualTo(member.getMemberId());
      assertThat(member.fetchOffset(0).committedOffset()).isEqualTo(expectedOffset);
    }
  }

  private WireClient openIdleConnection() {
    WireClient connection = cluster.connect(coordinatorId);
    connection.call(new ApiVersionsRequestData(), 0);
    return connection;
  }
}

package io.onelog.kafka.site;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createBatch;
import static io.onelog.kafka.testing.Requests.describeTopic;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.getValues;
import static io.onelog.kafka.testing.Requests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.Command;
import io.onelog.metadata.ShardInfo;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which nodes the clients of a site are given. */
class SiteMetadataTest {
  private final KafkaCluster cluster = KafkaCluster.createWithSites(false);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldNameNodeOfSiteWhicheverNodeIsAsked(int askedId) {
    WireClient client = cluster.connect(askedId, "site1");

    MetadataResponseData metadata = client.call(Requests.createMetadata(TOPIC), 12);
    FindCoordinatorResponseData coordinator =
        client.call(new FindCoordinatorRequestData().setKey(GroupClient.GROUP_ID), 3);

    assertThat(metadata.brokers()).hasSize(3).allMatch(broker -> broker.port() == 9101);
    assertThat(metadata.controllerId()).isEqualTo(1);
    assertThat(listLeaderIds(client)).containsOnly(1);
    assertThat(coordinator.nodeId()).isEqualTo(1);
    assertThat(coordinator.port()).isEqualTo(9101);
  }

  @Test
  void shouldShowActualLeadersOnOrdinaryPort() {
    assertThat(listLeaderIds(cluster.connect(1))).containsExactlyElementsOf(listActualLeaderIds());
    assertThat(Set.copyOf(listActualLeaderIds())).hasSize(3);
  }

  @Test
  void shouldPreferNodeWithReplicaAndFallBackWithinSite() {
    int spareId = cluster.addNodeWithoutReplicas();
    WireClient client = cluster.connectInSite(spareId);
    assertThat(listLeaderIds(client)).containsOnly(0);

    cluster.crashNode(0);
    cluster.waitUntilWritable();

    assertThat(listLeaderIds(client)).containsOnly(spareId);
  }

  @Test
  void shouldServeSiteElsewhereOnlyWhileItHasNoLiveNode() {
    cluster.crashNode(1);
    cluster.waitUntilWritable();
    int leaderId = cluster.getShard(0).leaderId();
    WireClient client = cluster.connect(leaderId, "site1");
    GroupClient member = new GroupClient(cluster, null, cluster.connect(leaderId, "site1"));
    GroupClient.formGroup(member);
    assertThat(listLeaderIds(client)).containsExactlyElementsOf(listActualLeaderIds());
    appendValues(client, "a");
    assertThat(member.heartbeat()).isEqualTo(Errors.NONE);

    cluster.restartNode(1);
    cluster
        .getSimulator()
        .runUntil(() -> cluster.getNodes().getMetadata().isAlive(1), KafkaCluster.TIMEOUT);
    cluster.runFor(Duration.ofMillis(100));

    assertError(produce(client, 0, createBatch("b")).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
    assertError(fetch(client, 0).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(member.heartbeat()).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(listLeaderIds(client)).containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, -2})
  void shouldServeLeaveOnNodeThatDoesNotServeItsSite(int leaveEpoch) {
    var heartbeat =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GroupClient.GROUP_ID)
            .setMemberId("member")
            .setInstanceId("instance")
            .setRebalanceTimeoutMs(10_000)
            .setTopicPartitions(List.of())
            .setSubscribedTopicNames(List.of(KafkaCluster.TOPIC));
    ConsumerGroupHeartbeatResponseData joined = cluster.connectInSite(1).call(heartbeat, 1);
    assertError(joined.errorCode(), Errors.NONE);

    ConsumerGroupHeartbeatResponseData left =
        cluster.connect(0, "site1").call(heartbeat.setMemberEpoch(leaveEpoch), 1);

    assertError(left.errorCode(), Errors.NONE);
  }

  @Test
  void shouldMoveClientsOffNodeThatIsAboutToStop() {
    WireClient client = cluster.connectInSite(1);

    cluster
        .getNodes()
        .getMetadataCluster()
        .executeCommand(1, Command.AcquireStopLease.createForced(1));
    cluster.runFor(Duration.ofMillis(10));

    assertError(produce(client, 0, createBatch("a")).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(listLeaderIds(client)).isSubsetOf(0, 2);
  }

  @Test
  void shouldCloseOnlyIdleConnectionsToOtherSites() {
    WireClient foreign = cluster.connect(0, "site1");
    WireClient local = cluster.connect(1, "site1");
    WireClient ordinary = cluster.connect(0);

    cluster.runFor(Duration.ofSeconds(3));

    assertThat(foreign.isClosed()).isTrue();
    assertThat(local.isClosed()).isFalse();
    assertThat(ordinary.isClosed()).isFalse();
  }

  @Test
  void shouldServeCommittedRecordsAndRedirectWhenIsolated() {
    WireClient client = cluster.connectInSite(1);
    appendValues(client, "a");
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getSimulator().getNetwork().partition(List.of("node1"), List.of("node0", "node2"));
    cluster.runFor(Duration.ofSeconds(6));

    assertThat(getValues(fetch(client, 0))).containsExactly("a");
    assertError(produce(client, 0, createBatch("b")).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
    int otherId = listLeaderIds(client).getFirst();

    assertThat(otherId).isNotEqualTo(1);
    assertThat(listLeaderIds(cluster.connect(otherId, "site1"))).isSubsetOf(0, 2);
  }

  private List<Integer> listActualLeaderIds() {
    return cluster.getStream().shards().stream().map(ShardInfo::leaderId).toList();
  }

  private static List<Integer> listLeaderIds(WireClient client) {
    return describeTopic(client, TOPIC).partitions().stream()
        .map(result -> result.leaderId())
        .toList();
  }
}

package io.onelog.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.HostPort;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.testing.SimulatedMetadataCluster.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timeouts in these tests are in simulated time. */
class FailoverTest extends ClusterTestBase {
  @BeforeEach
  void startCluster() {
    cluster.startVoters();
    simulator.runFor(Duration.ofSeconds(2));
  }

  @Test
  void shouldCreateInitialStreamsWithBalancedLeaders() {
    assertThat(getMetadata().getStreams())
        .extracting(StreamInfo::name)
        .containsExactly(
            "__sessions", "readings", "commands", "mqtt", "onelog.deliveries", "onelog.presence");
    assertThat(
            getShards().stream()
                .collect(Collectors.groupingBy(ShardInfo::leaderId, Collectors.counting())))
        .isEqualTo(Map.of(0, 9L, 1, 9L, 2, 9L));
    assertThat(getMetadata().getControllerId()).isEqualTo(cluster.getControllerLeaderId());
  }

  @Test
  void shouldElectAllShardsOfCrashedNodeWithoutWaitingForTimeout() {
    int nodeId = (cluster.getControllerLeaderId() + 1) % 3;
    int entryCount = cluster.getConsensus().getEntryCount();
    crashNode(nodeId);
    simulator.runFor(Duration.ofMillis(50));
    assertThat(isEveryShardLedByAnotherNode(nodeId)).isTrue();
    assertThat(cluster.getConsensus().getEntryCount()).isEqualTo(entryCount + 2);
  }

  @Test
  void shouldElectShardsWhenCrashedNodeLedController() {
    int nodeId = cluster.getControllerLeaderId();
    crashNode(nodeId);
    simulator.runFor(Duration.ofMillis(200));
    assertThat(isEveryShardLedByAnotherNode(nodeId)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldFailOverFromPausedNodeAndReviveItInSameIncarnation(int nodeId) {
    Node node = cluster.getNode(nodeId);
    node.process().pause();
    simulator.runFor(Duration.ofMillis(700));
    assertThat(getMetadata().isAlive(nodeId)).isTrue();
    simulator.runFor(Duration.ofMillis(600));
    assertThat(isEveryShardLedByAnotherNode(nodeId)).isTrue();

    node.process().resume();
    simulator.runFor(Duration.ofSeconds(2));
    assertThat(node.getClient().getMetadata().getNodes())
        .allMatch(info -> info.alive() && info.incarnation() == 1);
    assertThat(sumCounter("onelog.metadata.node.failures")).isEqualTo(1);
  }

  @Test
  void shouldDeclareNoNodeDeadAfterAllWerePaused() {
    startAndRegister(3);
    List<Node> nodes = cluster.getRunningNodes();
    nodes.forEach(node -> node.process().pause());
    simulator.runFor(Duration.ofSeconds(2));
    nodes.forEach(node -> node.process().resume());
    simulator.runFor(Duration.ofSeconds(3));
    assertThat(sumCounter("onelog.metadata.node.failures")).isZero();
    assertThat(getShards()).allMatch(shard -> shard.leaderEpoch() == 1);
  }

  @Test
  void shouldWriteNothingWhileIdle() {
    int entryCount = cluster.getConsensus().getEntryCount();
    simulator.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getConsensus().getEntryCount()).isEqualTo(entryCount);
  }

  @Test
  void shouldShowRestartedNodeNoImageOfItsPreviousIncarnation() {
    crashNode(0);
    List<ClusterMetadata> images = new ArrayList<>();
    cluster.startNode(0).getClient().addListener(images::add);
    simulator.runFor(Duration.ofSeconds(2));
    assertThat(images)
        .isNotEmpty()
        .allSatisfy(
            image -> {
              assertThat(image.getIncarnation(0)).isEqualTo(2);
              image.forEachShard(
                  (_, shard) ->
                      assertThat(shard.leaderId() == 0 && shard.leaderEpoch() == 1).isFalse());
            });
  }

  @Test
  void shouldRenewIncarnationWithoutRestart() {
    MetadataClient client = startAndRegister(3).getClient();
    client.renewIncarnation();
    simulator.runUntil(() -> client.getIncarnation() == 2, TIMEOUT);
    assertThat(cluster.executeCommand(3, new Command.Barrier()).isOk()).isTrue();
  }

  @Test
  void shouldStopProcessWhoseNodeIdIsTakenOver() {
    startAndRegister(3);
    simulator.getNetwork().partition(List.of("node3"), List.of("node0", "node1", "node2"));
    Node duplicate =
        cluster.startNode(
            new NodeDescriptor(
                3, List.of(NodeRole.GATEWAY), "", new HostPort("other", 7000), null, null, null));
    simulator.runFor(TIMEOUT);
    duplicate.process().crash();
    simulator.getNetwork().heal();
    assertThatThrownBy(() -> simulator.runFor(TIMEOUT))
        .hasStackTraceContaining("another process has registered as nodeId=3");
  }

  @Test
  void shouldKeepLastImageAndTimeOutWithoutQuorum() {
    crashNode(1);
    crashNode(2);
    MetadataClient client = cluster.getNode(0).getClient();
    assertThat(cluster.executeCommand(0, new Command.Barrier()).status())
        .isEqualTo(CommandResult.Status.TIMEOUT);
    assertThat(client.isControllerReachable()).isFalse();
    assertThat(client.getMetadata().getStreams()).hasSize(6);

    startAndRegister(1);
    assertThat(cluster.executeCommand(0, new Command.Barrier()).isOk()).isTrue();
    assertThat(client.isControllerReachable()).isTrue();
  }

  @Test
  void shouldCatchUpAfterPartitionHeals() {
    int nodeId = cluster.getControllerLeaderId();
    isolateNode(nodeId);
    Command create =
        new Command.CreateStream("orders", 2, StreamConfig.createDefault("orders"), false);
    assertThat(cluster.executeCommand((nodeId + 1) % 3, create).isOk()).isTrue();
    MetadataClient isolated = cluster.getNode(nodeId).getClient();
    assertThat(isolated.getMetadata().getStreamByName("orders")).isNull();

    simulator.getNetwork().heal();
    assertThat(cluster.executeCommand(nodeId, new Command.Barrier()).isOk()).isTrue();
    assertThat(isolated.getMetadata().getStreamByName("orders")).isNotNull();
  }
}

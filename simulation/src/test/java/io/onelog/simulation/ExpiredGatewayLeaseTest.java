package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.replication.Replica;
import io.onelog.server.Node;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters store no shard, so every shard still commits without a controller majority. */
@Tag("slow")
class ExpiredGatewayLeaseTest implements ConnectionHandler {
  /** An MQTT 3.1.1 CONNECT of the client id "r", without keep-alive. */
  private static final String CONNECT_HEX = "100d00044d51545404020000000172";

  /** A QoS 1 PUBLISH to "a", which is in the stream "mqtt". */
  private static final String PUBLISH_HEX = "3206000161000131";

  private static final String CONNACK_HEX = "20020000";
  private static final String PUBACK_HEX = "40020001";
  private static final int GATEWAY_ID = 6;
  private static final List<String> STORAGE_HOSTS = List.of("node0", "node1", "node2");
  private static final List<String> VOTER_HOSTS = List.of("node3", "node4", "node5");

  private FixedScenario scenario = new FixedScenario(createShape(1), true);
  private final StringBuilder receivedHex = new StringBuilder();
  private boolean isClosed;
  private @Nullable Connection deviceSocket;

  @Test
  void shouldKeepConnectionsWithoutControllerMajority() {
    sendConnect();
    separateVoters();
    scenario.simulator.runFor(Duration.ofSeconds(100));
    assertThat(isClosed).isFalse();

    sendPublish();

    assertThat(receivedHex).hasToString(CONNACK_HEX + PUBACK_HEX);
    assertThat(getNode(GATEWAY_ID).hasExpiredGatewayLease()).isFalse();
  }

  @Test
  void shouldReportRevocationPendingWhileSessionShardsRenewLease() {
    sendConnect();
    scenario.simulator.getNetwork().partition(VOTER_HOSTS, STORAGE_HOSTS);
    scenario.simulator.getNetwork().partition(VOTER_HOSTS, List.of("node6"));
    scenario.simulator.runFor(Duration.ofSeconds(100));

    assertThat(enforceAccess("r")).containsExactly(GATEWAY_ID);
    assertThat(isClosed).isFalse();
  }

  @Test
  void shouldHoldConnectUntilLeaseIsRenewed() {
    separateVoters();
    scenario.simulator.getNetwork().partition(List.of("node6"), STORAGE_HOSTS);
    scenario.simulator.runFor(Duration.ofSeconds(35));
    assertThat(getNode(GATEWAY_ID).hasExpiredGatewayLease()).isTrue();

    sendConnect();
    scenario.simulator.runFor(Duration.ofSeconds(5));
    assertThat(receivedHex).isEmpty();

    scenario.simulation.recover();
    scenario.simulator.runFor(Duration.ofSeconds(5));
    assertThat(receivedHex).hasToString(CONNACK_HEX);
    assertThat(isClosed).isFalse();
  }

  @Test
  void shouldHoldConnectUntilStartingGatewayHasMetadata() {
    SimulatedNode gateway = scenario.cluster.getNodes().get(GATEWAY_ID);
    sendConnect();
    scenario.simulator.runFor(Duration.ofSeconds(1));
    gateway.getProcess().crash();
    scenario.simulator.getNetwork().partition(List.of("node6"), VOTER_HOSTS);
    gateway.start();
    scenario.simulator.runFor(Duration.ofSeconds(1));
    receivedHex.setLength(0);

    sendConnect();
    scenario.simulator.runFor(Duration.ofSeconds(5));
    assertThat(receivedHex).isEmpty();

    scenario.simulation.recover();
    scenario.simulator.runFor(Duration.ofSeconds(5));
    assertThat(receivedHex).hasToString(CONNACK_HEX);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReportRevocationPendingWhileCrashedGatewayHasUncommittedPublish(boolean restarts) {
    assertRevocationPendingUntilPublishCommits(
        gateway -> {
          gateway.getProcess().crash();
          if (restarts) {
            gateway.start();
          }
        });
  }

  @Test
  void shouldReportRevocationPendingWhilePausedGatewayHasUncommittedPublish() {
    assertRevocationPendingUntilPublishCommits(gateway -> gateway.getProcess().pause());
    long confirmedOffset = getLeaderReplica().getCommitOffset();

    sendPublish();
    scenario.cluster.getNodes().get(GATEWAY_ID).getProcess().resume();
    scenario.simulator.runFor(Duration.ofSeconds(10));

    assertThat(isClosed).isTrue();
    assertThat(getLeaderReplica().getEndOffset()).isEqualTo(confirmedOffset);
  }

  @Test
  void shouldReportRevocationPendingWhileRemovedGatewayHasUncommittedPublish() {
    // The last gateway cannot be removed.
    scenario = new FixedScenario(createShape(2), true);
    sendConnect();
    scenario.simulator.runFor(Duration.ofSeconds(1));
    Replica replica = getLeaderReplica();
    List<SimulatedNode> followers = listFollowers();
    followers.forEach(node -> node.getProcess().pause());
    sendPublish();
    scenario.cluster.getNodes().get(GATEWAY_ID).getProcess().pause();
    scenario.simulator.runFor(Duration.ofSeconds(3));
    scenario
        .cluster
        .getNodes()
        .get(3)
        .submitCommand(
            new Command.RemoveNode(GATEWAY_ID),
            result -> assertThat(result.isOk()).as("%s", result).isTrue());
    scenario.simulator.runFor(Duration.ofSeconds(1));
    assertThat(scenario.cluster.getMetadata().getMembership().isRemoved(GATEWAY_ID)).isTrue();
    assertThat(replica.getEndOffset()).isEqualTo(replica.getCommitOffset() + 1);

    assertThat(enforceAccess("r")).isNotEmpty();

    followers.forEach(node -> node.getProcess().resume());
    scenario.simulator.runFor(Duration.ofSeconds(5));
    assertThat(enforceAccess("r")).isEmpty();
  }

  @Test
  void shouldReportRulesPendingWhileKafkaBatchIsUncommitted() {
    scenario.runLoad(Duration.ofMillis(100));
    scenario.simulator.runFor(Duration.ofSeconds(1));
    scenario.simulator.getNetwork().partition(List.of("node0"), List.of("node1", "node2"));
    scenario.simulator.getNetwork().partition(List.of("node1"), List.of("node2"));
    scenario.producer.generateLoad();
    scenario.simulator.runFor(Duration.ofSeconds(1));

    assertThat(enforceAccess(null)).isNotEmpty();

    scenario.simulation.recover();
    assertThat(enforceAccess(null)).isEmpty();
  }

  @Override
  public void onData(ByteBuffer data) {
    while (data.hasRemaining()) {
      receivedHex.append(HexFormat.of().toHexDigits(data.get()));
    }
  }

  @Override
  public void onClosed() {
    isClosed = true;
  }

  private void assertRevocationPendingUntilPublishCommits(Consumer<SimulatedNode> gatewayFault) {
    sendConnect();
    scenario.simulator.runFor(Duration.ofSeconds(1));
    Replica replica = getLeaderReplica();
    List<SimulatedNode> followers = listFollowers();
    followers.forEach(node -> node.getProcess().pause());
    sendPublish();
    gatewayFault.accept(scenario.cluster.getNodes().get(GATEWAY_ID));
    scenario.simulator.runFor(Duration.ofSeconds(40));

    assertThat(replica.getEndOffset()).isEqualTo(replica.getCommitOffset() + 1);
    assertThat(enforceAccess("r")).containsExactly(GATEWAY_ID);

    followers.forEach(node -> node.getProcess().resume());
    scenario.simulator.runFor(Duration.ofSeconds(60));
    assertThat(enforceAccess("r")).isEmpty();
  }

  private List<SimulatedNode> listFollowers() {
    return scenario.cluster.getNodes(NodeRole.STORAGE).stream()
        .filter(node -> node.getId() != scenario.getLeader(getShardId()).getId())
        .toList();
  }

  private ShardId getShardId() {
    return scenario.cluster.getShardId(new TopicPartition("mqtt", 0));
  }

  private Replica getLeaderReplica() {
    return requireNonNull(scenario.getLeader(getShardId()).getReplica(getShardId()));
  }

  private void separateVoters() {
    scenario.simulator.getNetwork().partition(List.of("node3"), List.of("node4", "node5"));
    scenario.simulator.getNetwork().partition(List.of("node4"), List.of("node5"));
  }

  private Node getNode(int nodeId) {
    return requireNonNull(scenario.cluster.getNodes().get(nodeId).getNode());
  }

  /** Returns the pending nodes, as seen by a voter. */
  private List<Integer> enforceAccess(@Nullable String clientId) {
    List<List<Integer>> results = new ArrayList<>();
    getNode(3)
        .getAccessEnforcer()
        .enforceAccess(clientId, Duration.ZERO, Duration.ofSeconds(3), results::add);
    scenario.simulator.runFor(Duration.ofSeconds(4));
    return results.getFirst();
  }

  private void sendPublish() {
    requireNonNull(deviceSocket).write(ByteBuffer.wrap(HexFormat.of().parseHex(PUBLISH_HEX)));
    scenario.simulator.runFor(Duration.ofSeconds(1));
  }

  private void sendConnect() {
    scenario
        .simulator
        .getHost("device")
        .startProcess()
        .getNetwork()
        .connect(
            new HostPort("node6", ClusterShape.MQTT_PORT),
            socket -> {
              deviceSocket = socket;
              socket.write(ByteBuffer.wrap(HexFormat.of().parseHex(CONNECT_HEX)));
              return this;
            },
            failure -> {
              throw new UncheckedIOException(failure);
            });
  }

  private static ClusterShape createShape(int gatewayCount) {
    List<NodeRole> storage = List.of(NodeRole.STORAGE);
    List<NodeRole> voter = List.of(NodeRole.CONTROLLER);
    List<List<NodeRole>> roles =
        new ArrayList<>(List.of(storage, storage, storage, voter, voter, voter));
    roles.addAll(Collections.nCopies(gatewayCount, List.of(NodeRole.GATEWAY)));
    return new ClusterShape(roles, 1, 1, 0, ClusterShape.createFixedShape().tuning());
  }
}

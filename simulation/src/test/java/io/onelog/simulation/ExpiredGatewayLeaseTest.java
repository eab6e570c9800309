package io.onelog.simulation;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.metadata.NodeRole;
import io.onelog.replication.Replica;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The voters store no shard, so every shard still commits without a controller majority. */
class ExpiredGatewayLeaseTest implements ConnectionHandler {
  /** An MQTT 3.1.1 CONNECT of the client id "r", without keep-alive. */
  private static final String CONNECT_HEX = "100d00044d51545404020000000172";

  /** A QoS 1 PUBLISH to "a", which is in the stream "mqtt". */
  private static final String PUBLISH_HEX = "3206000161000131";

  private static final String CONNACK_HEX = "20020000";

  private final FixedScenario scenario = new FixedScenario(createShape(), true);
  private final StringBuilder receivedHex = new StringBuilder();
  private boolean isClosed;
  private @Nullable Connection deviceSocket;

  @Test
  void shouldHoldConnectUntilLeaseIsRenewed() {
    scenario.simulator.getNetwork().partition(List.of("node3"), List.of("node4", "node5"));
    scenario.simulator.getNetwork().partition(List.of("node4"), List.of("node5"));
    scenario.simulator.runFor(Duration.ofSeconds(35));

    sendConnect();
    scenario.simulator.runFor(Duration.ofSeconds(5));
    assertThat(receivedHex).isEmpty();

    scenario.simulation.recover();
    scenario.simulator.runFor(Duration.ofSeconds(5));
    assertThat(receivedHex).hasToString(CONNACK_HEX);
    assertThat(isClosed).isFalse();
  }

  @Test
  void shouldCommitNoPublishAfterExpiredLeaseHasConfirmedRevocation() {
    sendConnect();
    scenario.simulator.runFor(Duration.ofSeconds(1));
    ShardId shardId = scenario.cluster.getShardId(new TopicPartition("mqtt", 0));
    SimulatedNode leader = scenario.getLeader(shardId);
    List<SimulatedNode> followers =
        scenario.cluster.getNodes(NodeRole.STORAGE).stream()
            .filter(node -> node.getId() != leader.getId())
            .toList();
    followers.forEach(node -> node.getProcess().pause());
    requireNonNull(deviceSocket).write(ByteBuffer.wrap(HexFormat.of().parseHex(PUBLISH_HEX)));
    scenario.simulator.runFor(Duration.ofSeconds(1));
    scenario.cluster.getNodes(NodeRole.GATEWAY).getFirst().getProcess().pause();
    scenario.simulator.runFor(Duration.ofSeconds(40));

    List<List<Integer>> results = new ArrayList<>();
    requireNonNull(leader.getNode())
        .getAccessEnforcer()
        .enforceAccess("r", Duration.ZERO, Duration.ofSeconds(3), results::add);
    scenario.simulator.runFor(Duration.ofSeconds(4));
    Replica replica = requireNonNull(leader.getReplica(shardId));
    long earlierOffset = replica.getCommitOffset();
    followers.forEach(node -> node.getProcess().resume());
    scenario.simulator.runFor(Duration.ofSeconds(10));

    long lateRecordCount =
        results.getFirst().isEmpty() ? replica.getCommitOffset() - earlierOffset : 0;
    expectFailure("publish-commits-after-revocation", () -> assertThat(lateRecordCount).isZero());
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

  private static ClusterShape createShape() {
    List<NodeRole> storage = List.of(NodeRole.STORAGE);
    List<NodeRole> voter = List.of(NodeRole.CONTROLLER);
    return new ClusterShape(
        List.of(storage, storage, storage, voter, voter, voter, List.of(NodeRole.GATEWAY)),
        1,
        1,
        0,
        ClusterShape.createFixedShape().tuning());
  }
}

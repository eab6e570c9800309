package io.onelog.metadata.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.time.ClusterClock;
import io.onelog.core.time.ElapsedTimeline;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.testkit.SimulatedHost;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;
import io.onelog.transport.NetworkMessenger;
import io.onelog.transport.TransportConfig;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;

/** Nodes 0 to 2 are the time sources, and node 3 is a gateway unless a test registers it. */
abstract class ClockTestBase {
  static final List<Integer> NODE_IDS = List.of(0, 1, 2, 3);
  static final int GATEWAY_ID = 3;
  private static final int PORT = 7070;
  static final long MAX_ERROR_MILLIS = 20;

  record TestNode(
      SimulatedProcess process,
      NetworkMessenger messenger,
      ClockSynchronizer synchronizer,
      MutableMetadataView view) {}

  final Simulator simulator = new Simulator(1);
  final TestNode[] nodes = new TestNode[NODE_IDS.size()];
  Set<Integer> voterIds = Set.of(0, 1, 2);
  ClusterMetadata image = new ClusterMetadataBuilder().build();

  /** The copy of the controller. */
  ElapsedTimeline savedTimeline;

  @BeforeEach
  void startCluster() {
    NODE_IDS.forEach(this::startNode);
    simulator.runFor(Duration.ofSeconds(2));
    assertStates(ClockState.AGREED);
  }

  void stepAllClocks(Duration step) {
    NODE_IDS.forEach(id -> getHost(id).adjustClock(step));
    simulator.runFor(Duration.ofSeconds(20));
  }

  void startNode(int nodeId) {
    nodes[nodeId] = createNode(nodeId);
  }

  TestNode createNode(int nodeId) {
    MutableMetadataView view = new MutableMetadataView();
    view.publish(image);
    SimulatedProcess process = getHost(nodeId).startProcess();
    process.getEnvironment().getVersionGate().markActive(ClusterVersion.NEWEST);
    NetworkMessenger messenger =
        new NetworkMessenger(
            process.getEnvironment(),
            process.getNetwork(),
            Endpoint.ofNode(nodeId),
            TransportConfig.DEFAULT);
    messenger.listen(getHost(nodeId).getAddress(PORT), getHost(nodeId).getAddress(PORT));
    NODE_IDS.forEach(id -> messenger.setAddress(id, getHost(id).getAddress(PORT)));
    ClockSynchronizer synchronizer =
        new ClockSynchronizer(
            process.getEnvironment(),
            ClockConfig.DEFAULT,
            messenger,
            voterIds,
            view,
            (command, callback) -> {
              savedTimeline = ((Command.SaveTimeline) command).timeline();
              process.execute(() -> callback.accept(CommandResult.OK));
            },
            nodeId == GATEWAY_ID ? null : process.getFileSystem());
    synchronizer.start();
    return new TestNode(process, messenger, synchronizer, view);
  }

  void stopNode(int nodeId) {
    nodes[nodeId].process().crash();
  }

  SimulatedHost getHost(int nodeId) {
    return simulator.getHost("node" + nodeId);
  }

  ClusterClock getClock(int nodeId) {
    return nodes[nodeId].process().getClock();
  }

  List<TestNode> listRunningNodes() {
    return Arrays.stream(nodes).filter(node -> node.process().isAlive()).toList();
  }

  /** Also asserts that the step offsets are equal, since a leader splits entries otherwise. */
  void assertAgeSeconds(long startMillis, long expectedSeconds) {
    assertAgeSeconds(startMillis, expectedSeconds, expectedSeconds);
    assertThat(
            listRunningNodes().stream()
                .map(node -> node.process().getClock().getStepOffsetMillis())
                .distinct())
        .hasSize(1);
  }

  void assertAgeSeconds(long startMillis, long messageSeconds, long retentionSeconds) {
    for (TestNode node : listRunningNodes()) {
      ClusterClock clock = node.process().getClock();
      assertThat(clock.getDeliveryReference().computeAgeMillis(startMillis))
          .isCloseTo(messageSeconds * 1000, within(100L));
      assertThat(clock.getRetentionReference().computeAgeMillis(startMillis))
          .isCloseTo(retentionSeconds * 1000, within(100L));
    }
  }

  void assertStates(ClockState expected) {
    assertThat(listRunningNodes())
        .extracting(node -> node.synchronizer().getReport().state())
        .containsOnly(expected);
  }

  void assertTrueTimeFor(int seconds, long maxErrorMillis) {
    for (int count = 0; count < 10 * seconds; count++) {
      simulator.runFor(Duration.ofMillis(100));
      long trueMillis = getHost(0).getTrueTimeMillis();
      for (TestNode node : listRunningNodes()) {
        ClusterClock clock = node.process().getClock();
        assertThat(clock.getTimeMillis()).isCloseTo(trueMillis, within(maxErrorMillis));
        assertThat(clock.getAgreedMillis()).isLessThanOrEqualTo(trueMillis + maxErrorMillis);
        assertThat(clock.getRetentionReference().nowMillis() + clock.getStepOffsetMillis())
            .isLessThanOrEqualTo(trueMillis + maxErrorMillis);
      }
    }
  }
}

package io.onelog.tiering.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.object.ObjectStore;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.testkit.SimulatedObjectStore;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.tiering.layout.StoreKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreMonitorTest {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedObjectStore store = new SimulatedObjectStore(simulator);
  private final ClusterMetadataBuilder metadata = new ClusterMetadataBuilder().addNodes(2);
  private final MutableMetadataView view = new MutableMetadataView();
  private final SimulatedProcess process = simulator.getHost("node0").startProcess();
  private final StoreMonitor monitor = startMonitor(process, store, view, 0);
  private SimulatedProcess peer = simulator.getHost("node1").startProcess();

  @BeforeEach
  void verifyNodes() {
    MutableMetadataView peerView = new MutableMetadataView();
    var _ = startMonitor(peer, store, peerView, 1);
    view.publish(metadata.build());
    peerView.publish(metadata.build());
    simulator.runUntil(monitor::mayDelete, CHECK_INTERVAL.multipliedBy(6));
  }

  @Test
  void shouldStopUploadsOnceNodeRestartsWithAnotherStore() {
    restartPeer(new SimulatedObjectStore(simulator));

    assertThat(monitor.mayUpload()).isFalse();
    simulator.runFor(CHECK_INTERVAL.multipliedBy(5));
    assertThat(monitor.mayUpload()).isFalse();
    assertThat(monitor.isReadable()).isFalse();
    assertThat(monitor.getProblem()).contains("nodes [1] have not written");
  }

  @Test
  void shouldResumeAtNextCheckOnceNodeRestartsWithSameStore() {
    restartPeer(store);
    assertThat(monitor.isReadable()).as("while the peer catches up").isTrue();

    simulator.runFor(CHECK_INTERVAL.plusSeconds(1));

    assertThat(monitor.mayDelete()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotUploadToUnmountedStoreAfterPeerRestarts(boolean isDiskErased) {
    Map<String, byte[]> objects = Map.copyOf(store.getObjects());
    store.getObjects().clear();
    peer.crash();
    if (isDiskErased) {
      simulator.getHost("node1").getDisk().erase();
    }

    restartPeer(store);

    assertThat(simulator.tryRunUntil(monitor::mayUpload, CHECK_INTERVAL.multipliedBy(10)))
        .isFalse();
    assertThat(monitor.getProblem()).contains("no longer mounted");
    store.getObjects().clear();
    store.getObjects().putAll(objects);
    simulator.runUntil(monitor::mayDelete, CHECK_INTERVAL.multipliedBy(6));
  }

  @Test
  void shouldClaimEmptyStoreAfterRestartOfAllNodesOnlyWithoutOwnerFiles() throws IOException {
    store.getObjects().clear();
    process.crash();
    restartPeer(store);
    SimulatedProcess restarted = simulator.getHost("node0").startProcess();
    MutableMetadataView restartedView = new MutableMetadataView();
    StoreMonitor restartedMonitor = startMonitor(restarted, store, restartedView, 0);
    restartedView.publish(metadata.build());

    simulator.runFor(CHECK_INTERVAL.multipliedBy(10));

    assertThat(store.getObjects()).isEmpty();
    assertThat(restartedMonitor.getProblem()).contains("no longer mounted");
    restarted.getFileSystem().delete("object-store-owner");
    peer.getFileSystem().delete("object-store-owner");
    simulator.runUntil(restartedMonitor::mayDelete, CHECK_INTERVAL.multipliedBy(8));
  }

  @Test
  void shouldNotTakeMarkerOfEarlierProcessForCopy() {
    peer.crash();
    peer = simulator.getHost("node1").startProcess();
    MutableMetadataView peerView = new MutableMetadataView();
    StoreMonitor restarted = startMonitor(peer, store, peerView, 1);
    store.setFaultProbability(SimulatedObjectStore.Fault.REFUSED, 1);
    peerView.publish(metadata.build());
    simulator.runUntil(() -> restarted.getProblem() != null, CHECK_INTERVAL.multipliedBy(6));

    store.clearFaults();

    simulator.runUntil(
        () -> {
          assertThat(String.valueOf(restarted.getProblem())).doesNotContain("keeps changing");
          return restarted.mayDelete();
        },
        CHECK_INTERVAL.multipliedBy(10));
  }

  @Test
  void shouldWriteNoObjectBetweenFenceAndNextCheck() {
    StoreClient client =
        new StoreClient(
            process.getEnvironment(),
            store,
            monitor,
            process.getFileSystem().createExecutor("test"));
    List<IOException> failures = new ArrayList<>();
    store.getObjects().put(StoreKeys.formatOwnerKey(2), "another".getBytes(UTF_8));

    client.putVerifiedObject("streams/range", List.of(new byte[1]), () -> {}, failures::add);
    simulator.runUntil(() -> !failures.isEmpty(), CHECK_INTERVAL);

    assertThat(store.getObjects()).doesNotContainKey("streams/range");
  }

  /** The original's node 0 is stopped, so nothing overwrites the marker of its copy. */
  @Test
  void shouldNotUseStoreAsCopyWhileAnyNodeOfOriginalRuns() {
    process.crash();
    List<StoreMonitor> copies = new ArrayList<>();
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      MutableMetadataView copyView = new MutableMetadataView();
      copies.add(
          startMonitor(simulator.getHost("copy" + nodeId).startProcess(), store, copyView, nodeId));
      copyView.publish(metadata.build());
      simulator.runFor(Duration.ofSeconds(1));
    }

    boolean mayUpload =
        simulator.tryRunUntil(
            () -> copies.stream().anyMatch(StoreMonitor::mayUpload),
            CHECK_INTERVAL.multipliedBy(20));

    assertThat(mayUpload).isFalse();
    assertThat(copies.getFirst().getProblem()).contains("object_store.read_only");
    peer.crash();
    simulator.runUntil(
        () -> copies.stream().allMatch(StoreMonitor::mayDelete), CHECK_INTERVAL.multipliedBy(6));
  }

  private void restartPeer(ObjectStore peerStore) {
    peer.crash();
    peer = simulator.getHost("node1").startProcess();
    MutableMetadataView peerView = new MutableMetadataView();
    var _ = startMonitor(peer, peerStore, peerView, 1);
    metadata.putNode(
        new NodeInfo(ClusterMetadataBuilder.createDescriptor(1, NodeRole.values()), 2, true));
    view.publish(metadata.build());
    peerView.publish(metadata.build());
  }

  private static StoreMonitor startMonitor(
      SimulatedProcess node, ObjectStore nodeStore, MutableMetadataView nodeView, int nodeId) {
    node.getEnvironment().getVersionGate().markActive(ClusterVersion.NEWEST);
    StoreMonitor started =
        new StoreMonitor(node.getEnvironment(), nodeStore, nodeView, node.getFileSystem(), nodeId);
    started.start(CHECK_INTERVAL);
    return started;
  }
}

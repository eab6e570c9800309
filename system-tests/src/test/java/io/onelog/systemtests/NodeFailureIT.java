package io.onelog.systemtests;

import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Faults of storage nodes cause only delay for the devices of a separate gateway. */
class NodeFailureIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(1);

  private FleetTraffic traffic;

  @BeforeEach
  void startTraffic() throws Exception {
    traffic = new FleetTraffic(CLUSTER, CLUSTER.getNode(LocalCluster.STORAGE_NODE_COUNT));
    traffic.awaitProgress();
  }

  @AfterEach
  void closeTraffic() {
    traffic.close();
  }

  @Test
  void shouldHideKillOfEachStorageNode() throws Exception {
    for (ClusterNode node : CLUSTER.getStorageNodes()) {
      node.kill();
      traffic.awaitProgress();
      node.restart();
      CLUSTER.awaitRecovery();
    }

    traffic.stopAndAudit();
  }

  @Test
  void shouldHideLossOfEachDiskInTurn() throws Exception {
    for (ClusterNode node : CLUSTER.getStorageNodes()) {
      node.kill();
      node.eraseData();
      node.restart();
      CLUSTER.awaitRecovery();
      traffic.awaitProgress();
    }

    traffic.stopAndAudit();
  }

  @Test
  void shouldHideFreezeOfStorageNode() throws Exception {
    ClusterNode node = CLUSTER.getNode(0);
    node.freeze();
    try {
      traffic.awaitProgress();
    } finally {
      node.resume();
    }
    CLUSTER.awaitRecovery();
    traffic.awaitProgress();

    traffic.stopAndAudit();
  }
}

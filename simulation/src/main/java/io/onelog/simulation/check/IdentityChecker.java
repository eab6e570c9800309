package io.onelog.simulation.check;

import io.onelog.core.HostPort;
import io.onelog.metadata.NodeInfo;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Event;

/** Without an operator's command, no second cluster forms and no node registers at another host. */
final class IdentityChecker extends Checker {
  private final SimulatedCluster cluster;

  IdentityChecker(SimulatedCluster cluster) {
    super("identity");
    this.cluster = cluster;
  }

  @Override
  public void onEvent(Event event) {
    if (!(event instanceof Event.FaultsRepaired)) {
      return;
    }
    int clusterCount = cluster.countFormedClusters();
    require(clusterCount <= 1, clusterCount, " clusters have formed");
    for (NodeInfo node : cluster.getMetadata().getNodes()) {
      HostPort address = node.descriptor().clusterAddress();
      require(
          address.host().equals(ClusterShape.getHostName(node.id())),
          "node ",
          node.id(),
          " has registered at ",
          address);
    }
  }
}

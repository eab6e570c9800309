package io.onelog.simulation.check;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.server.Node;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Event;
import java.util.List;

/**
 * Any node may run an older build until every node has run the newest one, and no node writes a
 * version while another one's data directory would still admit a build without it.
 */
final class UpgradeChecker extends Checker {
  private static final String MARKER_PREFIX = "cluster-version-";

  private final SimulatedCluster cluster;
  private boolean isNewestVersionActive;

  UpgradeChecker(SimulatedCluster cluster) {
    super("upgrade");
    this.cluster = cluster;
  }

  @Override
  public void onEvent(Event event) {
    checkHistory();
  }

  @Override
  public void checkHistory() {
    if (isNewestVersionActive) {
      return;
    }
    for (SimulatedNode node : cluster.getNodes()) {
      Node running = node.getNode();
      VersionGate gate = running == null ? new VersionGate() : running.getVersionGate();
      if (node.wasOlderBuildRefused() || gate.getPreparedVersion() == ClusterVersion.NEWEST) {
        listMembers()
            .forEach(
                member ->
                    require(
                        member.hasRunNewestBuild(),
                        node,
                        " cannot roll back, although ",
                        member,
                        " was never upgraded"));
      }
      if (gate.isActive(ClusterVersion.NEWEST)) {
        isNewestVersionActive = true;
        listMembers().forEach(member -> checkMarker(node, member));
      }
    }
  }

  private void checkMarker(SimulatedNode writer, SimulatedNode member) {
    List<String> markers =
        member.getHost().getDisk().listFiles().stream()
            .filter(path -> path.startsWith(MARKER_PREFIX))
            .toList();
    require(
        markers.isEmpty()
            || markers.contains(MARKER_PREFIX + ClusterVersion.NEWEST.getNumber())
            || member.getLastDataLossNanos() > 0,
        writer,
        " writes ",
        ClusterVersion.NEWEST,
        ", although ",
        member,
        " has only ",
        markers);
  }

  private List<SimulatedNode> listMembers() {
    ClusterMetadata metadata = cluster.getMetadata();
    return cluster.getNodes().stream()
        .filter(node -> metadata.getNode(node.getId()) != null)
        .toList();
  }
}

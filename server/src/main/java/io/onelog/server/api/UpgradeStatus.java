package io.onelog.server.api;

import io.onelog.core.Ranges;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeBuild;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.UpgradeState;
import io.onelog.metadata.state.UpgradeRules;
import java.util.ArrayList;
import java.util.List;

/**
 * The body of {@code GET /v1/upgrade}.
 *
 * @param activeVersion the cluster version that nodes write
 * @param finalizedVersion the cluster version that every build must support
 * @param availableVersion the newest cluster version that some node's build supports
 * @param pendingWork what keeps the next version from being finalized, or from becoming active
 */
public record UpgradeStatus(
    int activeVersion,
    int finalizedVersion,
    int availableVersion,
    List<NodeVersion> nodes,
    List<String> pendingWork) {
  /** The build with which a node has last registered. */
  public record NodeVersion(int id, boolean alive, String build, int newestVersion) {}

  /** The body of {@code PUT /v1/upgrade}. */
  public record Finalization(int version) {
    public Finalization {
      Ranges.checkMinimum("version", version, ClusterVersion.OLDEST.getNumber());
    }
  }

  static UpgradeStatus of(ClusterMetadata metadata) {
    UpgradeState upgrade = metadata.getMembership().upgrade();
    List<NodeVersion> nodes = new ArrayList<>();
    List<String> pendingWork = new ArrayList<>();
    int availableVersion = upgrade.targetVersion();
    for (NodeInfo node : metadata.getNodes()) {
      NodeBuild build = node.descriptor().build();
      nodes.add(new NodeVersion(node.id(), node.alive(), build.name(), build.newestVersion()));
      availableVersion = Math.max(availableVersion, build.newestVersion());
      if (upgrade.isWaitingFor(node.id())) {
        pendingWork.add(
            "node %d has not prepared cluster version %d"
                .formatted(node.id(), upgrade.targetVersion()));
      }
    }
    if (availableVersion > upgrade.targetVersion()) {
      pendingWork.addAll(UpgradeRules.findBlockers(metadata, availableVersion));
    }
    return new UpgradeStatus(
        upgrade.activeVersion(), upgrade.targetVersion(), availableVersion, nodes, pendingWork);
  }
}

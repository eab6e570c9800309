package io.onelog.metadata.state;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.UpgradeState;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a process may be part of the cluster. The controller and the process both ask.
 */
public final class NodeAdmission {
  private NodeAdmission() {}

  /** Returns why {@code node} is refused, for its operator, or null if it is accepted. */
  public static @Nullable String findRefusal(ClusterMetadata metadata, NodeDescriptor node) {
    ClusterMembership membership = metadata.getMembership();
    if (membership.isRemoved(node.id())) {
      return describeRemoval(node.id());
    }
    // Builds without cluster versions have logged registrations in what is now version 1.
    int newestVersion = Math.max(node.build().newestVersion(), ClusterVersion.OLDEST.getNumber());
    if (newestVersion < membership.upgrade().targetVersion()) {
      return describeOldBuild(membership.upgrade(), node.build().name(), newestVersion);
    }
    if (!node.hasRole(NodeRole.CONTROLLER) && membership.voters().contains(node.id())) {
      return "node %d is a voter, so it needs the controller role until `onelog voter remove %d` has completed"
          .formatted(node.id(), node.id());
    }
    NodeInfo registered = metadata.getNode(node.id());
    if (!node.hasRole(NodeRole.STORAGE)
        && registered != null
        && registered.hasRole(NodeRole.STORAGE)
        && (!membership.isDraining(node.id()) || metadata.countReplicasOn(node.id()) > 0)) {
      return "node %d needs the storage role until `onelog node drain %d` has completed"
          .formatted(node.id(), node.id());
    }
    return null;
  }

  /** Returns the refusal of a process that runs as the removed node {@code nodeId}. */
  public static String describeRemoval(int nodeId) {
    return NodeRefusedException.describeRemoval(nodeId)
        + "; to join again, use a new node_id and an empty data directory";
  }

  /** Activates the cluster's version, or throws {@link NodeRefusedException} on too old a build. */
  public static void adoptVersion(ClusterMembership membership, VersionGate gate) {
    UpgradeState upgrade = membership.upgrade();
    int newestVersion = gate.getNewestVersion().getNumber();
    if (newestVersion < upgrade.targetVersion()) {
      throw new NodeRefusedException(describeOldBuild(upgrade, gate.getBuild(), newestVersion));
    }
    gate.markActive(ClusterVersion.of(upgrade.activeVersion()));
  }

  private static String describeOldBuild(UpgradeState upgrade, String build, int newestVersion) {
    return "cluster version %d is finalized, and build %s supports versions up to %d; start a newer build"
        .formatted(upgrade.targetVersion(), build, newestVersion);
  }
}

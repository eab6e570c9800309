package io.onelog.metadata;

import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.ClusterVersion;
import java.util.List;

/**
 * The cluster's version, as numbers of {@link ClusterVersion}. A finalization raises {@code
 * targetVersion}, and {@code activeVersion} follows once every node has prepared it.
 *
 * @param activeVersion the version that nodes write
 * @param targetVersion the version that every node's build must support
 * @param preparedIds the nodes that have prepared {@code targetVersion}; empty once it is active
 */
public record UpgradeState(
    @AddedIn(formatVersion = 6, defaultValue = 1) int activeVersion,
    @AddedIn(formatVersion = 6, defaultValue = 1) int targetVersion,
    @AddedIn(formatVersion = 6) List<Integer> preparedIds) {
  public UpgradeState {
    preparedIds = List.copyOf(preparedIds);
  }

  public static UpgradeState ofActiveVersion(int version) {
    return new UpgradeState(version, version, List.of());
  }

  public boolean isActive(ClusterVersion version) {
    return activeVersion >= version.getNumber();
  }

  /** Returns whether the activation of {@link #targetVersion} waits for {@code nodeId}. */
  public boolean isWaitingFor(int nodeId) {
    return activeVersion < targetVersion && !preparedIds.contains(nodeId);
  }
}

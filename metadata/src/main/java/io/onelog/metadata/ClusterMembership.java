package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's voters, and what operators have decided about its nodes.
 *
 * @param drainingIds the nodes that give up their replicas and devices, and get no new ones
 * @param releasedIds the draining nodes that have reported that they hold no device
 * @param removedIds the nodes that have been removed. Their ids are never accepted again.
 * @param isBalancing whether the controller evens out replicas and leaders by itself
 */
public record ClusterMembership(
    VoterSet voters,
    List<Integer> drainingIds,
    List<Integer> releasedIds,
    List<Integer> removedIds,
    boolean isBalancing,
    UpgradeState upgrade,
    ReplicationFactor replicationFactor,
    @Since(ClusterVersion.V2) Map<Integer, StopLease> stopLeases) {
  public static final ClusterMembership EMPTY =
      new ClusterMembership(
          VoterSet.EMPTY,
          List.of(),
          List.of(),
          List.of(),
          true,
          UpgradeState.ofActiveVersion(ClusterVersion.OLDEST.getNumber()),
          ReplicationFactor.UNKNOWN,
          Map.of());

  public ClusterMembership {
    drainingIds = List.copyOf(drainingIds);
    releasedIds = List.copyOf(releasedIds);
    removedIds = List.copyOf(removedIds);
    stopLeases = Collections.unmodifiableMap(new TreeMap<>(stopLeases));
  }

  public boolean isDraining(int nodeId) {
    return drainingIds.contains(nodeId);
  }

  public boolean hasReleasedDevices(int nodeId) {
    return releasedIds.contains(nodeId);
  }

  public boolean hasStopLease(int nodeId) {
    return stopLeases.containsKey(nodeId);
  }

  public boolean isRemoved(int nodeId) {
    return removedIds.contains(nodeId);
  }

  public ClusterMembership withVoters(VoterSet newVoters) {
    return new ClusterMembership(
        newVoters,
        drainingIds,
        releasedIds,
        removedIds,
        isBalancing,
        upgrade,
        replicationFactor,
        stopLeases);
  }

  public ClusterMembership withReplicationFactor(ReplicationFactor factor) {
    return new ClusterMembership(
        voters, drainingIds, releasedIds, removedIds, isBalancing, upgrade, factor, stopLeases);
  }

  public ClusterMembership withDraining(int nodeId, boolean isDraining) {
    return new ClusterMembership(
        voters,
        isDraining ? addId(drainingIds, nodeId) : removeId(drainingIds, nodeId),
        isDraining ? releasedIds : removeId(releasedIds, nodeId),
        removedIds,
        isBalancing,
        upgrade,
        replicationFactor,
        stopLeases);
  }

  public ClusterMembership withDevicesReleased(int nodeId) {
    return new ClusterMembership(
        voters,
        drainingIds,
        addId(releasedIds, nodeId),
        removedIds,
        isBalancing,
        upgrade,
        replicationFactor,
        stopLeases);
  }

  public ClusterMembership withRemoved(int nodeId) {
    return new ClusterMembership(
        voters,
        removeId(drainingIds, nodeId),
        removeId(releasedIds, nodeId),
        addId(removedIds, nodeId),
        isBalancing,
        upgrade,
        replicationFactor,
        stopLeases);
  }

  public ClusterMembership withBalancing(boolean isEnabled) {
    return new ClusterMembership(
        voters,
        drainingIds,
        releasedIds,
        removedIds,
        isEnabled,
        upgrade,
        replicationFactor,
        stopLeases);
  }

  public ClusterMembership withUpgrade(UpgradeState newUpgrade) {
    return new ClusterMembership(
        voters,
        drainingIds,
        releasedIds,
        removedIds,
        isBalancing,
        newUpgrade,
        replicationFactor,
        stopLeases);
  }

  /** A null {@code lease} ends that of {@code nodeId}. */
  public ClusterMembership withStopLease(int nodeId, @Nullable StopLease lease) {
    Map<Integer, StopLease> leases = new TreeMap<>(stopLeases);
    leases.compute(nodeId, (_, _) -> lease);
    return new ClusterMembership(
        voters,
        drainingIds,
        releasedIds,
        removedIds,
        isBalancing,
        upgrade,
        replicationFactor,
        leases);
  }

  private static List<Integer> addId(List<Integer> nodeIds, int nodeId) {
    return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).distinct().sorted().toList();
  }

  private static List<Integer> removeId(List<Integer> nodeIds, int nodeId) {
    return nodeIds.stream().filter(id -> id != nodeId).toList();
  }
}

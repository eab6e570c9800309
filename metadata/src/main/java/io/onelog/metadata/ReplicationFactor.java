package io.onelog.metadata;

import io.onelog.core.codec.AddedIn;

/**
 * The replicas that each shard should have.
 *
 * @param target the count with enough storage nodes, or 0 before the cluster has formed
 * @param minimum the count with which the cluster has formed, and below which no drain takes it
 */
public record ReplicationFactor(
    @AddedIn(formatVersion = 6) int target, @AddedIn(formatVersion = 6) int minimum) {
  public static final ReplicationFactor UNKNOWN = new ReplicationFactor(0, 0);

  /**
   * Returns the count that the storage nodes of {@code metadata} allow, or 0 before the cluster has
   * formed.
   */
  public static int computeReplicaCount(ClusterMetadata metadata) {
    ReplicationFactor factor = metadata.getMembership().replicationFactor();
    return Math.clamp(
        metadata.getActiveNodes(NodeRole.STORAGE).size(), factor.minimum, factor.target);
  }
}

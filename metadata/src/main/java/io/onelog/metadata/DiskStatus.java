package io.onelog.metadata;

import java.util.List;
import java.util.Map;

/**
 * What one node knows of data directories that cannot take part. It needs no controller.
 *
 * @param awaitedNodeIds by the id of each unverified node, the absent nodes for which it waits
 * @param divergedNodeIds the nodes that hold a history which the cluster has abandoned
 * @param responsiveNodeIds the other nodes of this history whose directories it has just heard of
 * @param silentVoterIds the other voters from which it has no recent message
 * @param unregisteredNodeIds the running nodes, this one included, that have not registered
 * @param outdatedNodeIds those of them whose directory has been found to be empty or older
 * @param restoredNodeIds those of them whose directory is declared a copy, and not yet verified
 * @param logFailures by the id of a running node, why its consensus log is not running
 * @param isUninitialized whether this node knows of no cluster, and no operator has declared one
 */
public record DiskStatus(
    Map<Integer, List<Integer>> awaitedNodeIds,
    List<Integer> divergedNodeIds,
    List<Integer> responsiveNodeIds,
    List<Integer> silentVoterIds,
    List<Integer> unregisteredNodeIds,
    List<Integer> outdatedNodeIds,
    List<Integer> restoredNodeIds,
    Map<Integer, String> logFailures,
    boolean isUninitialized) {
  /** The status of a node without a data directory. */
  public static final DiskStatus EMPTY =
      new DiskStatus(
          Map.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), Map.of(),
          false);
}

package io.onelog.metadata.identity;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.protocol.DiskState;
import io.onelog.metadata.protocol.VoterStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The latest announcements of the running nodes, the local one included, by node id. */
record RunningNodes(
    VoterSet voters, Map<Integer, DiskState> states, Map<Integer, VoterStatus> statuses) {
  List<Integer> listUnregisteredIds() {
    return states.keySet().stream().filter(id -> states.get(id) != DiskState.REGISTERED).toList();
  }

  boolean hasRegisteredStorageNode(ClusterMetadata image) {
    return image.getLiveNodes(NodeRole.STORAGE).stream()
        .anyMatch(node -> states.get(node.id()) == DiskState.REGISTERED);
  }

  List<Integer> listRestoredIds() {
    return states.keySet().stream().filter(id -> states.get(id) == DiskState.RESTORED).toList();
  }

  /** Returns the unregistered nodes whose directory is an older copy, or has been emptied. */
  List<Integer> listOutdatedIds() {
    boolean isFormed = statuses.values().stream().anyMatch(status -> status.appliedIndex() > 0);
    return states.entrySet().stream()
        .filter(
            entry ->
                switch (entry.getValue()) {
                  case REFUTED, REPLACED -> true;
                  case VERIFIED ->
                      isFormed
                          && voters.contains(entry.getKey())
                          && getStatus(entry.getKey()).appliedIndex() == 0;
                  case UNVERIFIED, RESTORED, VOUCHED, REGISTERED, DIVERGED -> false;
                })
        .map(Map.Entry::getKey)
        .toList();
  }

  Map<Integer, String> collectLogFailures() {
    Map<Integer, String> failures = new TreeMap<>();
    statuses.forEach((nodeId, status) -> failures.compute(nodeId, (_, _) -> status.logFailure()));
    return failures;
  }

  /**
   * Returns the voter with the newest log, if the logs that remain without {@code lostIds} are no
   * quorum. A quorum of the voters' nodes must run, so that no other side of a partition has one.
   */
  Optional<Integer> findRecoverySource(List<Integer> lostIds) {
    if (statuses.values().stream().anyMatch(VoterStatus::isControllerReachable)
        || !voters.isQuorum(this::isVerified)
        || voters.isQuorum(this::hasVotingLog)
        || !voters.getNodeIds().stream().allMatch(id -> isOutcomeKnown(id, lostIds))) {
      return Optional.empty();
    }
    return voters.getNodeIds().stream()
        .filter(this::hasVotingLog)
        .max(Comparator.comparingLong(id -> getStatus(id).appliedIndex()));
  }

  /** An absent or unreadable log may be intact, so only an operator can give it up. */
  private boolean isOutcomeKnown(int nodeId, List<Integer> lostIds) {
    return states.containsKey(nodeId)
        ? isVerified(nodeId) && (getStatus(nodeId).logFailure() == null || lostIds.contains(nodeId))
        : lostIds.contains(nodeId);
  }

  /** A new voter id may have copied entries, but has no vote before its node registers. */
  private boolean hasVotingLog(int nodeId) {
    return getStatus(nodeId).hasUsableLog() && states.get(nodeId) != DiskState.REPLACED;
  }

  private boolean isVerified(int nodeId) {
    DiskState state = states.get(nodeId);
    return state == DiskState.VERIFIED
        || state == DiskState.REPLACED
        || state == DiskState.REGISTERED;
  }

  private VoterStatus getStatus(int nodeId) {
    return statuses.getOrDefault(nodeId, VoterStatus.UNKNOWN);
  }
}

package io.onelog.metadata.identity;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.VoterSet;
import io.onelog.metadata.protocol.DiskState;
import io.onelog.metadata.protocol.DiskVersion;
import io.onelog.metadata.protocol.IdentityResponse;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Evaluates what the answers so far prove about a booting node's directory. {@code
 * models/disk-verification.pml} models these rules.
 *
 * @param witnesses the answers of the nodes that share this node's cluster and history
 * @param isAbsent tests whether a node has not answered, and no operator has given it up
 * @param isWaived tests whether an operator has declared that the directory lacks no commit of a
 *     node
 */
record VouchingRule(
    DiskIdentity stored,
    VoterSet voters,
    Set<Integer> isrPeerIds,
    Map<Integer, IdentityResponse> witnesses,
    IntPredicate isAbsent,
    IntPredicate isWaived) {
  private static final DiskVersion NO_VERSION = new DiskVersion(0, 0, List.of());

  /** During a change, either list may be the one in which the controller can find a quorum. */
  static boolean isMajority(VoterSet voters, IntPredicate condition) {
    return VoterSet.isMajority(voters.voterIds(), condition)
        || VoterSet.isMajority(voters.targetIds(), condition);
  }

  /** Returns the latest version of the directory that a witness knows or has ever reported. */
  DiskVersion findWitnessedVersion() {
    return findAnsweredVersion()
        .selectLater(
            stored.evidence().witnessedVersions().getOrDefault(stored.nodeId(), NO_VERSION));
  }

  /** Returns the latest version of the directory in {@code witnesses}. */
  DiskVersion findAnsweredVersion() {
    return witnesses.values().stream()
        .map(this::getWitnessedVersion)
        .reduce(NO_VERSION, DiskVersion::selectLater);
  }

  boolean isOlderCopy() {
    return findWitnessedVersion().generation() > stored.generation();
  }

  /**
   * Returns whether the voters with current or newer logs need the vote of this older copy. Only a
   * bare majority keeps its votes, so that no election can pass over the newest log.
   */
  boolean isInNewestMajority() {
    return !voters.isQuorum(this::hasPreferredLog);
  }

  private boolean hasPreferredLog(int nodeId) {
    IdentityResponse witness = witnesses.get(nodeId);
    if (witness == null || !witness.disks().voter().hasUsableLog()) {
      return false;
    }
    long appliedIndex = witness.disks().voter().appliedIndex();
    return !isInState(nodeId, DiskState.REFUTED)
        || appliedIndex > stored.consensusIndex()
        || (appliedIndex == stored.consensusIndex() && nodeId > stored.nodeId());
  }

  /** Returns whether this node could have registered again without any voter that has answered. */
  boolean mayHaveRunUnobserved() {
    return isMajority(voters, id -> id == stored.nodeId() || isAbsent.test(id));
  }

  /** Returns the absent nodes with which this one could have committed without any witness. */
  Set<Integer> findPossibleHolders() {
    Set<Integer> holderIds = new TreeSet<>(isrPeerIds);
    if (mayHaveRunUnobserved()) {
      holderIds.addAll(voters.getNodeIds());
    } else if (stored.evidence().isStopPlanned()) {
      // The recorded run has ended, and a later one would have registered with an answering voter.
      return Set.of();
    }
    holderIds.removeIf(id -> !isAbsent.test(id) || isWaived.test(id));
    return holderIds;
  }

  /**
   * Returns whether no absent node can hold a commit that the directory lacks, or a witness vouches
   * for it.
   */
  boolean isVouched() {
    Set<Integer> holderIds = findPossibleHolders();
    return !isOlderCopy()
        && (holderIds.isEmpty()
            || witnesses.keySet().stream().anyMatch(id -> isVoucher(id, holderIds)));
  }

  /** Returns whether the witness {@code nodeId} has been verified, and keeps its vote. */
  boolean isVerified(int nodeId) {
    return isInState(nodeId, DiskState.VERIFIED) || isInState(nodeId, DiskState.REGISTERED);
  }

  boolean isFollowingLeader(int nodeId) {
    IdentityResponse witness = witnesses.get(nodeId);
    return witness != null && witness.disks().voter().isFollowingLeader();
  }

  /**
   * Returns whether {@code nodeId} is behind what this node has witnessed, and knows it as no
   * voter.
   */
  boolean isRestoredWithoutSelf(int nodeId) {
    IdentityResponse witness = witnesses.get(nodeId);
    return witness != null
        && !witness.voters().contains(stored.nodeId())
        && witness.disks().versions().getOrDefault(nodeId, NO_VERSION).generation()
            < stored.evidence().witnessedVersions().getOrDefault(nodeId, NO_VERSION).generation();
  }

  /** Returns whether {@code nodeId} runs on an older copy than this node has witnessed. */
  boolean isRolledBack(int nodeId) {
    IdentityResponse witness = witnesses.get(nodeId);
    return witness != null
        && witness
            .disks()
            .versions()
            .getOrDefault(nodeId, NO_VERSION)
            .isRolledBackFrom(
                stored.evidence().witnessedVersions().getOrDefault(nodeId, NO_VERSION));
  }

  boolean deniesRegistration(int nodeId) {
    IdentityResponse witness = witnesses.get(nodeId);
    return witness != null && witness.isNodeUnknown() && stored.hasRegistered();
  }

  boolean isVerifiedOrVouched(int nodeId) {
    return isVerified(nodeId) || isInState(nodeId, DiskState.VOUCHED);
  }

  /**
   * A voucher heard this node without delay until the directory's last generation, and was not
   * paused during a possible later run. A planned stop is no common power loss, so only a survivor
   * can follow it.
   */
  private boolean isVoucher(int nodeId, Set<Integer> holderIds) {
    IdentityResponse witness = requireNonNull(witnesses.get(nodeId));
    return getWitnessedVersion(witness).generation() >= stored.evidence().minVouchingGeneration()
        && Collections.disjoint(witness.interruptedNodeIds(), holderIds)
        && (!stored.evidence().isStopPlanned() || isVerified(nodeId));
  }

  private boolean isInState(int nodeId, DiskState state) {
    IdentityResponse witness = witnesses.get(nodeId);
    return witness != null && witness.disks().state() == state;
  }

  private DiskVersion getWitnessedVersion(IdentityResponse witness) {
    return witness.disks().versions().getOrDefault(stored.nodeId(), NO_VERSION);
  }
}

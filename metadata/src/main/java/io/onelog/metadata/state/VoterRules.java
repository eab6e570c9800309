package io.onelog.metadata.state;

import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.VoterSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes of the voter set, one node at a time. The controller's leader carries them out. */
public final class VoterRules {
  /** Fewer voters tolerate no failure. */
  public static final int MIN_VOTER_COUNT = 3;

  /** Leaves room to replace voters of five by adding first. */
  public static final int MAX_VOTER_COUNT = 7;

  private VoterRules() {}

  static CommandResult setVoter(ControllerState state, int nodeId, boolean isVoter) {
    VoterSet voters = state.getMembership().voters();
    NodeInfo node = state.getNode(nodeId);
    // A founder may have died before it registered.
    HostPort address =
        node == null ? voters.addresses().get(nodeId) : node.descriptor().clusterAddress();
    if (address == null) {
      return MembershipRules.createNodeNotFound(state, nodeId);
    }
    if (voters.targetIds().contains(nodeId) == isVoter) {
      return CommandResult.OK;
    }
    int changingId = voters.getChangingId();
    if (changingId != ShardInfo.NO_NODE && changingId != nodeId) {
      return CommandResult.createFailure(
          Status.CONFLICT,
          "node %d is still joining or leaving the voters; wait for that change, or reverse it"
              .formatted(changingId));
    }
    VoterSet changed = voters.withChange(nodeId, address, isVoter);
    String blocker =
        isVoter
            ? findAdditionBlocker(nodeId, node, changed)
            : findRemovalBlocker(state.getMetadata(), changed, changingId == nodeId);
    if (blocker != null) {
      return CommandResult.createFailure(Status.UNSAFE, blocker);
    }
    state.setMembership(state.getMembership().withVoters(changed));
    return CommandResult.OK;
  }

  /** Returns whether the removal of the voter {@code nodeId} would be accepted now. */
  public static boolean mayRemove(ClusterMetadata metadata, int nodeId) {
    VoterSet voters = metadata.getMembership().voters();
    int changingId = voters.getChangingId();
    VoterSet changed =
        voters.withChange(nodeId, requireNonNull(voters.addresses().get(nodeId)), false);
    return (changingId == ShardInfo.NO_NODE || changingId == nodeId)
        && findRemovalBlocker(metadata, changed, changingId == nodeId) == null;
  }

  static void completeChange(ControllerState state, ControllerRecord.CompleteVoterChange record) {
    VoterSet voters = state.getMembership().voters();
    if (voters.version() == record.version()) {
      state.setMembership(state.getMembership().withVoters(voters.withChangeCompleted()));
    }
  }

  /** Records a voter's new address, so that other nodes find it after their restarts. */
  static void updateAddress(ControllerState state, NodeDescriptor node) {
    VoterSet voters = state.getMembership().voters();
    NodeInfo previous = state.getNode(node.id());
    if (voters.contains(node.id())
        && previous != null
        && !previous.descriptor().clusterAddress().equals(node.clusterAddress())) {
      state.setMembership(
          state.getMembership().withVoters(voters.withAddress(node.id(), node.clusterAddress())));
    }
  }

  private static @Nullable String findAdditionBlocker(
      int nodeId, @Nullable NodeInfo node, VoterSet changed) {
    if (node == null || !node.alive()) {
      return "node %d is dead, and a dead voter would weaken the quorum".formatted(nodeId);
    }
    if (!node.hasRole(NodeRole.CONTROLLER)) {
      return "node %d lacks the controller role; add it to `roles` and restart the node"
          .formatted(nodeId);
    }
    return changed.targetIds().size() > MAX_VOTER_COUNT
        ? "the controller has the maximum of %d voters".formatted(MAX_VOTER_COUNT)
        : null;
  }

  private static @Nullable String findRemovalBlocker(
      ClusterMetadata metadata, VoterSet changed, boolean isReversal) {
    List<Integer> remainingIds = changed.targetIds();
    if (remainingIds.size() < MIN_VOTER_COUNT && !isReversal) {
      return "%d voters would remain, which tolerate no failure; add a voter first"
          .formatted(remainingIds.size());
    }
    List<Integer> deadIds = remainingIds.stream().filter(id -> !metadata.isAlive(id)).toList();
    // A voter that has missed a change votes only for voters that it knows, so those must stay.
    if (!deadIds.isEmpty() && metadata.isAlive(changed.getChangingId()) && !isReversal) {
      return "the voters %s are dead; start or remove them first".formatted(deadIds);
    }
    return VoterSet.isMajority(remainingIds, metadata::isAlive)
        ? null
        : "no majority of the remaining voters %s is alive".formatted(remainingIds);
  }
}

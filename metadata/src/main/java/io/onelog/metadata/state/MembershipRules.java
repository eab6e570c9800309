package io.onelog.metadata.state;

import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ReplicationFactor;
import io.onelog.metadata.ShardInfo;
import org.jspecify.annotations.Nullable;

/** Drain and removal of nodes. Each refusal tells the operator what to do first. */
final class MembershipRules {
  private MembershipRules() {}

  static CommandResult applyCommand(
      ControllerState state, int senderId, Command.MembershipCommand command) {
    if (state.getMetadata().getSessionStream() == null) {
      return CommandResult.createFailure(
          Status.NOT_ENOUGH_NODES,
          "the cluster is still waiting for its %d initial storage nodes"
              .formatted(state.settings.initialNodeCount()));
    }
    return switch (command) {
      case Command.SetDraining drain -> setDraining(state, drain.nodeId(), drain.isDraining());
      case Command.ReportDevicesReleased _ -> recordRelease(state, senderId);
      case Command.RemoveNode remove -> removeNode(state, remove.nodeId());
      case Command.SetVoter voter -> VoterRules.setVoter(state, voter.nodeId(), voter.isVoter());
      case Command.MoveShard move -> MoveRules.moveShard(state, move.shardId(), move.replicas());
      case Command.AcceptDataLossV1 loss -> DataLossRules.acceptDataLossV1(state, loss.nodeIds());
      case Command.AcceptDataLoss loss -> DataLossRules.acceptDataLoss(state, loss.nodeIds());
      case Command.AcceptLastCopyDamage acceptance ->
          DataLossRules.acceptLastCopyDamage(state, acceptance.nodeIds());
      case Command.FinalizeUpgrade upgrade ->
          UpgradeRules.finalizeUpgrade(state, upgrade.version());
      case Command.ReportVersionPrepared report ->
          UpgradeRules.recordPreparation(state, senderId, report.version());
      case Command.AcquireStopLease request -> StopLeaseRules.acquireLease(state, request);
      case Command.ReleaseStopLease request -> StopLeaseRules.releaseLease(state, request);
      case Command.SetBalancing balancing -> {
        state.setMembership(state.getMembership().withBalancing(balancing.isEnabled()));
        yield CommandResult.OK;
      }
    };
  }

  static CommandResult createNodeNotFound(ControllerState state, int nodeId) {
    return CommandResult.createFailure(
        Status.NOT_FOUND,
        state.getMembership().isRemoved(nodeId)
            ? "node %d has been removed".formatted(nodeId)
            : "node %d is not part of the cluster; a node joins when it starts".formatted(nodeId));
  }

  /**
   * Records the factor once. Earlier releases lowered it to the initial node count, which {@code
   * isUpgraded} undoes.
   */
  static void recordReplicationFactor(ControllerState state, boolean isUpgraded) {
    ClusterSettings settings = state.settings;
    if (state.rulesVersion >= 7
        && state.getMembership().replicationFactor().equals(ReplicationFactor.UNKNOWN)) {
      int target =
          isUpgraded && settings.initialNodeCount() == ShardInfo.MIN_ISR_SIZE
              ? ClusterSettings.DEFAULT.replicationFactor()
              : settings.replicationFactor();
      state.setMembership(
          state
              .getMembership()
              .withReplicationFactor(
                  new ReplicationFactor(target, computeMinReplicaCount(settings))));
    }
  }

  /** Returns the replicas of a shard that is placed now. */
  static int computeReplicaCount(ControllerState state) {
    return Math.max(
        computeMinReplicaCount(state.settings),
        ReplicationFactor.computeReplicaCount(state.getMetadataWithoutStreams()));
  }

  static int computeMinReplicaCount(ClusterSettings settings) {
    return Math.min(settings.replicationFactor(), settings.initialNodeCount());
  }

  private static CommandResult setDraining(ControllerState state, int nodeId, boolean isDraining) {
    NodeInfo node = state.getNode(nodeId);
    if (node == null) {
      return createNodeNotFound(state, nodeId);
    }
    if (isDraining == state.getMembership().isDraining(nodeId)) {
      return CommandResult.OK;
    }
    CommandResult validation = isDraining ? validateRemainingNodes(state, node) : CommandResult.OK;
    if (validation.isOk()) {
      state.setMembership(state.getMembership().withDraining(nodeId, isDraining));
      if (!isDraining) {
        MoveRules.cancelMovesFrom(state, nodeId);
      }
    }
    return validation;
  }

  private static CommandResult validateRemainingNodes(ControllerState state, NodeInfo node) {
    CommandResult validation = validateStorageCount(state, node);
    if (validation.isOk()
        && node.hasRole(NodeRole.GATEWAY)
        && !state.getMembership().isDraining(node.id())
        && state.getMetadata().getActiveNodes(NodeRole.GATEWAY).stream()
            .noneMatch(other -> other.id() != node.id() && (other.alive() || !node.alive()))) {
      return CommandResult.createFailure(
          Status.UNSAFE,
          "node %d is the last gateway that could take devices; add another first"
              .formatted(node.id()));
    }
    return validation;
  }

  private static CommandResult validateStorageCount(ControllerState state, NodeInfo node) {
    int minimumCount = computeMinReplicaCount(state.settings);
    long remainingCount =
        state.getMetadata().getActiveNodes(NodeRole.STORAGE).stream()
            .filter(other -> other.id() != node.id())
            .count();
    return remainingCount >= minimumCount
        ? CommandResult.OK
        : CommandResult.createFailure(
            Status.NOT_ENOUGH_NODES,
            "without node %d, %d storage nodes would remain for %d replicas per shard; add a node first"
                .formatted(node.id(), remainingCount, minimumCount));
  }

  private static CommandResult recordRelease(ControllerState state, int nodeId) {
    if (state.getMembership().isDraining(nodeId)) {
      state.setMembership(state.getMembership().withDevicesReleased(nodeId));
    }
    return CommandResult.OK;
  }

  private static CommandResult removeNode(ControllerState state, int nodeId) {
    NodeInfo node = state.getNode(nodeId);
    if (node == null) {
      return state.getMembership().isRemoved(nodeId)
          ? CommandResult.OK
          : createNodeNotFound(state, nodeId);
    }
    String blocker = findRemovalBlocker(state.getMetadata(), node);
    CommandResult validation =
        blocker == null
            ? validateRemainingNodes(state, node)
            : CommandResult.createFailure(Status.UNSAFE, blocker);
    if (validation.isOk()) {
      state.removeNode(nodeId);
      StopLeaseRules.endLease(state, nodeId);
      UpgradeRules.activateIfPrepared(state);
    }
    return validation;
  }

  private static @Nullable String findRemovalBlocker(ClusterMetadata metadata, NodeInfo node) {
    ClusterMembership membership = metadata.getMembership();
    int nodeId = node.id();
    long replicaCount = metadata.countReplicasOn(nodeId);
    if (replicaCount > 0) {
      return "node %d holds %d replicas; run `onelog node drain %d --wait` first"
          .formatted(nodeId, replicaCount, nodeId);
    }
    if (node.alive() && !membership.hasReleasedDevices(nodeId)) {
      return "node %d is running and not drained; run `onelog node drain %d --wait` first"
          .formatted(nodeId, nodeId);
    }
    return membership.voters().contains(nodeId)
        ? "node %d is a voter; run `onelog voter remove %d --wait` first".formatted(nodeId, nodeId)
        : null;
  }
}

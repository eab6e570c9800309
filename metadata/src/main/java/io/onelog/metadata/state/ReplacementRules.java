package io.onelog.metadata.state;

import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeReplacement;
import io.onelog.metadata.ShardInfo;

/**
 * The start and end of a dead node's {@link NodeReplacement}. Its replicas move as any others do.
 */
final class ReplacementRules {
  private ReplacementRules() {}

  static void startReplacement(ControllerState state, ControllerRecord.StartReplacement record) {
    NodeInfo node = state.getNode(record.nodeId());
    ClusterMembership membership = state.getMembership();
    if (node != null
        && !node.alive()
        && node.incarnation() == record.incarnation()
        && !membership.isReplacing(node.id())) {
      state.setMembership(
          membership.withReplacement(
              node.id(), new NodeReplacement(record.isOverdue(), ShardInfo.NO_NODE)));
    }
  }

  static void endReplacement(ControllerState state, int nodeId) {
    NodeInfo node = state.getNode(nodeId);
    if (node != null && node.alive()) {
      state.setMembership(state.getMembership().withReplacement(nodeId, null));
    }
  }

  /** The step is subject to the same checks as an operator's. */
  static void replaceVoter(ControllerState state, ControllerRecord.ReplaceVoter step) {
    if (state.getMembership().isReplacing(step.replacedId())
        && state.getMembership().voters().version() == step.votersVersion()
        && VoterRules.setVoter(state, step.nodeId(), step.isVoter()).isOk()) {
      state.setMembership(
          state
              .getMembership()
              .withReplacement(
                  step.replacedId(),
                  new NodeReplacement(true, step.isVoter() ? step.nodeId() : ShardInfo.NO_NODE)));
    }
  }
}

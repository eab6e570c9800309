package io.onelog.metadata.state;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.StopLease;
import java.util.List;
import java.util.function.IntPredicate;

/** Grants and ends {@link StopLease}s. The log orders concurrent requests. */
final class StopLeaseRules {
  private StopLeaseRules() {}

  static CommandResult acquireLease(ControllerState state, Command.AcquireStopLease request) {
    int nodeId = request.nodeId();
    if (state.getNode(nodeId) == null) {
      return MembershipRules.createNodeNotFound(state, nodeId);
    }
    StopLease held = state.getMembership().stopLeases().get(nodeId);
    boolean isForced = request.isForced() || (held != null && held.isForced());
    List<String> blockers = isForced ? List.of() : findBlockers(state, request);
    if (!blockers.isEmpty()) {
      return CommandResult.createFailure(CommandResult.Status.UNSAFE, String.join("; ", blockers));
    }
    state.setMembership(
        state.getMembership().withStopLease(nodeId, new StopLease(state.version, isForced)));
    return CommandResult.OK;
  }

  private static List<String> findBlockers(
      ControllerState state, Command.AcquireStopLease request) {
    IntPredicate canVote = request.workingVoterIds()::contains;
    IntPredicate canStore = request.workingStorageIds()::contains;
    return state.getClusterVersion().isAtLeast(ClusterVersion.V4)
        ? StopCheck.findBlockers(
            state.getMetadata(), request.nodeId(), canVote, canStore, request.cutLinks())
        : StopCheck.findBlockersByCount(state.getMetadata(), request.nodeId(), canVote, canStore);
  }

  static CommandResult releaseLease(ControllerState state, Command.ReleaseStopLease request) {
    if (state.getNode(request.nodeId()) == null) {
      return MembershipRules.createNodeNotFound(state, request.nodeId());
    }
    StopLease held = state.getMembership().stopLeases().get(request.nodeId());
    if (held != null && held.id() <= request.maxLeaseId()) {
      endLease(state, request.nodeId());
    }
    return CommandResult.OK;
  }

  static void endLease(ControllerState state, int nodeId) {
    if (state.getMembership().hasStopLease(nodeId)) {
      state.setMembership(state.getMembership().withStopLease(nodeId, null));
    }
  }
}

package io.onelog.metadata.controller;

import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.consensus.ConsensusLog;
import io.onelog.metadata.identity.VoterTracker;
import io.onelog.metadata.protocol.Heartbeat;
import io.onelog.metadata.state.ControllerRecord;
import io.onelog.metadata.state.ControllerStateMachine;

/**
 * Makes the consensus group's configuration follow the recorded voter set during one term. It acts
 * on one node at a time, and repeats its requests, so a new leader finishes a change that was
 * begun.
 */
final class VoterReconciler {
  private final ControllerStateMachine stateMachine;
  private final ConsensusLog log;
  private final VoterTracker tracker;

  /** The version of the voter set whose joining node has been seen to have its vote. */
  private long admittedVersion;

  VoterReconciler(ControllerStateMachine stateMachine, ConsensusLog log, VoterTracker tracker) {
    this.stateMachine = stateMachine;
    this.log = log;
    this.tracker = tracker;
  }

  /** Returns the set with which a new cluster forms. */
  VoterSet getInitialVoters() {
    return tracker.getVoters().toFounders();
  }

  /**
   * Gives the vote to the voter id in {@code heartbeat}, if its node is meant to have one.
   *
   * @return false if the node is an established voter that has yet to regain its vote
   */
  boolean admitVoter(int nodeId, Heartbeat heartbeat) {
    VoterSet voters = stateMachine.isInitialized() ? stateMachine.getVoters() : getInitialVoters();
    if (!voters.targetIds().contains(nodeId) || heartbeat.voterId() == 0) {
      return true;
    }
    // Until a joining node knows of the change, it may retire this id for an earlier removal.
    if (nodeId == voters.getChangingId() && heartbeat.votersVersion() < voters.version()) {
      return true;
    }
    boolean hasVote = log.ensureVoter(nodeId, heartbeat.voterId());
    if (nodeId != voters.getChangingId()) {
      return hasVote;
    }
    if (hasVote) {
      admittedVersion = voters.version();
    }
    return true;
  }

  /**
   * Advances the running change, and proposes its completion once the consensus group has made it.
   */
  void advanceChange(ProposalQueue proposals) {
    VoterSet voters = stateMachine.getVoters();
    int nodeId = voters.getChangingId();
    if (nodeId != ShardInfo.NO_NODE
        && (voters.targetIds().contains(nodeId)
            ? admittedVersion == voters.version()
            : log.ensureNonVoter(nodeId))) {
      proposals.proposeOnce(new ControllerRecord.CompleteVoterChange(voters.version()));
    }
  }

  /** A node may be dead only because every voter that it knows has left. */
  void announceVotersToDeadNodes() {
    for (NodeInfo node : stateMachine.getMetadata().getNodes()) {
      if (!node.alive() && stateMachine.getVoters().hasChanged()) {
        tracker.setRegisteredNode(node);
        tracker.announceVoters(node.id());
      }
    }
  }
}

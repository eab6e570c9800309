package io.onelog.metadata.state;

import static io.onelog.metadata.ShardInfo.NO_NODE;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.Command;
import io.onelog.metadata.Command.IsrChange;
import io.onelog.metadata.Command.IsrMember;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.LostOffsets;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.Quorums;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.SiteRule;
import io.onelog.metadata.StreamInfo;
import java.util.List;

/** Leadership and ISR transitions of shards. */
final class ShardRules {
  private ShardRules() {}

  static void electLeader(ControllerState state, ControllerRecord.ElectLeader record) {
    ShardInfo shard = state.getShard(record.shardId());
    NodeInfo winner = state.getNode(record.leaderId());
    if (shard != null
        && !shard.hasLeader()
        && shard.leaderEpoch() == record.leaderEpoch()
        && winner != null
        && winner.alive()
        && shard.isIntactIsrMember(winner.id())) {
      ShardInfo elected = shard.withLeader(winner.id());
      // After a loss, the other logs count only once they have caught up with the winner's.
      state.putShard(
          record.shardId(),
          shard.isRecoveringFromLoss() && !record.haveEqualBackups()
              ? elected.withIsr(
                  shard.isr(),
                  shard.isr().stream()
                      .filter(
                          id ->
                              id != winner.id()
                                  && !(record.equalBackupIds().contains(id)
                                      && shard.isIntactIsrMember(id)))
                      .toList())
              : elected);
    }
  }

  static CommandResult resignLeadership(
      ControllerState state, int nodeId, Command.ResignLeadership command) {
    ShardInfo shard = state.getShard(command.shardId());
    if (shard == null || !isLeader(shard, nodeId, command.leaderEpoch())) {
      return createNotLeaderFailure(nodeId, command.shardId(), command.leaderEpoch());
    }
    state.putShard(command.shardId(), shard.withElection(command.successorId(), nodeId));
    return CommandResult.OK;
  }

  static CommandResult raiseLogStart(
      ControllerState state, int nodeId, Command.RaiseLogStart command) {
    ShardInfo shard = state.getShard(command.shardId());
    if (shard == null || !isLeader(shard, nodeId, command.leaderEpoch())) {
      return createNotLeaderFailure(nodeId, command.shardId(), command.leaderEpoch());
    }
    UnreadReports.countDeletion(state, shard.minLogStartOffset(), command);
    state.putShard(command.shardId(), shard.withMinLogStartOffset(command.offset()));
    return CommandResult.OK;
  }

  static CommandResult storeLostOffsets(
      ControllerState state, int nodeId, Command.ReportLostOffsets command) {
    int index = command.shardId().index();
    StreamInfo stream = state.getStream(command.shardId().streamId());
    ShardInfo shard = stream == null ? null : stream.getShard(index);
    if (stream == null || shard == null || !isLeader(shard, nodeId, command.leaderEpoch())) {
      return createNotLeaderFailure(nodeId, command.shardId(), command.leaderEpoch());
    }
    if (command.endOffset() > stream.findLostEndOffset(index)) {
      state.putStream(
          stream.withLostOffsets(
              new LostOffsets(index, command.leaderEpoch() - 1, command.endOffset())));
    }
    return CommandResult.OK;
  }

  static CommandResult addDeletedSession(
      ControllerState state, int nodeId, Command.AddDeletedSession command) {
    ShardInfo shard = state.getShard(command.shardId());
    if (shard == null || !isLeader(shard, nodeId, command.leaderEpoch())) {
      return createNotLeaderFailure(nodeId, command.shardId(), command.leaderEpoch());
    }
    if (state.getReaders().deletedSessionIds().size() >= DeletedSessionRules.MAX_SESSION_COUNT) {
      return CommandResult.createFailure(
          Status.CONFLICT,
          "maxSessionCount="
              + DeletedSessionRules.MAX_SESSION_COUNT
              + " deletions await disk space");
    }
    state.setReaders(DeletedSessionRules.addSession(state.getReaders(), command));
    return CommandResult.OK;
  }

  private static boolean isLeader(ShardInfo shard, int nodeId, int leaderEpoch) {
    return shard.leaderId() == nodeId && shard.leaderEpoch() == leaderEpoch;
  }

  private static CommandResult createNotLeaderFailure(
      int nodeId, ShardId shardId, int leaderEpoch) {
    return CommandResult.createFailure(
        Status.CONFLICT,
        "nodeId="
            + nodeId
            + " does not lead shardId="
            + shardId
            + " in leaderEpoch="
            + leaderEpoch);
  }

  static CommandResult reportDamage(
      ControllerState state, int nodeId, Command.ReportDamagedReplicas command) {
    for (ShardId shardId : command.shardIds()) {
      ShardInfo shard = state.getShard(shardId);
      if (shard != null && shard.replicas().contains(nodeId)) {
        state.putShard(shardId, markDamaged(shard, nodeId));
      }
    }
    return CommandResult.OK;
  }

  static CommandResult reportUnreadable(ControllerState state, int nodeId, ShardId shardId) {
    ShardInfo shard = state.getShard(shardId);
    if (shard == null
        || !shard.isIntactIsrMember(nodeId)
        || Quorums.canElect(shard, id -> id != nodeId, state.getMetadata().getMinCommitQuorum())) {
      return reportDamage(state, nodeId, new Command.ReportDamagedReplicas(List.of(shardId)));
    }
    if (shard.leaderId() == nodeId) {
      state.putShard(shardId, shard.withElection(NO_NODE, nodeId));
    }
    return CommandResult.createFailure(
        Status.UNSAFE, "shardId=" + shardId + " needs the vote of nodeId=" + nodeId);
  }

  static CommandResult changeIsrs(ControllerState state, int nodeId, Command.ChangeIsr command) {
    int refusedCount = 0;
    for (IsrChange change : command.changes()) {
      ShardInfo shard = state.getShard(change.shardId());
      if (shard != null && shard.leaderId() == nodeId && isAcceptable(state, shard, change)) {
        List<Integer> isr = getMemberIds(change);
        List<Integer> damaged =
            shard.damaged().stream()
                .filter(id -> isr.contains(id) && !change.repaired().contains(id))
                .toList();
        ShardInfo changed = shard.withIsr(isr, damaged, new SiteRule(change.siteIds()));
        state.putShard(
            change.shardId(), state.rulesVersion >= 5 ? changed.withoutUnusedReplicas() : changed);
      } else {
        refusedCount++;
      }
    }
    return refusedCount == 0
        ? CommandResult.OK
        : CommandResult.createFailure(Status.CONFLICT, "refusedCount=" + refusedCount);
  }

  /**
   * Voids what the log of {@code nodeId} has earned so far: its leadership, or the vote that it may
   * have cast in a running election. Both start a new epoch.
   */
  static ShardInfo revokeAuthority(ShardInfo shard, int nodeId) {
    boolean hasAuthority =
        shard.hasLeader() ? shard.leaderId() == nodeId : shard.isIntactIsrMember(nodeId);
    int successorId = shard.isRecoveringFromLoss() ? shard.successorId() : NO_NODE;
    return hasAuthority ? shard.withElection(successorId, NO_NODE) : shard;
  }

  /**
   * Takes the vote from {@code nodeId}. The ISR version increases even if it is no member, to void
   * a proposal in flight that would add it on the strength of the data that it has lost.
   */
  static ShardInfo markDamaged(ShardInfo shard, int nodeId) {
    if (shard.isRecoveringFromLoss() && !shard.awaitsBackup() && shard.isIntactIsrMember(nodeId)) {
      // The operator has not accepted this further loss.
      return shard.withElection(NO_NODE, NO_NODE).withIsr(shard.isr(), shard.isr());
    }
    List<Integer> damaged =
        shard.isr().stream().filter(id -> id == nodeId || shard.damaged().contains(id)).toList();
    return revokeAuthority(shard, nodeId).withIsr(shard.isr(), damaged);
  }

  private static boolean isAcceptable(ControllerState state, ShardInfo shard, IsrChange change) {
    List<Integer> isr = getMemberIds(change);
    if (change.leaderEpoch() != shard.leaderEpoch()
        || change.isrVersion() != shard.isrVersion()
        || isr.size() < ShardInfo.MIN_ISR_SIZE
        || !isr.contains(shard.leaderId())
        || !shard.replicas().containsAll(isr)) {
      return false;
    }
    for (IsrMember member : change.isr()) {
      boolean gainsVote =
          !shard.isr().contains(member.nodeId()) || change.repaired().contains(member.nodeId());
      NodeInfo node = state.getNode(member.nodeId());
      if (node == null
          || (gainsVote && (!node.alive() || node.incarnation() != member.incarnation()))) {
        return false;
      }
      if (state.getClusterVersion().isAtLeast(ClusterVersion.V6)
          && Quorums.isJoinDeferred(state.getMembership(), shard, node.id())) {
        return false;
      }
    }
    return true;
  }

  private static List<Integer> getMemberIds(IsrChange change) {
    return change.isr().stream().map(IsrMember::nodeId).distinct().toList();
  }
}

package io.onelog.replication.node;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.Command;
import io.onelog.metadata.LogEnd;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.RetentionHold;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.follower.FollowerState;
import io.onelog.replication.follower.SnapshotInstaller;
import io.onelog.replication.leader.DelayedOffset;
import io.onelog.replication.leader.LeaderState;
import io.onelog.replication.leader.RetentionEnforcer;
import io.onelog.replication.log.EntryCursor;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.replication.log.SnapshotWriter;
import io.onelog.replication.protocol.Ack;
import io.onelog.replication.protocol.Append;
import io.onelog.replication.protocol.SnapshotChunk;
import io.onelog.storage.ShardLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a replica between epochs. In each it is the leader, a follower, or neither yet. It learns
 * of an epoch from the controller or from a peer, and from then on refuses all earlier ones. The
 * epoch needs no disk: each boot starts from metadata that is newer than anything it promised.
 */
final class ReplicaRole {
  private static final int FINAL_APPEND_TICK_COUNT = 3;

  private final NodeServices services;
  private final ReplicationContext context;
  private final ReplicaLog log;
  private final ShardLog storedLog;
  private final SnapshotInstaller installer;
  private final DamageReporter damageReporter;
  private final SegmentTimer segmentTimer = new SegmentTimer();
  private final DelayedOffset deletableOffset = new DelayedOffset();
  private ShardInfo shard;
  private int epoch;
  private int leaderId = ShardInfo.NO_NODE;

  /** The latest epoch whose start has waited for the previous leader's final append. */
  private int awaitedEpoch;

  private long awaitedSinceNanos;
  private int votedEpoch;
  private long votedIncarnation;
  private boolean resigning;
  private @Nullable LeaderState leaderState;
  private @Nullable RetentionEnforcer retentionEnforcer;
  private @Nullable FollowerState followerState;

  ReplicaRole(NodeServices services, ReplicaLog log, ShardInfo shard) {
    this.services = services;
    this.context = services.context();
    this.log = log;
    this.storedLog = log.getStoredLog();
    this.installer = new SnapshotInstaller(context, log);
    this.damageReporter = new DamageReporter(context, log);
    this.shard = shard;
  }

  int getEpoch() {
    return epoch;
  }

  int getLeaderId() {
    return leaderId;
  }

  @Nullable LeaderState getLeadership() {
    return leaderState;
  }

  List<RetentionHold> getRetentionHolds() {
    return retentionEnforcer == null ? List.of() : retentionEnforcer.getHolds();
  }

  long getPendingLogStartOffset() {
    return retentionEnforcer == null ? 0 : retentionEnforcer.getPendingLogStartOffset();
  }

  boolean hasConnectedPeer() {
    return shard.replicas().stream()
        .anyMatch(id -> id != context.getNodeId() && services.isNodeConnected().test(id));
  }

  /**
   * Returns whether the replica should be in the ISR and is not. One that a move adds need not be
   * yet.
   */
  boolean isOutOfSync() {
    return !isIntactMember() && !shard.isJoining(context.getNodeId());
  }

  boolean isIntactMember() {
    return shard.isIntactIsrMember(context.getNodeId()) && !damageReporter.isSilenced();
  }

  /**
   * Returns whether the replica is assigned and undamaged, but outside the ISR. A log that predates
   * an accepted loss does not count, because its commits may have been given up.
   */
  boolean isLaggingReplica() {
    return shard.replicas().contains(context.getNodeId())
        && !shard.isr().contains(context.getNodeId())
        && shard.leaderEpoch() - storedLog.getLastEpoch() < ShardInfo.LOSS_EPOCH_STEP
        && !damageReporter.isSilenced();
  }

  void onShardChanged(ShardInfo newShard) {
    shard = newShard;
    if (checkOrAwaitFinalAppend()) {
      followShard();
    }
  }

  /**
   * A session shard changes until its leadership ends. The successor takes those last entries
   * before it votes, or the resigned leader would truncate them and rebuild its whole state. The
   * wait is as safe as an image that arrives late. See journal/2841-handover-without-truncation.md.
   */
  private boolean checkOrAwaitFinalAppend() {
    if (followerState == null || !isHandover(leaderId, context.getNodeId())) {
      return true;
    }
    if (awaitedEpoch != shard.leaderEpoch()) {
      awaitedEpoch = shard.leaderEpoch();
      awaitedSinceNanos = context.getTickNanos();
    }
    return context.hasElapsed(
        awaitedSinceNanos,
        context.getTimeouts().tickInterval().multipliedBy(FINAL_APPEND_TICK_COUNT));
  }

  /** Returns whether the controller has ended this replica's epoch for such a handover. */
  private boolean isHandover(int resignedLeaderId, int successorId) {
    return !shard.hasLeader()
        && shard.leaderEpoch() == epoch + 1
        && shard.resignedLeaderId() == resignedLeaderId
        && shard.successorId() == successorId
        && context.getVersionGate().isActive(ClusterVersion.V4);
  }

  private void followShard() {
    if (leaderState != null && isHandover(context.getNodeId(), shard.successorId())) {
      leaderState.sendFinalAppends();
      announceEpoch(shard.successorId(), shard.leaderEpoch());
    }
    enterEpoch(shard.leaderEpoch());
    log.advanceLogStart(shard.minLogStartOffset());
    damageReporter.reportDamage(shard);
    if (shard.leaderEpoch() < epoch) {
      return;
    }
    if (leaderState != null) {
      leaderState.onShardChanged(shard);
    } else if (shard.leaderId() == context.getNodeId()) {
      beginLeadership();
    } else if (shard.hasLeader()) {
      leaderId = shard.leaderId();
    } else {
      voteIfDue();
    }
  }

  void onAppend(int senderId, Append append, EntryCursor entries, boolean isCatchUp) {
    FollowerState following = acceptLeader(senderId, append.epoch());
    if (following != null && damageReporter.isSnapshotRequired()) {
      following.requestSnapshot(append);
    } else if (following != null && !mayRegainVoteWithoutState()) {
      following.onAppend(append, entries, isCatchUp);
    }
  }

  /** An acknowledgment before the loss of the state is reported would restore the vote. */
  private boolean mayRegainVoteWithoutState() {
    return log.getDriver().isStateLost()
        && !(shard.hasLeader() && shard.leaderEpoch() == epoch && isIntactMember());
  }

  void onSnapshotChunk(int senderId, SnapshotChunk chunk) {
    FollowerState following = acceptLeader(senderId, chunk.epoch());
    if (following != null) {
      following.onSnapshotChunk(chunk, damageReporter.isSnapshotRequired());
    }
  }

  void onAck(int senderId, long incarnation, Ack ack) {
    boolean isAwaited = ack.epoch() == awaitedEpoch && ack.epoch() > epoch;
    enterEpoch(ack.epoch());
    if (isAwaited) {
      followShard();
      return;
    }
    if (leaderState != null && ack.epoch() == epoch) {
      leaderState.onAck(senderId, incarnation, ack);
    }
  }

  void onDurable() {
    if (leaderState != null) {
      leaderState.onDurable();
    } else if (followerState != null) {
      followerState.onDurable();
    } else {
      voteIfDue();
    }
  }

  void onTick() {
    log.getDriver().onTick();
    log.getRepairer().onTick();
    log.getSnapshotWriter().writeCommittedSnapshot();
    if (leaderState == null) {
      onShardChanged(shard);
    } else {
      damageReporter.reportDamage(shard);
      leaderState.onTick();
    }
  }

  /** Takes a snapshot if one is due, and returns its size or 0. */
  int takeSnapshotIfDue() {
    SnapshotWriter writer = log.getSnapshotWriter();
    if (!writer.isSnapshotDue() || installer.isInstalling()) {
      return 0;
    }
    if (leaderState != null) {
      leaderState.flushStateMachine();
    }
    return writer.takeSnapshot();
  }

  void enforceRetention(StreamInfo stream) {
    StreamConfig config = stream.config();
    long nowNanos = context.getTickNanos();
    storedLog.setSegmentBytes(config.segments().sizeBytes());
    segmentTimer.closeSegmentIfDue(storedLog, config.getMaxSegmentOpenMs(), nowNanos);
    if (retentionEnforcer != null && !stream.isSealed()) {
      retentionEnforcer.enforceRetention(config);
    }
    if (!installer.isInstalling()) {
      long retainedIndex = leaderState == null ? Long.MAX_VALUE : leaderState.getRetainedIndex();
      log.deleteObsoleteSegments(
          deletableOffset.updateOffset(
              log.getLogStartOffset(),
              stream.isSealed() ? 0 : config.segments().deleteDelayMs(),
              nowNanos),
          retainedIndex);
      log.evictUploadedSegments(config, retainedIndex);
    }
  }

  /** Stops leading, acknowledging and serving reads, since {@code newShard} lacks this node. */
  void suspend(ShardInfo newShard) {
    shard = newShard;
    endRole();
  }

  void close() {
    endRole();
    installer.close();
    damageReporter.close();
  }

  void enterEpoch(int newEpoch) {
    if (newEpoch > epoch) {
      endRole();
      epoch = newEpoch;
    }
  }

  private void endRole() {
    if (leaderState != null) {
      leaderState.close();
    }
    if (followerState != null) {
      followerState.close();
    }
    leaderState = null;
    retentionEnforcer = null;
    followerState = null;
    leaderId = ShardInfo.NO_NODE;
  }

  private void beginLeadership() {
    if (damageReporter.isSilenced() || installer.isInstalling()) {
      return;
    }
    if (storedLog.getLastEpoch() >= epoch) {
      resignInheritedEpoch();
      return;
    }
    leaderId = context.getNodeId();
    leaderState =
        new LeaderState(context, services.groupCommit(), log, shard, services.retentionGuard());
    retentionEnforcer = new RetentionEnforcer(context, leaderState, services.retentionGuard());
  }

  /** An earlier boot led this epoch, and may have sent entries that this disk never got. */
  private void resignInheritedEpoch() {
    if (!resigning) {
      resigning = true;
      Command command = new Command.ResignLeadership(log.getShardId(), epoch, ShardInfo.NO_NODE);
      context.getMetadataClient().submit(command, result -> resigning = false);
    }
  }

  /** Returns the role that handles a message from the leader of {@code senderEpoch}, if any. */
  private @Nullable FollowerState acceptLeader(int senderId, int senderEpoch) {
    if (senderEpoch < epoch) {
      context.countEvent(ReplicationEvent.STALE_EPOCH_MESSAGES);
      announceEpoch(senderId, epoch);
      return null;
    }
    enterEpoch(senderEpoch);
    if (leaderState != null || damageReporter.isSilenced() || installer.isInstalling()) {
      context.countEvent(ReplicationEvent.IGNORED_MESSAGES);
      return null;
    }
    if (followerState == null) {
      leaderId = senderId;
      followerState =
          new FollowerState(context, log, services.ackSender(), installer, senderId, epoch);
    }
    return followerState;
  }

  private void announceEpoch(int nodeId, int announcedEpoch) {
    services
        .ackSender()
        .enqueueAck(
            nodeId, new Ack(log.getShardId(), announcedEpoch, -1, Ack.Status.MISMATCHED, 0, 0));
  }

  /** Reports the log end once it is durable, so that the vote stays true after a power loss. */
  private void voteIfDue() {
    long incarnation = context.getMetadataClient().getIncarnation();
    if (shard.hasLeader()
        || shard.leaderEpoch() != epoch
        || (votedEpoch == epoch && votedIncarnation == incarnation)
        || followerState != null
        || !isIntactMember()
        || installer.isInstalling()) {
      return;
    }
    if (storedLog.getDurableIndex() < storedLog.getLastIndex()) {
      context.getStore().sync();
      return;
    }
    context.getLoop().prepareForBurst();
    votedEpoch = epoch;
    votedIncarnation = incarnation;
    LogEnd end =
        new LogEnd(
            log.getShardId(),
            epoch,
            storedLog.getLastEpoch(),
            log.getLastIndex(),
            storedLog.getCommitIndex());
    context.getMetadataClient().reportLogEnds(List.of(end));
  }
}

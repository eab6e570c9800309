package io.onelog.metadata.state;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.ReaderState;
import io.onelog.metadata.UpgradeState;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessControl;
import io.onelog.metadata.state.ControllerRecord.CommandBatch;
import io.onelog.metadata.state.NodeSession.AppliedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies the consensus log's entries to the controller's state. */
public final class ControllerStateMachine {
  private final VersionGate versionGate;
  private ControllerState state = new ControllerState();

  /** Creates a state machine that belongs to no running node. */
  public ControllerStateMachine() {
    this(new VersionGate());
  }

  /** The state machine activates the cluster's version in {@code versionGate}. */
  public ControllerStateMachine(VersionGate versionGate) {
    this.versionGate = versionGate;
  }

  /** Returns the index of the last applied entry. */
  public long getVersion() {
    return state.version;
  }

  public boolean isInitialized() {
    return state.clusterId != 0;
  }

  /** See {@link ControllerEntry#runningTimeMs()}. */
  public long getRunningTimeMs() {
    return state.runningTimeMs;
  }

  /** See {@link ControllerEntry#activityTimeMs()}. */
  public long getActivityTimeMs() {
    return state.activityTimeMs;
  }

  /** Returns the same object until a node or stream changes. It names no controller. */
  public ClusterMetadata getMetadata() {
    return state.getMetadata();
  }

  /** Returns whether the cluster was formed for a restore that is not complete. */
  public boolean isRestoring() {
    return RestoreRules.isRestoring(state);
  }

  /** Returns whether a node that registers now could get an incarnation of the restored cluster. */
  public boolean mayReuseIncarnations() {
    return isRestoring() && state.retiredIncarnation == 0;
  }

  /** Returns how many chunks of the backup with {@code checksum} have been added. */
  int countBackupChunks(long checksum) {
    return RestoreRules.countBackupChunks(state, checksum);
  }

  public VoterSet getVoters() {
    return state.getMembership().voters();
  }

  /** Returns the same object until a group changes. */
  public GroupDirectory getGroups() {
    return state.getGroups();
  }

  /** Returns the boot id of the process that last registered as {@code nodeId}, or 0. */
  public long getBootId(int nodeId) {
    NodeSession session = state.sessions.get(nodeId);
    return session == null ? 0 : session.bootId();
  }

  /** Returns an encoder of the current state that any thread may run later. */
  public Supplier<byte[]> captureSnapshot() {
    return state.captureSnapshot();
  }

  /** Replaces the state, unless it is already more recent than {@code snapshot}. */
  public void restoreSnapshot(byte[] snapshot) {
    decodeSnapshot(snapshot).run();
  }

  /** Decodes {@code snapshot} on any thread, and returns the rest of {@link #restoreSnapshot}. */
  public Runnable decodeSnapshot(byte[] snapshot) {
    ControllerState restored = ControllerState.decodeSnapshot(snapshot, versionGate);
    return () -> {
      if (restored.version > state.version) {
        state = restored;
        NodeAdmission.adoptVersion(state.getMembership(), versionGate);
      }
    };
  }

  /**
   * Applies {@code entry}, unless the state already includes {@code index}.
   *
   * @param resultListener gets the results of each command batch; for a repeated batch, the
   *     original ones
   */
  public void apply(
      long index,
      ControllerEntry entry,
      BiConsumer<CommandBatch, List<CommandResult>> resultListener) {
    if (index <= state.version) {
      return;
    }
    checkInvariant(
        entry.rulesVersion() <= ControllerEntry.RULES_VERSION,
        "rulesVersion=%d of index=%d is unknown to this build",
        entry.rulesVersion(),
        index);
    state.version = index;
    state.rulesVersion = entry.rulesVersion();
    state.groupProtectionAgeMs = entry.groupProtectionAgeMs();
    state.runningTimeMs = Math.max(state.runningTimeMs, entry.runningTimeMs());
    state.activityTimeMs = Math.max(state.activityTimeMs, entry.activityTimeMs());
    for (ControllerRecord record : entry.records()) {
      switch (record) {
        case ControllerRecord.InitializeCluster initialize -> {
          if (!isInitialized()) {
            state.initialize(initialize.clusterId(), initialize.settings(), initialize.voters());
            MembershipRules.recordReplicationFactor(state, false);
            UpgradeRules.setUpgrade(
                state, UpgradeState.ofActiveVersion(initialize.clusterVersion()));
            if (state.getClusterVersion().isAtLeast(ClusterVersion.V4)) {
              state.setAccessControl(AccessControl.INITIAL_FROM_V4);
              state.setMembership(state.getMembership().withRestoring(isRestoring()));
            }
          }
        }
        case CommandBatch batch -> applyBatch(batch, resultListener);
        case ControllerRecord.SetLiveness liveness -> NodeRules.setLiveness(state, liveness);
        case ControllerRecord.ElectLeader election -> ShardRules.electLeader(state, election);
        case ControllerRecord.ExpireGroups expiry ->
            GroupProtectionRules.expireGroups(state, expiry);
        case ControllerRecord.SkipIdentifiers skip ->
            DataLossRules.skipIdentifiers(state, skip.count(), skip.storageNodes(), null);
        case ControllerRecord.BeginRestore begin -> RestoreRules.beginRestore(state, begin);
        case ControllerRecord.AddBackupChunk chunk -> RestoreRules.addBackupChunk(state, chunk);
        case ControllerRecord.CompleteRestore complete ->
            RestoreRules.completeRestore(state, complete);
        case ControllerRecord.StartMove move -> MoveRules.startPlannedMove(state, move);
        case ControllerRecord.CompleteVoterChange change ->
            VoterRules.completeChange(state, change);
        case ControllerRecord.SetDemotion demotion -> NodeRules.setDemotion(state, demotion);
        case ControllerRecord.StartReplacement start ->
            ReplacementRules.startReplacement(state, start);
        case ControllerRecord.EndReplacement end ->
            ReplacementRules.endReplacement(state, end.nodeId());
        case ControllerRecord.ReplaceVoter step -> ReplacementRules.replaceVoter(state, step);
        case ControllerRecord.SetLoadProfile load ->
            state.setMembership(state.getMembership().withLoadProfile(load.profile()));
      }
    }
    NodeAdmission.adoptVersion(state.getMembership(), versionGate);
  }

  private void applyBatch(
      CommandBatch batch, BiConsumer<CommandBatch, List<CommandResult>> resultListener) {
    NodeSession session = getSession(batch);
    AppliedBatch last = session == null ? AppliedBatch.NONE : session.getLastBatch(batch.lane());
    if (batch.sequence() == last.sequence()) {
      resultListener.accept(batch, last.results());
    } else if (batch.sequence() > last.sequence()) {
      List<CommandResult> results = new ArrayList<>();
      for (Command command : batch.commands()) {
        results.add(applyCommand(batch, command));
      }
      // The batch itself may have registered its sender.
      session = getSession(batch);
      if (session != null) {
        state.sessions.put(
            batch.nodeId(),
            session.withLastBatch(batch.lane(), new AppliedBatch(batch.sequence(), results)));
      }
      resultListener.accept(batch, results);
    }
  }

  private @Nullable NodeSession getSession(CommandBatch batch) {
    NodeSession session = state.sessions.get(batch.nodeId());
    return session != null && session.bootId() == batch.bootId() ? session : null;
  }

  private CommandResult applyCommand(CommandBatch batch, Command command) {
    int nodeId = batch.nodeId();
    if (getSession(batch) == null && !(command instanceof Command.RegisterNode)) {
      return CommandResult.createFailure(
          Status.CONFLICT, "another process is registered as nodeId=" + nodeId);
    }
    CommandResult admission = UpgradeRules.admitCommand(state, command);
    if (!admission.isOk()) {
      return admission;
    }
    if (RestoreRules.mustAwaitBackup(state, command)) {
      return CommandResult.createFailure(Status.OVERLOADED, "the cluster is being restored");
    }
    return switch (command) {
      case Command.Barrier _ -> CommandResult.OK;
      case Command.Expired _ ->
          CommandResult.createFailure(
              CommandResult.Status.TIMEOUT,
              "the command did not reach the controller before its deadline");
      case Command.MembershipCommand change -> MembershipRules.applyCommand(state, nodeId, change);
      case Command.RegisterNode register -> NodeRules.registerNode(state, batch.bootId(), register);
      case Command.SetKafkaSitePorts set -> NodeRules.setKafkaSitePorts(state, nodeId, set.ports());
      case Command.SetFetchOffload set -> NodeRules.setFetchOffload(state, nodeId, set.offload());
      case Command.ChangeIsr change -> ShardRules.changeIsrs(state, nodeId, change);
      case Command.ReportDamagedReplicas report -> ShardRules.reportDamage(state, nodeId, report);
      case Command.ReportUnreadableReplica report ->
          ShardRules.reportUnreadable(state, nodeId, report.shardId());
      case Command.RaiseLogStart raise -> ShardRules.raiseLogStart(state, nodeId, raise);
      case Command.ReportLostOffsets report -> ShardRules.storeLostOffsets(state, nodeId, report);
      case Command.ResignLeadership resign -> ShardRules.resignLeadership(state, nodeId, resign);
      case Command.CreateStream create -> StreamRules.createStream(state, create);
      case Command.DeleteStream delete -> StreamRules.deleteStream(state, delete);
      case Command.RestoreStream restore -> RestoreRules.restoreStream(state, restore);
      case Command.ReportSealedShards report -> SealRules.applyReports(state, report.shards());
      case Command.ExtendReadIntents extend ->
          storeReaders(ReadIntentRules.extendIntents(state.getReaders(), extend));
      case Command.ReplaceReadIntent replace ->
          storeReaders(ReadIntentRules.replaceIntent(state.getReaders(), replace));
      case Command.AddDeletedSession add -> ShardRules.addDeletedSession(state, nodeId, add);
      case Command.RemoveDeletedSessions remove ->
          storeReaders(DeletedSessionRules.removeSessions(state.getReaders(), remove));
      case Command.CountRemovedGroups count -> state.unreadReports.countRemovedGroups(state, count);
      case Command.ReportUnreadDeletions report -> state.unreadReports.addDeletions(state, report);
      case Command.SaveTimeline save -> {
        state.setMembership(state.getMembership().withTimeline(save.timeline()));
        yield CommandResult.OK;
      }
      case Command.AddShards add -> GrowthRules.requestShards(state, add);
      case Command.ReportShardUsage report -> GrowthRules.applyUsage(state, nodeId, report);
      case Command.ReportRecordEnds report -> GrowthRules.storeRecordEnds(state, report);
      case Command.CompleteHandoff handoff -> GrowthRules.completeHandoff(state, nodeId, handoff);
      case Command.UpdateStreamConfig update -> StreamRules.updateConfig(state, update);
      case Command.AllocateProducerIds allocate -> allocateProducerIds(allocate.count());
      case Command.ChangeAccess access -> changeAccess(access.change());
      case Command.SaveGroup save -> GroupRules.saveGroup(state, save);
      case Command.CommitOffsets commit ->
          GroupRules.commitOffsets(state, commit, batch.metadataVersion());
      case Command.CreateTransactionStream _ -> TransactionRules.createStream(state);
      case Command.StageOffsets stage -> TransactionRules.stageOffsets(state, stage);
      case Command.CompleteStagedOffsets complete ->
          TransactionRules.completeOffsets(state, complete);
      case Command.DeleteGroup delete -> GroupRules.deleteGroup(state, delete);
      case Command.DeleteOffsets delete -> GroupRules.deleteOffsets(state, delete);
      case Command.ProtectGroup protect -> GroupProtectionRules.protectGroup(state, protect);
      case Command.ReleaseGroup release -> GroupProtectionRules.releaseGroup(state, release);
    };
  }

  private CommandResult changeAccess(AccessChange change) {
    List<AccessControl> accepted = new ArrayList<>();
    CommandResult result =
        AccessEditor.applyChange(
            state.getMetadataWithoutStreams().getAccessControl(),
            change,
            state.rulesVersion >= 5,
            accepted::add);
    if (!result.isOk()) {
      return result;
    }
    CommandResult admission = StateAdmission.admitAccessControl(state, accepted.getFirst());
    if (!admission.isOk()) {
      return admission;
    }
    state.setAccessControl(accepted.getFirst());
    return result;
  }

  private CommandResult allocateProducerIds(int count) {
    if (count <= 0) {
      return CommandResult.createFailure(
          Status.INVALID_CONFIG, "expected a positive count, got " + count);
    }
    long firstId = state.nextProducerId;
    state.nextProducerId += count;
    return CommandResult.createSuccess(firstId);
  }

  private CommandResult storeReaders(ReaderState readers) {
    state.setReaders(readers);
    return CommandResult.OK;
  }
}

package io.onelog.metadata.state;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.BaseOffset;
import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.OffsetGap;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.access.AccessControl;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Forms a cluster from a backup, and brings back deleted streams. The shards' backups may be older
 * or newer than the controller's, so a restore is an accepted loss of the controller's and every
 * shard's last entries.
 */
final class RestoreRules {
  /** The initial node count of a cluster that waits for its backup, and so creates no stream. */
  @Since(ClusterVersion.V3)
  @ProtocolConstant
  static final int RESTORING_NODE_COUNT = Integer.MAX_VALUE;

  /** The stream ids, incarnations and access versions that one skip passes. */
  @Since(ClusterVersion.V3)
  @ProtocolConstant
  static final int SKIPPED_ID_COUNT = 16_384;

  private RestoreRules() {}

  static boolean isRestoring(ControllerState state) {
    return state.settings.initialNodeCount() == RESTORING_NODE_COUNT;
  }

  /**
   * Returns whether the backup would erase the effect of {@code command}, or change its answer.
   * Only the nodes and their membership outlast the import.
   */
  static boolean mustAwaitBackup(ControllerState state, Command command) {
    return state.getMembership().isRestoring()
        && switch (command) {
          case Command.Expired _,
              Command.RegisterNode _,
              Command.SetKafkaSitePorts _,
              Command.MembershipCommand _,
              Command.SaveTimeline _ ->
              false;
          default -> true;
        };
  }

  static void beginRestore(ControllerState state, ControllerRecord.BeginRestore record) {
    if (isRestoring(state)) {
      state.retiredIncarnation = Math.max(state.retiredIncarnation, record.retiredIncarnation());
    }
  }

  static int countBackupChunks(ControllerState state, long checksum) {
    return state.backupChunks.isEmpty() || state.backupChunks.getFirst().checksum() != checksum
        ? 0
        : state.backupChunks.size();
  }

  static void addBackupChunk(ControllerState state, ControllerRecord.AddBackupChunk chunk) {
    if (isRestoring(state) && chunk.index() == countBackupChunks(state, chunk.checksum())) {
      state.backupChunks =
          Stream.concat(state.backupChunks.stream().limit(chunk.index()), Stream.of(chunk))
              .toList();
    }
  }

  static void completeRestore(ControllerState state, ControllerRecord.CompleteRestore record) {
    if (!isRestoring(state) || countBackupChunks(state, record.checksum()) != record.chunkCount()) {
      return;
    }
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    state.backupChunks.forEach(chunk -> snapshot.writeBytes(chunk.bytes()));
    ControllerState backup =
        ControllerState.decodeSnapshot(snapshot.toByteArray(), new VersionGate());
    if (!ReplicaPlacement.isPossible(state.getMetadata(), computeMinNodeCount(backup))) {
      return;
    }
    state.importBackup(backup);
    GroupProtectionRules.upgradeGroups(state);
    AccessControl access = state.getMetadata().getAccessControl();
    state.setAccessControl(
        new AccessControl(
            access.version() + (long) SKIPPED_ID_COUNT * record.skipCount(),
            access.users(),
            access.rules(),
            access.decoyKey()));
    ClusterMembership source = backup.getMembership();
    ClusterMembership membership =
        state
            .getMembership()
            .withReplicationFactor(source.replicationFactor())
            .withBalancing(source.isBalancing())
            .withRestoring(false);
    state.setMembership(
        source.timeline() == null ? membership : membership.withTimeline(source.timeline()));
    for (int number = 1; number <= record.skipCount(); number++) {
      DataLossRules.skipIdentifiers(
          state, SKIPPED_ID_COUNT, List.of(), number == record.skipCount() ? record.point() : null);
    }
    OffsetGap gap = new OffsetGap(state.retiredLeaderEpoch, record.point().firstOffset(), false);
    for (StreamInfo stream : backup.getMetadata().getStreams()) {
      List<ShardInfo> shards =
          placeShards(
              state,
              stream.shards().stream().map(ShardInfo::logGeneration).toList(),
              listPinnedReplicas(state, stream));
      StreamInfo placed = stream.withShards(shards).withGrowth(stream.growthSteps(), null);
      state.putStream(stream.isInternal() ? placed : placed.withGap(gap));
    }
  }

  /** Returns the storage nodes that a cluster needs for the replicas of {@code backup}. */
  static int computeMinNodeCount(ControllerState backup) {
    return Math.max(
        MembershipRules.computeMinReplicaCount(backup.settings),
        backup.getMembership().replicationFactor().minimum());
  }

  static CommandResult restoreStream(ControllerState state, Command.RestoreStream command) {
    StreamInfo deleted = command.stream();
    int shardCount = command.logGenerations().size();
    CommandResult validation =
        StreamRules.createStream(
            state, new Command.CreateStream(deleted.name(), shardCount, deleted.config(), true));
    if (!validation.isOk()) {
      return validation;
    }
    state.retiredLeaderEpoch = Math.max(state.retiredLeaderEpoch, command.lastEpoch());
    StreamInfo stream =
        deleted
            .withNewId(state.getNextStreamId(), state.retiredProducerIdLimit)
            .withShards(placeShards(state, command.logGenerations(), List.of()))
            .withBaseOffsets(
                deleted.baseOffsets().stream()
                    .map(base -> BaseOffset.createResolved(base.offset()))
                    .toList())
            .withGap(new OffsetGap(state.retiredLeaderEpoch, command.firstOffset(), true));
    state.putStream(stream);
    GroupRules.addStream(state, stream);
    return CommandResult.createSuccess(stream.id());
  }

  /** Returns no replicas unless an operator has chosen them, and all those nodes are alive. */
  private static List<List<Integer>> listPinnedReplicas(ControllerState state, StreamInfo stream) {
    List<List<Integer>> replicas =
        stream.shards().stream().map(ShardInfo::getTargetReplicas).toList();
    List<Integer> liveIds =
        state.getMetadataWithoutStreams().getLiveNodes(NodeRole.STORAGE).stream()
            .map(NodeInfo::id)
            .toList();
    return stream.config().isPinned() && replicas.stream().allMatch(liveIds::containsAll)
        ? replicas
        : List.of();
  }

  /** The replicas may load different backups, so the greatest of all their logs must win. */
  private static List<ShardInfo> placeShards(
      ControllerState state, List<Integer> logGenerations, List<List<Integer>> replicas) {
    List<ShardInfo> shards = StreamRules.placeShards(state, logGenerations.size(), replicas);
    return IntStream.range(0, shards.size())
        .mapToObj(
            index ->
                shards
                    .get(index)
                    .withElection(ShardInfo.LATEST_BACKUP, ShardInfo.NO_NODE)
                    .withLogGeneration(logGenerations.get(index)))
        .toList();
  }
}

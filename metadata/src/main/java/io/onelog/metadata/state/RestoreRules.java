package io.onelog.metadata.state;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.access.AccessControl;
import java.util.List;

/**
 * Forms a cluster from a backup. The shards' backups may be older or newer than the controller's,
 * so the restore is an accepted loss of the controller's and every shard's last entries.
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

  static void beginRestore(ControllerState state, ControllerRecord.BeginRestore record) {
    if (isRestoring(state)) {
      state.retiredIncarnation = Math.max(state.retiredIncarnation, record.retiredIncarnation());
    }
  }

  static void restoreGroup(ControllerState state, GroupInfo group) {
    if (isRestoring(state)) {
      state.putGroup(group);
    }
  }

  static void completeRestore(ControllerState state, ControllerRecord.CompleteRestore record) {
    if (!isRestoring(state)) {
      return;
    }
    ControllerState backup = ControllerState.decodeSnapshot(record.snapshot(), new VersionGate());
    state.importBackup(backup);
    AccessControl access = backup.getMetadata().getAccessControl();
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
            .withBalancing(source.isBalancing());
    state.setMembership(
        source.timeline() == null ? membership : membership.withTimeline(source.timeline()));
    for (StreamInfo stream : state.getMetadata().getStoredStreams()) {
      state.putStream(
          stream.withShards(stream.shards().stream().map(RestoreRules::resetShard).toList()));
    }
    for (int number = 1; number <= record.skipCount(); number++) {
      DataLossRules.skipIdentifiers(
          state, SKIPPED_ID_COUNT, List.of(), number == record.skipCount() ? record.point() : null);
    }
  }

  /** Nodes may have downloaded different backups, so the greatest of all their logs must win. */
  private static ShardInfo resetShard(ShardInfo shard) {
    List<Integer> replicas = shard.getTargetReplicas();
    return shard.isRemoved()
        ? shard
        : new ShardInfo(
            replicas,
            ShardInfo.NO_NODE,
            shard.leaderEpoch() + 1,
            replicas,
            List.of(),
            shard.isrVersion() + 1,
            ShardInfo.GREATEST_LOG,
            ShardInfo.NO_NODE,
            null,
            shard.logGeneration(),
            0);
  }
}

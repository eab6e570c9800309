package io.onelog.session.server.shard.leader;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.Replica;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.stream.protocol.ConnectionEpochs;

/** The first operations of a session shard after an accepted loss or a restore. */
final class LossRecorder {
  private LossRecorder() {}

  /** Stream shards keep state under the ids that were issued before an accepted loss. */
  static void recordLoss(
      ClusterMetadata metadata, Replica replica, SessionShardState state, OperationLog log) {
    long floor = getFloor(replica.getLeaderEpoch());
    if (state.getLastConnectionEpoch() >= floor) {
      return;
    }
    boolean isStateFromBackup =
        metadata.getStreams().stream()
            .flatMap(stream -> stream.gaps().stream())
            .filter(gap -> !gap.followsDeletion())
            .anyMatch(gap -> state.getLastConnectionEpoch() < getFloor(gap.lastLostEpoch()));
    if (isStateFromBackup && replica.getVersionGate().isActive(ClusterVersion.V4)) {
      log.appendOperation(new SessionOperation.LimitRestoredConnections());
    }
    if (replica.getVersionGate().isActive(ClusterVersion.V5)) {
      log.appendOperation(new SessionOperation.InvalidatePacketIds());
    }
    log.appendOperation(
        new SessionOperation.SkipIds(ConnectionEpochs.getNextEpoch(floor, state.getShardIndex())));
  }

  private static long getFloor(int leaderEpoch) {
    return ConnectionEpochs.getFloorAfterLosses(leaderEpoch / ShardInfo.LOSS_EPOCH_STEP);
  }
}

package io.onelog.replication.node;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.Command.SealedShard;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.context.ReplicationContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells the controller where the sealed shards that this loop leads end, and when they need no
 * backup and hold no more packet ids. A report needs no write in the shard: the seal is in the
 * metadata, which every later leader has too.
 */
final class SealedShardReporter {
  private static final int MAX_REPORT_COUNT = 1_024;

  private final ReplicationContext context;
  private final ReplicaTable replicas;
  private final Set<ShardId> trimmingShardIds = new HashSet<>();
  private boolean isSubmitting;

  SealedShardReporter(ReplicationContext context, ReplicaTable replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  void reportShards() {
    if (isSubmitting || context.getMetadata().getSealedStreams().isEmpty()) {
      return;
    }
    List<SealedShard> reports = new ArrayList<>();
    for (StreamInfo stream : context.getMetadata().getSealedStreams()) {
      stream.forEachShard(
          (shardId, _) -> {
            ShardReplica replica = replicas.getReplica(shardId);
            if (replica != null && replica.isLeader() && reports.size() < MAX_REPORT_COUNT) {
              inspectShard(stream, replica, reports);
            }
          });
    }
    if (!reports.isEmpty()) {
      isSubmitting = true;
      context
          .getMetadataClient()
          .submit(new Command.ReportSealedShards(reports), _ -> isSubmitting = false);
    }
  }

  private void inspectShard(StreamInfo stream, ShardReplica leader, List<SealedShard> reports) {
    ShardId shardId = leader.getShardId();
    leader.getStateMachine().flush();
    boolean holdsPacketIds = leader.getStateMachine().holdsPacketIds();
    boolean awaitsBackup = stream.awaitsLastBackup(shardId.index());
    boolean needsBackup =
        requireNonNull(leader.getRole().getLeadership()).getUploads().needsLastBackup();
    if (stream.awaitsEndOffset(shardId.index())
        || (!needsBackup && (awaitsBackup || !holdsPacketIds))) {
      reports.add(new SealedShard(shardId, leader.getEndOffset(), holdsPacketIds, needsBackup));
    }
    if (holdsPacketIds
        && !awaitsBackup
        && leader.getLogStartOffset() < leader.getCommitOffset()
        && trimmingShardIds.add(shardId)) {
      leader.advanceLogStart(leader.getCommitOffset(), _ -> trimmingShardIds.remove(shardId));
    }
  }
}

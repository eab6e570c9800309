package io.onelog.simulation.check;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import java.util.Map;
import java.util.TreeMap;

/**
 * The progress of the uploads that the next cut awaits, and with it the deletions. Only the upload
 * of records that were committed at the first call counts.
 */
final class UploadBacklog {
  private final Map<ShardId, Long> backlogEndOffsets = new TreeMap<>();

  Map<ShardId, Long> listUploadOffsets(SimulatedCluster cluster, ClusterMetadata metadata) {
    boolean isFirstCall = backlogEndOffsets.isEmpty();
    Map<ShardId, Long> uploadOffsets = new TreeMap<>();
    for (StreamInfo stream : metadata.getStreams()) {
      stream.forEachShard(
          (shardId, shard) -> {
            SimulatedNode node = cluster.findNode(shard.leaderId());
            Replica leader = node == null ? null : node.getReplica(shardId);
            if (leader == null) {
              return;
            }
            if (isFirstCall) {
              backlogEndOffsets.put(shardId, leader.getCommitOffset());
            }
            long uploadOffset = leader.getRemoteIndex().getEndOffset();
            if (uploadOffset > 0 && uploadOffset < backlogEndOffsets.getOrDefault(shardId, 0L)) {
              uploadOffsets.put(shardId, uploadOffset);
            }
          });
    }
    return uploadOffsets;
  }
}

package io.onelog.replication.node;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.protocol.Append;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Approves the replacement of an unreadable store once a leader of each shard has contacted this
 * boot. Such a leader runs with a readable log, which holds every commit of the previous boot.
 */
final class ReplacementApprover {
  private final ReplicationContext context;
  private final Set<ShardId> confirmedShardIds = new HashSet<>();
  private boolean hasApproved;

  ReplacementApprover(ReplicationContext context) {
    this.context = context;
  }

  boolean hasApproved() {
    return hasApproved;
  }

  /** Only the image of a registered boot is known to include the previous boot's epochs. */
  void onAppend(Append append) {
    if (context.getStore().isProvisional() && context.getMetadataClient().getIncarnation() != 0) {
      ShardInfo shard = context.getMetadata().getShard(append.shardId());
      if (shard != null && append.epoch() >= shard.leaderEpoch()) {
        confirmedShardIds.add(append.shardId());
      }
    }
  }

  /** {@code shardIds} must include every shard that {@code image} assigns to this loop. */
  void approveIfConfirmed(ClusterMetadata image, Collection<ShardId> shardIds) {
    if (!hasApproved
        && image.getSessionStream() != null
        && shardIds.stream().allMatch(shardId -> isConfirmed(image, shardId))) {
      hasApproved = true;
      context.getStore().approveReplacement(hasAcceptedLoss(image));
    }
  }

  /** This boot has cast no vote, so a shard that it leads has been created since it registered. */
  private boolean isConfirmed(ClusterMetadata image, ShardId shardId) {
    ShardInfo shard = image.getShard(shardId);
    return shard == null
        || !shard.replicas().contains(context.getNodeId())
        || shard.leaderId() == context.getNodeId()
        || confirmedShardIds.contains(shardId);
  }

  /** After an accepted loss, the unreadable store may hold commits that no leader has. */
  private static boolean hasAcceptedLoss(ClusterMetadata image) {
    return !image.getIdentifierSkips().isEmpty()
        || image.streamShards().anyMatch(shard -> shard.leaderEpoch() >= ShardInfo.LOSS_EPOCH_STEP);
  }
}

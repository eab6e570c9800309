package io.onelog.replication.node;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.context.ReplicationContext;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stream replicas of a boot that has not registered, opened by the image that the previous boot
 * saved. They get no messages, ticks or metadata, so they neither vote, lead, follow nor delete.
 * What lies below a saved commit index stays committed, however old the disk is.
 */
final class ReadOnlyReplicas {
  private final ReplicationContext context;
  private final MutableMetadataView view;
  private ReplicaTable replicas = new ReplicaTable();

  ReadOnlyReplicas(ReplicationContext context) {
    this.context = context;
    view = new MutableMetadataView(context.getMetadataClient()::isUpToDate);
  }

  /** See {@link io.onelog.replication.ReadableReplicas#getReadableView}. */
  MetadataView getView() {
    return view;
  }

  @Nullable ShardReplica getReplica(ShardId shardId) {
    return replicas.getReplica(shardId);
  }

  /** {@code image} is empty if the previous one has been withdrawn. */
  void onSavedImage(NodeServices services, ClusterMetadata image) {
    if (context.getMetadataClient().getIncarnation() == 0 && !context.getStore().isDamaged()) {
      closeReplicas();
      openReplicas(
          services, image, List.copyOf(context.getStore().getShardIds()).iterator(), replicas);
    }
  }

  /** Must precede the opening of any replica by the registered boot's {@code image}. */
  void onCurrentImage(ClusterMetadata image) {
    closeReplicas();
    view.publish(image);
  }

  private void openReplicas(
      NodeServices services,
      ClusterMetadata image,
      Iterator<ShardId> shardIds,
      ReplicaTable table) {
    if (!table.equals(replicas)) {
      return;
    }
    if (!shardIds.hasNext()) {
      view.publish(image);
      return;
    }
    ShardId logId = shardIds.next();
    ShardId shardId = logId.withoutLogGeneration();
    StreamInfo stream = image.getStream(shardId.streamId());
    ShardInfo shard = image.getShard(shardId);
    if (stream != null
        && !stream.isInternal()
        && shard != null
        && !shard.awaitsBackup()
        && logId.equals(shardId.toLogId(shard.logGeneration()))) {
      ShardReplica replica = new ShardReplica(services, stream, shardId);
      replica.getRole().enterEpoch(shard.leaderEpoch());
      table.addReplica(replica);
    }
    context.getLoop().executeInNextCycle(() -> openReplicas(services, image, shardIds, table));
  }

  private void closeReplicas() {
    replicas.getReplicas().forEach(ShardReplica::close);
    replicas = new ReplicaTable();
  }
}

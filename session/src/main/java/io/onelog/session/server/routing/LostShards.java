package io.onelog.session.server.routing;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandSubmitter;
import io.onelog.metadata.MetadataView;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the shards to which sessions refer, and whose addition the controller has lost in a restore
 * or an accepted loss. A barrier tells such a shard from one that this node has yet to learn of.
 */
public final class LostShards {
  private final MetadataView metadataView;
  private final CommandSubmitter controller;
  private final Set<ShardId> askedShardIds = new HashSet<>();
  private final Set<ShardId> lostShardIds = new HashSet<>();

  LostShards(MetadataView metadataView, CommandSubmitter controller) {
    this.metadataView = metadataView;
    this.controller = controller;
    // A later split adds the shard again.
    metadataView.addListener(
        metadata -> lostShardIds.removeIf(shardId -> !isMissing(metadata, shardId)));
  }

  boolean isLost(ShardId shardId) {
    return !lostShardIds.isEmpty() && lostShardIds.contains(shardId);
  }

  /** Returns false, and asks the controller, while any of {@code shardIds} may be lost. */
  public boolean checkShards(List<ShardId> shardIds) {
    ClusterMetadata metadata = metadataView.getMetadata();
    if (metadata.getIdentifierSkips().isEmpty()) {
      return true;
    }
    List<ShardId> uncertainIds =
        shardIds.stream().filter(id -> isMissing(metadata, id) && !isLost(id)).toList();
    uncertainIds.forEach(this::checkShard);
    return uncertainIds.isEmpty();
  }

  public List<ShardId> removeLostShards(List<ShardId> shardIds) {
    return lostShardIds.isEmpty() ? shardIds : shardIds.stream().filter(id -> !isLost(id)).toList();
  }

  /** Makes {@link #isLost} true after this call, if the controller lacks {@code shardId}. */
  void checkShard(ShardId shardId) {
    if (isMissing(metadataView.getMetadata(), shardId) && askedShardIds.add(shardId)) {
      controller.submit(
          new Command.Barrier(),
          result -> {
            askedShardIds.remove(shardId);
            if (result.isOk() && isMissing(metadataView.getMetadata(), shardId)) {
              lostShardIds.add(shardId);
            }
          });
    }
  }

  private static boolean isMissing(ClusterMetadata metadata, ShardId shardId) {
    return metadata.getStream(shardId.streamId()) != null && metadata.getShard(shardId) == null;
  }
}

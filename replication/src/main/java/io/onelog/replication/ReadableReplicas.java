package io.onelog.replication;

import io.onelog.core.ShardId;
import io.onelog.metadata.MetadataView;
import org.jspecify.annotations.Nullable;

/** The replicas that serve reads, which a boot has even before it has registered. */
public interface ReadableReplicas extends ReplicaManager {
  /**
   * Returns the metadata by which reads are served. Before this boot has registered, that is the
   * image that the previous one saved, or an empty one if the disk is known to be old or damaged.
   */
  MetadataView getReadableView();

  /**
   * Like {@link #getReplica}, but before this boot has registered it may return a read-only
   * replica.
   */
  @Nullable Replica getReadableReplica(ShardId shardId);
}

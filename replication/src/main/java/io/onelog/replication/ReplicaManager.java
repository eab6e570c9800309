package io.onelog.replication;

import io.onelog.core.ShardId;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The replicas that this node holds. */
public interface ReplicaManager {
  /** Returns this node's replica of {@code shardId}, or null if it has none. */
  @Nullable Replica getReplica(ShardId shardId);

  /** Returns an unmodifiable live view of the replicas, in shard order. */
  Collection<Replica> getReplicas();

  void addCommitListener(CommitListener listener);

  void addAppendListener(AppendListener listener);
}

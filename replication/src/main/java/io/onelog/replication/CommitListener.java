package io.onelog.replication;

import java.util.List;

/** Learns of commits once per batch, so that one reply can cover many shards. */
@FunctionalInterface
public interface CommitListener {
  /**
   * Runs after {@link ShardStateMachine#onCommit} has run for the whole batch.
   *
   * @param replicas the leaders and followers whose commit index rose, each once; the list is valid
   *     only during the call
   */
  void onCommitted(List<Replica> replicas);
}

package io.onelog.replication;

import io.onelog.metadata.StreamInfo;

/** Creates the state machine of each replica that this node holds. */
@FunctionalInterface
public interface ShardStateMachineFactory {
  /**
   * Returns a state machine for {@code replica}. Until this returns, only {@link
   * Replica#getShardId} may be called.
   */
  ShardStateMachine createStateMachine(Replica replica, StreamInfo stream);
}

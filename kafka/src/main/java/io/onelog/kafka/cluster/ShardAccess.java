package io.onelog.kafka.cluster;

import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Whether, and how, this node may serve a request for one partition. */
public sealed interface ShardAccess {
  /** In which capacity a replica serves a request. */
  enum ReadRole {
    LEADER,

    /** It serves committed records, and learns both ends of the log from the leader. */
    FOLLOWER,

    /**
     * The shard has no quorum as far as this node can tell, so records may be committed beyond the
     * replica's commit offset.
     */
    FALLBACK_LEADER
  }

  /** The local replica serves the request. */
  record Granted(Replica replica, ReadRole role) implements ShardAccess {
    public boolean isFallbackLeader() {
      return role == ReadRole.FALLBACK_LEADER;
    }

    public boolean isFollower() {
      return role == ReadRole.FOLLOWER;
    }

    /** Returns the shard's records, including those that compaction has kept. */
    public VisibleRecords getRecords() {
      return VisibleRecords.of(replica);
    }
  }

  /**
   * The request gets {@code error}.
   *
   * @param leaderHint where the client should go instead, if that is known
   * @param isElectionPending whether an election in progress is about to change the answer
   */
  record Denied(Errors error, @Nullable LeaderHint leaderHint, boolean isElectionPending)
      implements ShardAccess {}

  /** The current leader of a shard, sent with an error to save the client a Metadata request. */
  record LeaderHint(Broker leader, int leaderEpoch) {}
}

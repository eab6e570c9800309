package io.onelog.replication.leader;

import io.onelog.metadata.BaseOffset;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.replication.log.UnreportedDeletions;

/**
 * Moves the empty log of a shard to its {@link BaseOffset}, and a restored log beyond its {@link
 * io.onelog.metadata.OffsetGap}, before a leader becomes ready.
 */
final class BaseOffsetInitializer {
  private final ReplicationContext context;
  private final LeaderState leaderState;
  private boolean isWaiting;
  private boolean isDone;

  BaseOffsetInitializer(ReplicationContext context, LeaderState leaderState) {
    this.context = context;
    this.leaderState = leaderState;
  }

  /**
   * Appends the entries that the log lacks, and returns false while the base is pending. The whole
   * log must be committed and applied.
   */
  boolean tryInitializeLog() {
    if (isDone) {
      return true;
    }
    ReplicaLog log = leaderState.getLog();
    StreamInfo stream = context.getMetadata().getStoredStream(log.getShardId().streamId());
    BaseOffset base = stream == null ? null : stream.getBaseOffset(log.getShardId().index());
    if (stream == null || base == null || base.isPending()) {
      isWaiting = true;
      return false;
    }
    isDone = true;
    // After a wait, only the commit of an entry makes the leader check its readiness again.
    if (isWaiting || log.getLogStartOffset() < base.offset()) {
      leaderState.skipOffsets(base.offset());
      leaderState.appendLogStart(base.offset(), UnreportedDeletions.EMPTY);
    }
    if (log.getStoredLog().getEndOffset() < stream.getGapEndOffset()) {
      leaderState.skipOffsets(stream.getGapEndOffset());
    }
    return true;
  }

  void retryIfWaiting() {
    if (isWaiting) {
      tryInitializeLog();
    }
  }
}

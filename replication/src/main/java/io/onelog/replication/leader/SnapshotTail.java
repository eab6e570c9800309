package io.onelog.replication.leader;

import io.onelog.replication.context.ReplicationContext;
import io.onelog.storage.ShardLog;
import io.onelog.storage.WriteCapacity;

/**
 * The entries from a snapshot's origin to its index, for a full follower. That one gets no other
 * entries, and can neither serve reads nor lead without these.
 */
final class SnapshotTail {
  private final ReplicationContext context;
  private final ShardLog log;
  private long firstIndex = Long.MAX_VALUE;
  private long lastIndex;
  private long sentIndex;
  private long sentAtNanos;

  SnapshotTail(ReplicationContext context, ShardLog log) {
    this.context = context;
    this.log = log;
  }

  /** Records that the follower gets the stored snapshot, and continues at {@code originIndex}. */
  void begin(long originIndex) {
    firstIndex = originIndex;
    lastIndex = log.getSnapshotIndex();
    sentIndex = 0;
  }

  boolean containsEntry(long index) {
    return index >= Math.max(firstIndex, log.getFirstIndex()) && index <= lastIndex;
  }

  /**
   * Returns whether to send a chunk from {@code index} now. A follower without a reserve rejects a
   * large entry at once, so a repetition waits for {@code transferTimeout}.
   */
  boolean tryBeginChunk(long index, WriteCapacity capacity) {
    if (!containsEntry(index)
        || capacity == WriteCapacity.RETENTION_ONLY
        || (capacity == WriteCapacity.NONE
            && index == sentIndex
            && !context.hasElapsed(sentAtNanos, context.getTimeouts().transferTimeout()))) {
      return false;
    }
    sentIndex = index;
    sentAtNanos = context.getTickNanos();
    return true;
  }
}

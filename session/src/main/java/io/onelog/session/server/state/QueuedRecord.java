package io.onelog.session.server.state;

/**
 * A reference in a {@link FilterQueue}.
 *
 * @param sequence the order in which the session shard routed it; the same in every queue
 * @param connectionEpoch the shard's latest at that time; later connections do not get it at QoS 0
 * @param isRange whether it also stands for later records of its source, which a compaction has
 *     removed. A session that takes it gets a {@link BacklogCursor} at {@code offset}.
 */
public record QueuedRecord(
    long sequence, long offset, long connectionEpoch, PublishOptions options, boolean isRange) {
  QueuedRecord toRange(long firstOffset) {
    return new QueuedRecord(sequence, firstOffset, connectionEpoch, options, true);
  }
}

package io.onelog.session.server.state;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V4;
import static io.onelog.core.codec.ClusterVersion.V6;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;

/** The content of a {@link SessionOperation.ChangeEvents}. */
public sealed interface EventChange {
  /**
   * Adds the {@link EventQueue.Element} with the next sequence. Followers do not decode it.
   *
   * @param isGap whether it ends the queue's open gap
   */
  @Since(V3)
  @TypeId(1)
  record Add(EventQueue.Id queue, byte[] element, boolean isGap) implements EventChange {}

  /** Removes the oldest {@code count} events. */
  @Since(V3)
  @TypeId(2)
  record Remove(EventQueue.Id queue, int count) implements EventChange {}

  /** Adds {@code count} events to the queue's open gap. */
  @Since(V3)
  @TypeId(3)
  record CountLost(EventQueue.Id queue, long count, long timeMs) implements EventChange {}

  /**
   * Continues at {@code nextSequence}, which no entry that an accepted loss has removed can have.
   */
  @Since(V3)
  @TypeId(4)
  record SkipSequences(long nextSequence) implements EventChange {}

  /** Reports the outcomes of a stream's records from {@code startOffsets} on, by shard index. */
  @Since(V3)
  @TypeId(5)
  record StartOutcomes(int streamId, String streamName, long[] startOffsets)
      implements EventChange {}

  @Since(V3)
  @TypeId(6)
  record StopOutcomes(int streamId) implements EventChange {}

  /** Records that a subscription has matched a record whose key has another home shard. */
  @Since(V3)
  @TypeId(7)
  record MarkMatched(ShardId source, long offset) implements EventChange {}

  /**
   * Removes the ranges of {@link MarkMatched} that lie below {@code endOffsets}, by shard index.
   */
  @Since(V3)
  @TypeId(8)
  record ForgetMatches(int streamId, long[] endOffsets) implements EventChange {}

  /**
   * Records that the records of {@code source} may belong to transactions from {@code offset} on.
   */
  @Since(V4)
  @TypeId(9)
  record MarkTransactional(ShardId source, long offset) implements EventChange {}

  /** Adds the {@link EventQueue.Element} with the next sequence to the {@link HeldEvents}. */
  @Since(V4)
  @TypeId(10)
  record Hold(byte[] element) implements EventChange {}

  /** Removes one of the {@link HeldEvents}. */
  @Since(V4)
  @TypeId(11)
  record Release(long sequence) implements EventChange {}

  /** Reports no record of the stream from {@code offsets} on. Earlier ones keep their outcomes. */
  @Since(V4)
  @TypeId(12)
  record PauseOutcomes(int streamId, long[] offsets) implements EventChange {}

  /** Ends a {@link PauseOutcomes} for the records from {@code offsets} on. */
  @Since(V4)
  @TypeId(13)
  record ResumeOutcomes(int streamId, long[] offsets) implements EventChange {}

  /** Each stream below {@code nextStreamId} that was created with outcomes has been started. */
  @Since(V4)
  @TypeId(14)
  record MarkStreamsKnown(int nextStreamId) implements EventChange {}

  /**
   * Records where routing has ended in the stream of {@link
   * io.onelog.metadata.StreamDeletion#number} {@code deletionNumber}, by shard index. Empty {@code
   * offsets} remove them.
   */
  @Since(V6)
  @TypeId(3150)
  record SetUnroutedOffsets(int deletionNumber, long[] offsets) implements EventChange {}
}

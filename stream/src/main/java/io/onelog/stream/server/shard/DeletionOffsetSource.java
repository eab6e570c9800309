package io.onelog.stream.server.shard;

/** The state machine of a catch-all shard, which gets the topics of a deleted built-in stream. */
public interface DeletionOffsetSource {
  /**
   * Returns a committed offset below which no record has a topic of the built-in stream {@code
   * streamId}. The replica's state must be current.
   */
  long getDeletionOffset(int streamId);
}

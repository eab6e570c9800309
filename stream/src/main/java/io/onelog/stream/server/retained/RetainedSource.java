package io.onelog.stream.server.retained;

/** The state machine of a shard that holds retained messages. */
public interface RetainedSource {
  /** Returns the messages as of the commit offset. They are complete only on a ready leader. */
  RetainedTable getRetainedTable();

  /**
   * Returns whether a committed removal is still being applied. {@link #getRetainedTable} would
   * complete it in one task, so a reader that can retry does so.
   */
  default boolean isRemovingMessages() {
    return false;
  }

  /** Returns {@link ReplacementSpans#getEndOffset}, which may be uncommitted. */
  long getReplacementEndOffset();
}

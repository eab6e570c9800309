package io.onelog.stream.server.retained;

/** The state machine of a shard that holds retained messages. */
public interface RetainedSource {
  /** Returns the messages as of the commit offset. They are complete only on a ready leader. */
  RetainedTable getRetainedTable();

  /** Returns {@link ReplacementSpans#getEndOffset}, which may be uncommitted. */
  long getReplacementEndOffset();
}

package io.onelog.storage;

import java.nio.ByteBuffer;

/**
 * The outcome of an asynchronous read. Exactly one method runs, on the loop and never inside the
 * call that started the read. The outcome describes the log as it is when the method runs.
 */
public interface ReadCallback {
  /**
   * Delivers one or more consecutive entries with verified checksums, back to back between the
   * position and the limit of the borrowed {@code entries}. They may be fewer than were asked for,
   * and they may be uncommitted.
   */
  void onEntries(ByteBuffer entries);

  /** The log holds no such entry: it lies beyond the end, or it has been deleted. */
  void onNotFound();

  /**
   * Entries {@code firstIndex} to {@code lastIndex} are unreadable, and the read cannot proceed
   * until {@link ShardLog#repair} has replaced them, from {@code firstIndex} on.
   */
  void onDamaged(long firstIndex, long lastIndex);
}

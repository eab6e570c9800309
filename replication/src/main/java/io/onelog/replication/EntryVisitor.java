package io.onelog.replication;

import io.onelog.storage.Entry;

/** Receives committed entries that hold records, in log order. */
@FunctionalInterface
public interface EntryVisitor {
  /**
   * Returns whether the read should continue. {@code entry} is borrowed, and the visitor must not
   * append to or read from a replica during the call.
   */
  boolean visitEntry(Entry entry);
}

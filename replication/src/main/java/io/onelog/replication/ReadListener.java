package io.onelog.replication;

/** Receives the entries of an asynchronous read, then exactly one of its two outcomes. */
public interface ReadListener extends EntryVisitor {
  /** The read ended; {@code nextOffset} follows the last visited entry. */
  void onReadCompleted(long nextOffset);

  /**
   * Nothing was visited, because retention removed the offset, the replica was removed, or the data
   * is damaged and not yet repaired. The caller checks the offset range again and may retry.
   */
  void onReadFailed();
}

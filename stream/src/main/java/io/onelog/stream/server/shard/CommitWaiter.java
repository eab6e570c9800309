package io.onelog.stream.server.shard;

/** A reply that waits for an entry. Exactly one of its methods runs. */
interface CommitWaiter {
  void onCommitted();

  /** Leadership was lost, so the entry may or may not commit. */
  void onAborted();
}

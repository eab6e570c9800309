package io.onelog.stream.server.state;

import io.onelog.core.codec.WireWriter;

/**
 * An independent part of a stream shard's replicated state. It changes only in {@link
 * #applyChange}: a leader encodes each change and passes it to {@link
 * ChangeDispatcher#logAndApply}.
 */
public interface StatePart extends ChangeHandler {
  /**
   * Adds the changes that rebuild the part as of this call. A small part writes them to {@code log}
   * at once. A large one copies only ids and references, and lets {@code snapshot} write in slices.
   */
  void addToSnapshot(SnapshotEncoder snapshot, WireWriter log);

  /** Returns the heap cost that a memory budget counts, or 0 if clients cannot enlarge the part. */
  long getSizeBytes();
}

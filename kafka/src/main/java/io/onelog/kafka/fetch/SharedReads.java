package io.onelog.kafka.fetch;

import io.onelog.core.loop.EventLoop;
import io.onelog.replication.Replica;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest copy of each shard's last records in one cycle of a shard loop. Fetches at the same
 * offset send the same immutable bytes, and do not visit the log.
 */
final class SharedReads {
  /** {@code isCommitted} if it is known to have no batch of an aborted or open transaction. */
  private record Copy(long startOffset, long endOffset, ByteBuffer records, boolean isCommitted) {}

  private final EventLoop loop;
  private final IdentityHashMap<Replica, Copy> copies = new IdentityHashMap<>();

  SharedReads(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns all committed batches from the one that holds {@code offset}, if they were copied. */
  @Nullable ByteBuffer findRecords(Replica replica, long offset, boolean isReadCommitted) {
    Copy copy = copies.get(replica);
    return copy != null
            && copy.startOffset() == offset
            && (copy.isCommitted() || !isReadCommitted)
            && copy.endOffset() == replica.getCommitOffset()
        ? copy.records()
        : null;
  }

  void addRecords(
      Replica replica, long startOffset, long endOffset, ByteBuffer records, boolean isCommitted) {
    if (endOffset == replica.getCommitOffset()) {
      if (copies.isEmpty()) {
        loop.executeInNextCycle(copies::clear);
      }
      copies.put(replica, new Copy(startOffset, endOffset, records, isCommitted));
    }
  }
}

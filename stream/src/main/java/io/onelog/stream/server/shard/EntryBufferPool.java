package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireWriter;
import io.onelog.stream.record.BatchWriter;
import java.util.ArrayDeque;

/**
 * Lends buffers to shards until their next flush, so that memory follows the traffic and not the
 * shard count.
 */
final class EntryBufferPool {
  private static final int MAX_IDLE_COUNT = 1024;
  private static final int MAX_IDLE_BYTES = 8 << 20;

  private final ArrayDeque<EntryBuffer> idleBuffers = new ArrayDeque<>();
  private final int maxIdleBytes;
  private long idleBytes;

  /** The two parts of an entry under construction. */
  record EntryBuffer(WireWriter changes, BatchWriter batches) {}

  /** Creates the pool of one of a node's {@code loopCount} shard loops. */
  EntryBufferPool(int loopCount) {
    maxIdleBytes = MAX_IDLE_BYTES / loopCount;
  }

  EntryBuffer acquire(long baseOffset, int leaderEpoch) {
    EntryBuffer buffer = idleBuffers.pollLast();
    if (buffer == null) {
      buffer = new EntryBuffer(new WireWriter(), new BatchWriter());
    } else {
      idleBytes -= buffer.batches().getCapacityBytes();
    }
    buffer.changes().clear();
    buffer.batches().reset(baseOffset, leaderEpoch);
    return buffer;
  }

  void release(EntryBuffer buffer) {
    if (idleBuffers.size() < MAX_IDLE_COUNT && idleBytes < maxIdleBytes) {
      idleBytes += buffer.batches().getCapacityBytes();
      idleBuffers.addLast(buffer);
    }
  }
}

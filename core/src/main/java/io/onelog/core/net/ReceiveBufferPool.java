package io.onelog.core.net;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Recycles the large buffers in which one loop's connections gather frames. Without it, a stream of
 * large frames allocates several times its own size, and the heap grows into untouched memory.
 */
public final class ReceiveBufferPool {
  /** A smaller buffer is cheap to allocate, and is sized to its contents. */
  private static final int MIN_POOLED_BYTES = 16 << 10;

  /** A larger buffer is for a rare record, and would stay idle in every loop that has seen one. */
  private static final int MAX_POOLED_BYTES = 4 << 20;

  /** From this size on, capacities grow by half, so that the largest frames fit small budgets. */
  private static final int MIN_HALF_STEP_BYTES = 1 << 20;

  private static final int MAX_IDLE_COUNT = 32;

  private final long maxIdleBytes;

  /** In order of release. */
  private final List<ByteBuffer> idleBuffers = new ArrayList<>(0);

  private long idleBytes;

  /** Creates a pool that retains at most {@code maxIdleBytes}; with 0 it only allocates. */
  public ReceiveBufferPool(long maxIdleBytes) {
    this.maxIdleBytes = maxIdleBytes;
  }

  /** Returns a cleared buffer for {@code minBytes}, with a capacity of at most twice that. */
  ByteBuffer acquireBuffer(int minBytes) {
    if (2 * minBytes < MIN_POOLED_BYTES) {
      return ByteBuffer.allocate(2 * minBytes);
    }
    int powerOfTwo = Integer.highestOneBit(minBytes);
    int stepBytes = powerOfTwo < MIN_HALF_STEP_BYTES ? powerOfTwo : powerOfTwo / 2;
    int capacity = (minBytes / stepBytes + 1) * stepBytes;
    for (int index = idleBuffers.size() - 1; index >= 0; index--) {
      if (idleBuffers.get(index).capacity() == capacity) {
        idleBytes -= capacity;
        return idleBuffers.remove(index).clear();
      }
    }
    return ByteBuffer.allocate(capacity);
  }

  /** Takes back {@code buffer}, and evicts the least recently used buffers beyond the limits. */
  void releaseBuffer(ByteBuffer buffer) {
    if (buffer.capacity() < MIN_POOLED_BYTES
        || buffer.capacity() > Math.min(maxIdleBytes, MAX_POOLED_BYTES)) {
      return;
    }
    idleBuffers.add(buffer);
    idleBytes += buffer.capacity();
    while (idleBytes > maxIdleBytes || idleBuffers.size() > MAX_IDLE_COUNT) {
      idleBytes -= idleBuffers.removeFirst().capacity();
    }
  }
}

package io.onelog.transport;

import io.onelog.core.codec.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The idle buffers of a node's {@link FrameQueue}s. The last one returned is the first one taken,
 * because it is probably still in a processor's cache. Thread-safe.
 */
final class FrameBufferPool {
  private static final int MAX_IDLE_BYTES = 8 << 20;

  private final Deque<WireWriter> buffers = new ArrayDeque<>();
  private long idleBytes;

  synchronized WireWriter acquireBuffer() {
    if (buffers.isEmpty()) {
      return new WireWriter();
    }
    WireWriter buffer = buffers.pop();
    idleBytes -= getCapacity(buffer);
    return buffer.clear();
  }

  synchronized void releaseBuffer(WireWriter buffer) {
    if (idleBytes + getCapacity(buffer) <= MAX_IDLE_BYTES) {
      idleBytes += getCapacity(buffer);
      buffers.push(buffer);
    }
  }

  private static int getCapacity(WireWriter buffer) {
    return buffer.reserve(0).capacity();
  }
}

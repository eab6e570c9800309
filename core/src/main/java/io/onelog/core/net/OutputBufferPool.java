package io.onelog.core.net;

import static io.onelog.core.Invariants.checkInvariant;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A bounded number of direct buffers, from which a socket sends without another copy. Thread-safe.
 * A lease that is dropped without a release, as with a closed connection's response, returns its
 * buffer once it has been collected.
 */
public final class OutputBufferPool {
  private final int bufferBytes;
  private final int maxBufferCount;
  private final Deque<ByteBuffer> freeBuffers = new ArrayDeque<>();
  private final IdentityHashMap<ByteBuffer, WeakReference<Lease>> leasesByBuffer =
      new IdentityHashMap<>();

  /** The use of one buffer. Whoever accesses the buffer must keep the lease reachable. */
  public final class Lease {
    private final ByteBuffer buffer;

    private Lease(ByteBuffer buffer) {
      this.buffer = buffer;
    }

    public ByteBuffer getBuffer() {
      return buffer;
    }

    /** Ends the use. It may be called once, on any thread. */
    public void release() {
      releaseLease(this);
    }
  }

  /** Buffers are allocated when they are first needed. */
  public OutputBufferPool(int bufferBytes, int maxBufferCount) {
    this.bufferBytes = bufferBytes;
    this.maxBufferCount = maxBufferCount;
  }

  public int getBufferBytes() {
    return bufferBytes;
  }

  /** Returns an empty buffer, or null if all are in use. */
  public synchronized @Nullable Lease tryAcquire() {
    if (freeBuffers.isEmpty() && leasesByBuffer.size() < maxBufferCount) {
      freeBuffers.push(ByteBuffer.allocateDirect(bufferBytes));
    } else if (freeBuffers.isEmpty()) {
      leasesByBuffer.forEach(
          (buffer, lease) -> {
            if (lease.refersTo(null)) {
              freeBuffers.push(buffer);
            }
          });
      freeBuffers.forEach(leasesByBuffer::remove);
    }
    if (freeBuffers.isEmpty()) {
      return null;
    }
    Lease lease = new Lease(freeBuffers.pop().clear());
    leasesByBuffer.put(lease.buffer, new WeakReference<>(lease));
    return lease;
  }

  private synchronized void releaseLease(Lease lease) {
    WeakReference<Lease> current = leasesByBuffer.remove(lease.buffer);
    checkInvariant(current != null && current.refersTo(lease), "a lease was released twice");
    freeBuffers.push(lease.buffer);
  }
}

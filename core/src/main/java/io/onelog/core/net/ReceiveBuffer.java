package io.onelog.core.net;

import io.onelog.core.Prefetchable;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the bytes that a {@link ConnectionHandler} has not consumed. Its memory follows the bytes
 * received, and it holds none between complete frames.
 */
public final class ReceiveBuffer implements Prefetchable {
  /** The most capacity per kept byte. A buffer that has just grown can reach it. */
  private static final int MAX_CAPACITY_FACTOR = 3;

  private final ReceiveBufferPool pool;
  private @Nullable ByteBuffer remainder;
  private int reportedCapacity;
  private boolean isClosed;

  /** Creates a buffer that recycles no memory. */
  public ReceiveBuffer() {
    this(new ReceiveBufferPool(0));
  }

  /** Creates a buffer that borrows from {@code pool}, which must belong to the same loop. */
  public ReceiveBuffer(ReceiveBufferPool pool) {
    this.pool = pool;
  }

  /**
   * Offers the kept bytes followed by {@code data} to {@code handler}, and keeps what it leaves.
   */
  public void deliver(ByteBuffer data, ConnectionHandler handler) {
    if (remainder == null) {
      int limit = data.limit();
      handler.onData(data);
      append(data.limit(limit), handler);
    } else {
      copyBytes(data);
      redeliver(handler);
    }
  }

  @Override
  public int prefetchState() {
    return remainder == null ? 0 : 1;
  }

  /** Offers the kept bytes, if any, to {@code handler}. */
  public void redeliver(ConnectionHandler handler) {
    ByteBuffer kept = remainder;
    if (kept != null) {
      int limit = kept.limit();
      handler.onData(kept);
      if (isClosed) {
        return;
      } else if (!kept.limit(limit).hasRemaining()) {
        remainder = null;
        pool.releaseBuffer(kept);
      } else if (kept.capacity() / MAX_CAPACITY_FACTOR > kept.remaining()) {
        remainder = moveBytes(kept, kept.remaining());
      }
      reportCapacity(handler);
    }
  }

  /** Copies {@code data} behind the kept bytes without offering it. */
  public void append(ByteBuffer data, ConnectionHandler handler) {
    if (!isClosed) {
      copyBytes(data);
      reportCapacity(handler);
    }
  }

  /** Drops the kept bytes and keeps no more. The pool gets nothing: a handler may be reading. */
  public void close() {
    isClosed = true;
    remainder = null;
  }

  private void reportCapacity(ConnectionHandler handler) {
    int deltaBytes = (remainder == null ? 0 : remainder.capacity()) - reportedCapacity;
    if (deltaBytes != 0) {
      reportedCapacity += deltaBytes;
      handler.onInputMemoryChanged(deltaBytes);
    }
  }

  private void copyBytes(ByteBuffer data) {
    int length = data.remaining();
    if (length == 0) {
      return;
    }
    ByteBuffer kept = remainder;
    if (kept == null) {
      kept = pool.acquireBuffer(length).limit(0);
    } else if (kept.capacity() - kept.limit() < length) {
      // The spare half keeps the copying linear when a handler consumes little at a time.
      int spareBytes = kept.position() == 0 ? 0 : kept.remaining() / 2;
      kept = moveBytes(kept, kept.remaining() + spareBytes + length);
    }
    int end = kept.limit();
    remainder = kept.limit(end + length).put(end, data, data.position(), length);
  }

  /** Returns a buffer for {@code minBytes} with the bytes of {@code source}, which it releases. */
  private ByteBuffer moveBytes(ByteBuffer source, int minBytes) {
    ByteBuffer target = pool.acquireBuffer(minBytes).put(source).flip();
    pool.releaseBuffer(source);
    return target;
  }
}

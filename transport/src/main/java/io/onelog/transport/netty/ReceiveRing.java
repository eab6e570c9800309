package io.onelog.transport.netty;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Multishot receives into provided buffers. With {@code DEFER_TASKRUN}, bytes leave a socket only
 * inside a call of this class, and only the creating thread may make one.
 *
 * <p>A connection returns to epoll when its receive ends: after a pause, a FIN, an error, a lack of
 * buffers or a move of the loop.
 *
 * <pre>
 * io_uring_buf (16 bytes): uint64 addr, uint32 len, uint16 bid, uint16 tail (first entry only)
 * </pre>
 */
final class ReceiveRing implements AutoCloseable {
  static final long NO_REQUEST = 0;
  static final int BUFFER_BYTES = 1024;
  private static final int BUFFER_COUNT = 512;
  private static final long ENTRY_BYTES = 16;
  private static final long MAX_PAGE_BYTES = 64 << 10;
  private static final int SETUP_SINGLE_ISSUER = 1 << 12;
  private static final int SETUP_DEFER_TASKRUN = 1 << 13;
  private static final byte OPCODE_ASYNC_CANCEL = 14;
  private static final byte OPCODE_RECV = 27;
  private static final byte BUFFER_SELECT = 1 << 5;
  private static final short RECV_MULTISHOT = 1 << 1;
  private static final int COMPLETION_HAS_BUFFER = 1;
  private static final int COMPLETION_HAS_MORE = 2;

  private final IoUring ring = new IoUring(BUFFER_COUNT, SETUP_SINGLE_ISSUER | SETUP_DEFER_TASKRUN);
  private final MemorySegment entries =
      Arena.ofAuto().allocate(BUFFER_COUNT * ENTRY_BYTES, MAX_PAGE_BYTES);
  private final ByteBuffer buffers = ByteBuffer.allocateDirect(BUFFER_COUNT * BUFFER_BYTES);
  private final long buffersAddress = MemorySegment.ofBuffer(buffers).address();
  private final Long2ObjectHashMap<SocketConnection> connections = new Long2ObjectHashMap<>();
  private final IoUring.CompletionHandler completionHandler = this::handleCompletion;
  private long lastRequestId;
  private short entryTail;

  ReceiveRing() throws IOException {
    ring.registerBufferRing(entries, BUFFER_COUNT);
    for (int bufferId = 0; bufferId < BUFFER_COUNT; bufferId++) {
      provideBuffer(bufferId);
    }
  }

  int getDescriptor() {
    return ring.getDescriptor();
  }

  int getConnectionCount() {
    return connections.size();
  }

  /** Returns the id of the request, or {@link #NO_REQUEST}. */
  long startReceive(SocketConnection connection) {
    ring.queueRequest(OPCODE_RECV, connection.socket.intValue(), 0, 0, 0, ++lastRequestId);
    ring.setRequestFlags(BUFFER_SELECT, RECV_MULTISHOT);
    if (ring.submitRequests() == 0) {
      return NO_REQUEST;
    }
    connections.put(lastRequestId, connection);
    return lastRequestId;
  }

  void cancelReceive(long requestId) {
    do {
      ring.queueRequest(OPCODE_ASYNC_CANCEL, -1, requestId, 0, 0, NO_REQUEST);
    } while (ring.submitRequests() == 0);
  }

  boolean hasUndeliveredInput(long requestId) {
    return ring.hasCompletion(requestId);
  }

  /** Delivers the available input, and returns the number of completions. */
  int deliverInput(int maxCount) {
    int totalCount = 0;
    int count;
    // One call runs only part of the deferred work.
    do {
      ring.runDeferredWork();
      count = ring.drainCompletions(completionHandler);
      totalCount += count;
    } while (count > 0 && totalCount < maxCount);
    return totalCount;
  }

  /** Returns every connection to epoll. */
  @Override
  public void close() {
    for (long requestId : List.copyOf(connections.keySet())) {
      cancelReceive(requestId);
    }
    while (!connections.isEmpty()) {
      deliverInput(BUFFER_COUNT);
    }
    ring.close();
  }

  private void handleCompletion(long requestId, int result, int flags) {
    if (requestId == NO_REQUEST) {
      return;
    }
    SocketConnection connection = requireNonNull(connections.get(requestId));
    if ((flags & COMPLETION_HAS_BUFFER) != 0) {
      int bufferId = flags >>> Short.SIZE;
      int start = bufferId * BUFFER_BYTES;
      if (result > 0) {
        connection.deliverRingInput(buffers.limit(start + result).position(start));
      }
      provideBuffer(bufferId);
    }
    if ((flags & COMPLETION_HAS_MORE) == 0) {
      connections.remove(requestId);
      connection.returnToEpoll();
    }
  }

  private void provideBuffer(int bufferId) {
    long offset = (entryTail++ & (BUFFER_COUNT - 1)) * ENTRY_BYTES;
    entries.set(JAVA_LONG, offset, buffersAddress + (long) bufferId * BUFFER_BYTES);
    entries.set(JAVA_INT, offset + 8, BUFFER_BYTES);
    entries.set(JAVA_SHORT, offset + 12, (short) bufferId);
    entries.set(JAVA_SHORT, 14, entryTail);
  }
}

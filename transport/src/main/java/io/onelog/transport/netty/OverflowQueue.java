package io.onelog.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** The bytes of one connection that wait for room in the kernel's send buffer. */
final class OverflowQueue {
  private static final int MIN_CHUNK_BYTES = 4 << 10;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  private final Deque<ByteBuf> chunks = new ArrayDeque<>();
  private long size;
  private long capacity;

  long getCapacity() {
    return capacity;
  }

  long getSize() {
    return size;
  }

  /** Copies and consumes {@code data}. */
  void append(ByteBuffer data) {
    size += data.remaining();
    while (data.hasRemaining()) {
      if (chunks.isEmpty() || !chunks.getLast().isWritable()) {
        // The allocator would round any other size up.
        int chunkBytes =
            Math.clamp(Integer.highestOneBit(data.remaining()), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        chunks.add(ByteBufAllocator.DEFAULT.directBuffer(chunkBytes));
        capacity += chunks.getLast().capacity();
      }
      int length = Math.min(data.remaining(), chunks.getLast().writableBytes());
      chunks.getLast().writeBytes(data.slice(data.position(), length));
      data.position(data.position() + length);
    }
  }

  /** Sends as much as the kernel takes. */
  void send(Socket socket) throws IOException {
    while (!chunks.isEmpty()) {
      ByteBuf chunk = chunks.getFirst();
      ByteBuffer bytes = chunk.nioBuffer();
      int sentBytes = socket.send(bytes, bytes.position(), bytes.limit());
      size -= sentBytes;
      if (chunk.skipBytes(sentBytes).isReadable()) {
        return;
      }
      capacity -= chunk.capacity();
      chunks.removeFirst().release();
    }
  }

  void release() {
    chunks.forEach(ByteBuf::release);
  }
}

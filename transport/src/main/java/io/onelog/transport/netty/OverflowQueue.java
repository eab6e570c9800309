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

  private final Deque<ByteBuf> chunks = new ArrayDeque<>();
  private long size;

  long getSize() {
    return size;
  }

  /** Copies and consumes {@code data}. */
  void append(ByteBuffer data) {
    size += data.remaining();
    if (chunks.isEmpty() || chunks.getLast().writableBytes() < data.remaining()) {
      chunks.add(
          ByteBufAllocator.DEFAULT.directBuffer(Math.max(data.remaining(), MIN_CHUNK_BYTES)));
    }
    chunks.getLast().writeBytes(data);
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
      chunks.removeFirst().release();
    }
  }

  void release() {
    chunks.forEach(ByteBuf::release);
  }
}

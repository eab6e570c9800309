package io.onelog.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.unix.IovArray;
import io.netty.channel.unix.Socket;
import io.onelog.core.net.OutputBufferPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The bytes of one connection that wait for room in the kernel's send buffer. */
final class OverflowQueue {
  private static final int MIN_CHUNK_BYTES = 4 << 10;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** {@code lease} is null unless it owns the memory of {@code bytes}. */
  private record Chunk(ByteBuf bytes, OutputBufferPool.@Nullable Lease lease) {
    void release() {
      bytes.release();
      if (lease != null) {
        lease.release();
      }
    }
  }

  private final Deque<Chunk> chunks = new ArrayDeque<>();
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
      if (chunks.isEmpty() || !chunks.getLast().bytes().isWritable()) {
        // The allocator would round any other size up.
        int chunkBytes =
            Math.clamp(Integer.highestOneBit(data.remaining()), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        addChunk(new Chunk(ByteBufAllocator.DEFAULT.directBuffer(chunkBytes), null));
      }
      int length = Math.min(data.remaining(), chunks.getLast().bytes().writableBytes());
      chunks.getLast().bytes().writeBytes(data.slice(data.position(), length));
      data.position(data.position() + length);
    }
  }

  /** Adds the remaining bytes of the buffer of {@code lease}, and later releases it. */
  void appendLease(OutputBufferPool.Lease lease) {
    size += lease.getBuffer().remaining();
    addChunk(new Chunk(Unpooled.wrappedBuffer(lease.getBuffer()), lease));
  }

  private void addChunk(Chunk chunk) {
    chunks.add(chunk);
    capacity += chunk.bytes().capacity();
  }

  /** Sends as much as the kernel takes, with {@code vector} as scratch space. */
  void send(Socket socket, IovArray vector) throws IOException {
    while (!chunks.isEmpty()) {
      vector.clear();
      for (Chunk chunk : chunks) {
        ByteBuf bytes = chunk.bytes();
        if (!vector.add(bytes, bytes.readerIndex(), bytes.readableBytes())) {
          break;
        }
      }
      long sentBytes = socket.writevAddresses(vector.memoryAddress(0), vector.count());
      removeBytes(sentBytes);
      if (sentBytes < vector.size()) {
        return;
      }
    }
  }

  private void removeBytes(long byteCount) {
    size -= byteCount;
    for (long remainingBytes = byteCount; remainingBytes > 0; ) {
      ByteBuf chunk = chunks.getFirst().bytes();
      int length = (int) Math.min(remainingBytes, chunk.readableBytes());
      remainingBytes -= length;
      if (!chunk.skipBytes(length).isReadable()) {
        capacity -= chunk.capacity();
        chunks.removeFirst().release();
      }
    }
  }

  void release() {
    chunks.forEach(Chunk::release);
    chunks.clear();
  }
}

package io.onelog.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Gives every socket of a loop the same read buffer, which is safe because handlers only borrow
 * their input.
 */
final class SharedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int MAX_READS_PER_CYCLE = 4;

  private final ByteBuf buffer;

  SharedReadBuffer(int capacity) {
    super(MAX_READS_PER_CYCLE);
    buffer = Unpooled.unreleasableBuffer(Unpooled.directBuffer(capacity, capacity));
  }

  @Override
  @SuppressWarnings("deprecation") // The interface still declares the deprecated handle type.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return buffer.clear();
      }

      @Override
      public int guess() {
        return buffer.capacity();
      }
    };
  }
}

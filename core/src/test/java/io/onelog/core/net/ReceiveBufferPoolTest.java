package io.onelog.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReceiveBufferPoolTest {
  private static final int FRAME_BYTES = 100_000;

  @Test
  void shouldEvictLeastRecentlyUsedBufferAtLimit() {
    ReceiveBufferPool pool = new ReceiveBufferPool(200_000);
    ByteBuffer older = pool.acquireBuffer(FRAME_BYTES);
    ByteBuffer newer = pool.acquireBuffer(FRAME_BYTES);
    pool.releaseBuffer(older);
    pool.releaseBuffer(newer);

    assertThat(pool.acquireBuffer(FRAME_BYTES)).isSameAs(newer);
    assertThat(pool.acquireBuffer(FRAME_BYTES)).isNotSameAs(older).isNotSameAs(newer);
  }

  @Test
  void shouldKeepFramesOfInterleavedConnectionsIntact() {
    SplittableRandom random = new SplittableRandom(1);
    ReceiveBufferPool pool = new ReceiveBufferPool(1 << 20);
    List<FrameCollector> collectors = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      collectors.add(new FrameCollector(pool, random));
    }

    while (collectors.stream().anyMatch(collector -> collector.sent.hasRemaining())) {
      collectors.get(random.nextInt(collectors.size())).deliverBytes(random.nextInt(70_000));
    }

    assertThat(collectors)
        .allSatisfy(
            collector -> assertThat(collector.received.array()).isEqualTo(collector.sent.array()));
  }

  @Test
  void shouldNotKeepTheBufferOfARareLargeFrame() {
    ReceiveBufferPool pool = new ReceiveBufferPool(64 << 20);
    ByteBuffer large = pool.acquireBuffer(5 << 20);

    pool.releaseBuffer(large);

    assertThat(pool.acquireBuffer(5 << 20)).isNotSameAs(large);
  }

  @Test
  void shouldNotKeepBufferOfLargeFrameForStartOfNextFrame() {
    FrameCollector collector =
        new FrameCollector(new ReceiveBufferPool(0), new SplittableRandom(1));
    collector.deliverBytes(FRAME_BYTES - 1);
    collector.deliverBytes(101);

    collector.buffer.redeliver(collector);

    assertThat(collector.offeredCapacity).isBetween(100, 1000);
  }

  private static final class FrameCollector implements ConnectionHandler {
    final ByteBuffer sent = ByteBuffer.allocate(20 * FRAME_BYTES);
    final ByteBuffer received = ByteBuffer.allocate(sent.capacity());
    private final ReceiveBuffer buffer;
    private int offeredCapacity;

    FrameCollector(ReceiveBufferPool pool, SplittableRandom random) {
      buffer = new ReceiveBuffer(pool);
      random.nextBytes(sent.array());
    }

    void deliverBytes(int maxBytes) {
      ByteBuffer data = sent.slice(sent.position(), Math.min(maxBytes, sent.remaining()));
      sent.position(sent.position() + data.remaining());
      buffer.deliver(data, this);
    }

    @Override
    public void onData(ByteBuffer data) {
      offeredCapacity = data.capacity();
      int length = data.remaining() / FRAME_BYTES * FRAME_BYTES;
      received.put(data.slice(data.position(), length));
      data.position(data.position() + length);
    }

    @Override
    public void onClosed() {}
  }
}

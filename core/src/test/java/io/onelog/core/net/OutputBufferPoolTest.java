package io.onelog.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class OutputBufferPoolTest {
  private final OutputBufferPool pool = new OutputBufferPool(16, 2);

  @Test
  void shouldLendEachBufferToOneLeaseAtATime() {
    OutputBufferPool.Lease first = pool.tryAcquire();
    OutputBufferPool.Lease second = pool.tryAcquire();
    assertThat(pool.tryAcquire()).isNull();

    first.getBuffer().putInt(1);
    first.release();
    ByteBuffer reused = pool.tryAcquire().getBuffer();

    assertThat(reused).isSameAs(first.getBuffer()).isNotSameAs(second.getBuffer());
    assertThat(reused.remaining()).isEqualTo(16);
  }

  @Test
  void shouldReclaimOnlyBufferOfCollectedLease() {
    OutputBufferPool.Lease kept = pool.tryAcquire();
    ByteBuffer dropped = pool.tryAcquire().getBuffer();

    System.gc();
    OutputBufferPool.Lease reclaimed = pool.tryAcquire();

    assertThat(pool.tryAcquire()).isNull();
    assertThat(reclaimed.getBuffer()).isSameAs(dropped);
    kept.release();
  }
}

package io.onelog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverflowQueueTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2049, 70_000, 1 << 20})
  void shouldLeaveAtMostOneSmallChunkUnused(int writeBytes) {
    OverflowQueue queue = new OverflowQueue();

    for (int count = 0; count < 20; count++) {
      queue.append(ByteBuffer.allocate(writeBytes));
    }

    assertThat(queue.getCapacity() - queue.getSize()).isBetween(0L, 4096L);
    queue.release();
  }
}

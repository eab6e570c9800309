package io.onelog.stream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class OperationQueueTest {
  private final OperationStore store = new OperationStore();

  /** A queue, and the operations that it is expected to hold. */
  private static final class CheckedQueue extends OperationQueue {
    final List<byte[]> operations = new ArrayList<>();
    int completedCount;

    CheckedQueue(OperationStore store) {
      super(store);
    }

    void addBytes(byte[] operation) {
      startOperation().writeRaw(operation);
      addOperation((token, _) -> assertThat(token).isEqualTo(completedCount++), operations.size());
      operations.add(operation);
    }

    void checkNextRun(int maxBytes) {
      int start = (int) getSendSequence();
      WireWriter output = new WireWriter();
      int runBytes = measureUnsentRun(maxBytes);
      writeUnsentRun(runBytes, output);
      WireWriter expected = new WireWriter();
      operations.subList(start, (int) getSendSequence()).forEach(expected::writeRaw);
      assertThat(output.getView()).isEqualTo(expected.getView());
      assertThat(runBytes).isEqualTo(expected.getSize()).isBetween(1, maxBytes);
    }
  }

  @Test
  void shouldFreeALargeBufferOnceItIsEmpty() {
    CheckedQueue queue = new CheckedQueue(store);
    for (int count = 0; count < 6; count++) {
      queue.addBytes(new byte[1 << 20]);
    }

    while (!queue.isEmpty()) {
      queue.completeFirst(PublishOutcome.COMMITTED);
    }

    assertThat(queue.completedCount).isEqualTo(6);
    assertThat(store.startOperation().reserve(0).capacity()).isZero();
  }

  @Test
  void shouldNotRetainBytesOfOtherShardsBehindStalledShard() {
    CheckedQueue stalled = new CheckedQueue(store);
    CheckedQueue healthy = new CheckedQueue(store);

    for (int count = 0; count < 1000; count++) {
      stalled.addBytes(new byte[] {(byte) count});
      healthy.addBytes(new byte[count == 0 ? 8 << 20 : 10_000]);
      healthy.completeFirst(PublishOutcome.COMMITTED);
    }

    assertThat(store.startOperation().reserve(0).capacity()).isLessThan(1 << 20);
    stalled.checkNextRun(1000);
  }

  @Property(seed = "1", tries = 50)
  void shouldKeepBytesAndTokensThroughGrowthAndCompaction(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    OperationStore sharedStore = new OperationStore();
    List<CheckedQueue> queues =
        List.of(new CheckedQueue(sharedStore), new CheckedQueue(sharedStore));
    for (int step = 0; step < 2000; step++) {
      CheckedQueue queue = queues.get(random.nextInt(queues.size()));
      if (!queue.isEmpty() && random.nextBoolean()) {
        queue.completeFirst(PublishOutcome.COMMITTED);
        assertThat(queue.getFirstSequence()).isEqualTo(queue.completedCount);
        sharedStore.shrinkIfEmpty();
      } else {
        byte[] operation = new byte[random.nextInt(1, 4000)];
        random.nextBytes(operation);
        queue.addBytes(operation);
      }
      if (random.nextInt(10) == 0) {
        queue.markAllUnsent();
      }
      if (queue.hasUnsentOperation() && random.nextBoolean()) {
        queue.checkNextRun(8000);
      }
    }
  }
}

package io.onelog.stream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class OperationBufferTest {
  @Test
  void shouldFreeALargeBufferOnceItIsEmpty() {
    OperationBuffer buffer = new OperationBuffer();
    List<Integer> tokens = List.of(1, 2, 3, 4, 5, 6);
    List<Integer> completedTokens = new ArrayList<>();
    for (int token : tokens) {
      buffer.startOperation().writeRaw(new byte[100_000]);
      buffer.finishOperation((completed, _) -> completedTokens.add(completed), token);
    }

    tokens.forEach(_ -> buffer.completeFirst(PublishOutcome.COMMITTED));

    assertThat(completedTokens).isEqualTo(tokens);
    assertThat(buffer.startOperation().reserve(0).capacity()).isZero();
  }

  @Property(seed = "1", tries = 50)
  void shouldKeepBytesAndTokensThroughGrowthAndCompaction(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    OperationBuffer buffer = new OperationBuffer();
    List<byte[]> operations = new ArrayList<>();
    List<Integer> completedTokens = new ArrayList<>();
    for (int step = 0; step < 500; step++) {
      if (!buffer.isEmpty() && random.nextBoolean()) {
        buffer.completeFirst(PublishOutcome.COMMITTED);
        assertThat(completedTokens.getLast()).isEqualTo(completedTokens.size() - 1);
        continue;
      }
      if (buffer.isEmpty() && random.nextBoolean()) {
        buffer.shrink();
      }
      byte[] operation = new byte[random.nextInt(1, 50)];
      random.nextBytes(operation);
      buffer.startOperation().writeRaw(operation);
      buffer.finishOperation((token, _) -> completedTokens.add(token), operations.size());
      operations.add(operation);

      int start = random.nextInt(completedTokens.size(), operations.size());
      int end = (int) buffer.findRunEnd(start, 100);
      WireWriter expected = new WireWriter();
      operations.subList(start, end).forEach(expected::writeRaw);
      assertThat(buffer.sliceRun(start, end)).isEqualTo(expected.getView());
      assertThat(expected.getSize()).isBetween(1, 100);
    }
  }
}

package io.onelog.session.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class BacklogPackingTest {
  private static final long[] OFFSETS = {0, 1, (1L << 46) - 1, 1L << 46, Long.MAX_VALUE};

  @Test
  void shouldMatchASortedMapUnderRandomChanges() {
    SplittableRandom random = new SplittableRandom(1);
    Backlog backlog = new Backlog();
    NavigableMap<ShardId, BacklogCursor> expected = new TreeMap<>();
    for (int step = 0; step < 5000; step++) {
      ShardId source = new ShardId(random.nextInt(4), 3333 * random.nextInt(4));
      if (random.nextInt(3) == 0) {
        BacklogCursor plain = BacklogCursor.of(source, OFFSETS[random.nextInt(OFFSETS.length)]);
        BacklogCursor cursor = random.nextBoolean() ? plain : plain.withStartOffset("a", step);
        backlog.putCursor(cursor);
        expected.put(source, cursor);
      } else {
        backlog.removeCursor(source);
        expected.remove(source);
      }

      assertThat(backlog).containsExactlyElementsOf(expected.values());
      assertThat(backlog.findCursor(source)).isEqualTo(expected.get(source));
      if (!expected.isEmpty()) {
        assertThat(backlog.getCursorAfter(source).source())
            .isEqualTo(Objects.requireNonNullElse(expected.higherKey(source), expected.firstKey()));
      }
    }
  }
}

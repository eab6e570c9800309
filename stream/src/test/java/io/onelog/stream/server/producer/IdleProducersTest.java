package io.onelog.stream.server.producer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class IdleProducersTest {
  @Test
  void shouldBehaveLikeSortedMapAcrossPageSplitsAndRemovals() {
    SplittableRandom random = new SplittableRandom(1);
    IdleProducers producers = new IdleProducers();
    Map<Long, IdleProducers.Row> expected = new TreeMap<>();

    for (int step = 0; step < 9000; step++) {
      long producerId = random.nextInt(700);
      if (step < 3000 && random.nextInt(3) > 0) {
        IdleProducers.Row row =
            new IdleProducers.Row(
                producerId,
                random.nextInt(1 << 15),
                random.nextInt(Integer.MAX_VALUE),
                random.nextLong(),
                step);
        producers.putRow(row);
        expected.put(producerId, row);
      } else {
        producers.removeRow(producerId);
        expected.remove(producerId);
      }

      List<IdleProducers.Row> rows = new ArrayList<>();
      producers.listPages().forEach(page -> page.forEachRow(rows::add));
      assertThat(rows).isEqualTo(List.copyOf(expected.values())).hasSize(producers.getRowCount());
      assertThat(producers.findRow(producerId)).isEqualTo(expected.get(producerId));
      assertThat(producers.findOldestRow())
          .isEqualTo(
              rows.stream()
                  .min(Comparator.comparingLong(IdleProducers.Row::loggedTimeMs))
                  .orElse(null));
    }
  }
}

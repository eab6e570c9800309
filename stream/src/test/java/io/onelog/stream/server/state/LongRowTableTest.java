package io.onelog.stream.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LongRowTableTest {
  @Property(seed = "1", tries = 50)
  void shouldBehaveLikeMap(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LongRowTable table = new LongRowTable(2);
    Map<Long, Long> expected = new HashMap<>();
    int keyCount = random.nextInt(1, 200);
    for (int step = 1; step < 2000; step++) {
      long key = random.nextLong(keyCount) << 20;
      int row = table.findRow(key);
      assertThat(row == LongRowTable.NO_ROW ? null : table.getValue(row, 1))
          .isEqualTo(expected.get(key));
      if (row == LongRowTable.NO_ROW) {
        row = table.addRow(key);
        assertThat(table.getValue(row, 1)).isZero();
        table.setValue(row, 1, step);
        expected.put(key, (long) step);
      } else if (random.nextBoolean()) {
        table.removeRow(row);
        expected.remove(key);
      }
    }
    long[] keys = table.copyKeys();
    long[] values = table.copyColumn(1);
    for (int index = 0; index < keys.length; index++) {
      assertThat(expected.remove(keys[index])).isEqualTo(values[index]);
    }
    assertThat(expected).isEmpty();
  }
}

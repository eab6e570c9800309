package io.onelog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OffsetTableTest {
  private final Random random = new Random(1);

  @Test
  void shouldMatchSortedMapUnderRandomChanges() {
    SortedMap<ShardId, CommittedOffset> expected = new TreeMap<>();
    OffsetTable table = OffsetTable.copyOf(expected);
    for (int step = 0; step < 5_000; step++) {
      OffsetTable base = table;
      Map<ShardId, CommittedOffset> changes = drawOffsets();
      int streamId = random.nextInt(4);
      switch (random.nextInt(4)) {
        case 0 -> {
          table = table.withoutStream(streamId);
          expected.keySet().removeIf(shardId -> shardId.streamId() == streamId);
        }
        case 1 -> {
          table =
              table.withoutShards(changes.keySet().stream().mapToLong(ShardId::toLong).toArray());
          expected.keySet().removeAll(changes.keySet());
        }
        default -> {
          table = table.withOffsets(OffsetTable.copyOf(changes));
          expected.putAll(changes);
        }
      }

      assertThat(List.copyOf(table.entrySet())).isEqualTo(List.copyOf(expected.entrySet()));
      assertThat(table.listStreamIds())
          .isEqualTo(expected.keySet().stream().map(ShardId::streamId).distinct().toList());
      assertThat(table.hasStream(streamId)).isEqualTo(table.listStreamIds().contains(streamId));
      assertThat(
              base.withoutShards(table.findDeletionsSince(base))
                  .withOffsets(table.findChangesSince(base)))
          .isEqualTo(expected);
    }
  }

  private Map<ShardId, CommittedOffset> drawOffsets() {
    Map<ShardId, CommittedOffset> offsets = new HashMap<>();
    for (int count = random.nextInt(8); count > 0; count--) {
      CommitOrigin origin =
          random.nextInt(4) == 0
              ? new CommitOrigin(random.nextLong(), -1, random.nextInt(3))
              : null;
      offsets.put(
          new ShardId(random.nextInt(4), random.nextInt(6)),
          new CommittedOffset(
              random.nextInt(3),
              random.nextInt(2),
              random.nextInt(4) == 0 ? "metadata" : "",
              origin));
    }
    return offsets;
  }
}

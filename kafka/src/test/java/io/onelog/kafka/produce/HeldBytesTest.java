package io.onelog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeldBytesTest {
  private static final int MAX_BYTES = 64 << 20;
  private static final int BATCH_BYTES = 16 << 10;
  private static final ShardId OTHER_SHARD = new ShardId(2, 0);

  private final HeldBytes heldBytes = new HeldBytes(MAX_BYTES);

  @ParameterizedTest
  @ValueSource(ints = {1, 16, 48})
  void shouldLeaveSpaceBesideUnavailableShards(int shardCount) {
    fillShards(shardCount);

    for (int count = 0; count < 10; count++) {
      assertThat(heldBytes.tryAddBatch(OTHER_SHARD, BATCH_BYTES)).isTrue();
    }
  }

  @Test
  void shouldAdmitAsMuchAgainAfterRemoval() {
    int batchCount = fillShards(1);
    for (int count = 0; count < batchCount; count++) {
      heldBytes.removeBatch(new ShardId(1, 0), BATCH_BYTES);
    }

    assertThat(fillShards(1)).isEqualTo(batchCount);
    assertThat(batchCount * BATCH_BYTES).isBetween(MAX_BYTES / 2, MAX_BYTES);
  }

  @Test
  void shouldRefuseFirstBatchAboveLimit() {
    assertThat(heldBytes.tryAddBatch(OTHER_SHARD, MAX_BYTES)).isFalse();
  }

  /** Offers batches of twice the limit to the shards in turn, and returns how many are admitted. */
  private int fillShards(int shardCount) {
    int admittedCount = 0;
    for (int count = 0; count < 2 * MAX_BYTES / BATCH_BYTES; count++) {
      if (heldBytes.tryAddBatch(new ShardId(1, count % shardCount), BATCH_BYTES)) {
        admittedCount++;
      }
    }
    return admittedCount;
  }
}

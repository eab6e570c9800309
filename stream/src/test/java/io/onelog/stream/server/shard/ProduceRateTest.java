package io.onelog.stream.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProduceRateTest {
  private static final long BATCH_INTERVAL_NANOS = 5_000_000;

  private final ProduceRate rate = new ProduceRate();
  private long nowNanos;

  @Test
  void shouldNeverDelayTwoThousandCommandsPerSecondOnOneShard() {
    assertThat(recordBatches(10 * 200)).containsOnly(0L);
  }

  @Test
  void shouldDelayBulkBatchesOnlyWhileTheyLast() {
    assertThat(recordBatches(8_000).getLast()).isPositive();

    nowNanos += 1_000_000_000;

    assertThat(recordBatches(200)).containsOnly(0L);
  }

  /** Returns the delays of one second of batches. */
  private List<Long> recordBatches(int sizeBytes) {
    List<Long> delays = new ArrayList<>();
    for (int count = 0; count < 200; count++) {
      nowNanos += BATCH_INTERVAL_NANOS;
      delays.add(rate.recordBatch(sizeBytes, nowNanos));
    }
    return delays;
  }
}

package io.onelog.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpEstimatorTest {
  private final CatchUpEstimator estimator = new CatchUpEstimator();

  @Test
  void shouldExtrapolateFallOfLag() {
    assertThat(estimateAt(0, 1000L)).containsExactly(new CatchUp(2, 1, 1000, 4000, null, null));
    assertThat(estimateAt(2, 800L)).containsExactly(new CatchUp(2, 1, 800, 4000, 100L, 8L));
  }

  @Test
  void shouldGiveNoFinishWhileLagGrows() {
    estimateAt(0, 1000L);

    assertThat(estimateAt(1, 1100L)).containsExactly(new CatchUp(2, 1, 1100, 4000, -100L, null));
  }

  @Test
  void shouldForgetOldMeasurementsAndThoseBeforeAnOutage() {
    estimateAt(0, 3000L);
    assertThat(estimateAt(60, 2000L).getFirst().bytesPerSecond()).isNull();

    assertThat(estimateAt(61, null)).isEmpty();
    assertThat(estimateAt(62, 1000L).getFirst().bytesPerSecond()).isNull();
  }

  private List<CatchUp> estimateAt(int seconds, Long lagBytes) {
    ShardView shard =
        new ShardView(
            "readings",
            0,
            ShardView.State.UNDER_REPLICATED,
            0,
            1,
            List.of(0, 1, 2),
            List.of(0, 1),
            0L,
            40L,
            4000L,
            List.of(new ShardView.LaggingReplica(2, lagBytes, lagBytes)),
            null,
            0L,
            0L);
    return estimator.estimateProgress(List.of(shard), Duration.ofSeconds(seconds).toNanos());
  }
}

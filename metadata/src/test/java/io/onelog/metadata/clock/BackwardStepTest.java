package io.onelog.metadata.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackwardStepTest extends ClockTestBase {
  @ParameterizedTest
  @ValueSource(ints = {1000, 3600, 4000, 7000, 7200})
  void shouldSubtractBackwardStepOnceFromTwoForwardSteps(int backwardSeconds) {
    long startMillis = getClock(0).getElapsedMillis();
    stepAllClocks(Duration.ofHours(1));
    stepAllClocks(Duration.ofHours(1));
    stepAllClocks(Duration.ofSeconds(-backwardSeconds));

    for (int nodeId : NODE_IDS) {
      assertThat(getClock(nodeId).getDeliveryReference().computeAgeMillis(startMillis))
          .isCloseTo(60_000, within(100L));
      assertThat(getClock(nodeId).getRetentionReference().computeAgeMillis(startMillis))
          .isCloseTo(60_000, within(100L));
    }
  }
}

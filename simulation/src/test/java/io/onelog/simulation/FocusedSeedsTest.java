package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class FocusedSeedsTest {
  private static final int SEEDS_PER_KIND = 10;
  private static final int THREAD_COUNT = 2;

  @Test
  void shouldKeepTheRuleOfEveryScenario() {
    int seedCount = SEEDS_PER_KIND * FocusedScenarioKind.ALL.size();
    SeedRunner runner = new SeedRunner(seedCount, _ -> {});

    runner.runSeeds(SeedResult::runFocusedSeed, 0, seedCount, THREAD_COUNT);

    assertThat(runner.getFailures())
        .as("replay with: scripts/simulate replay --focused SEED")
        .isEmpty();
    assertThat(runner.getCount("seeds.passed")).isEqualTo(seedCount);
    assertThat(runner.getCount("mqtt.topics_compared")).isPositive();
  }
}

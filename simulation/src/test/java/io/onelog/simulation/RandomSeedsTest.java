package io.onelog.simulation;

import static java.util.Locale.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.simulation.fault.Fault;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RandomSeedsTest {
  private static final int SEED_COUNT = 1_000;
  private static final int MAX_THREAD_COUNT = 8;
  private static final int MAX_FAILURES = 10;

  @Test
  void shouldKeepEveryPromiseUnderEveryFault() {
    SeedRunner runner = new SeedRunner(MAX_FAILURES, _ -> {});

    runner.runSeeds(
        0, SEED_COUNT, Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));

    assertThat(runner.getFailures()).as("replay with: scripts/simulate replay SEED").isEmpty();
    assertThat(runner.getCount("seeds.passed")).isEqualTo(SEED_COUNT);
    assertThat(Fault.values())
        .allMatch(fault -> runner.getCount("fault." + fault.name().toLowerCase(ROOT)) > 0);
    assertThat(
            List.of(
                "onelog.mqtt.connections.throttled",
                "onelog.kafka.connections.throttled",
                "onelog.mqtt.connections.closed{cause=buffer_overload}",
                "mqtt.session_refused",
                "mqtt.retained_refused"))
        .allMatch(name -> runner.getCount(name) > 0);
    for (FeatureOverlaps.Feature feature : FeatureOverlaps.Feature.values()) {
      assertThat(EnumSet.complementOf(EnumSet.of(feature)))
          .as("the features that have overlapped %s", feature)
          .allMatch(other -> runner.getCount(FeatureOverlaps.formatOverlap(feature, other)) > 0);
    }
  }

  @Test
  void shouldReproduceSeedExactly() {
    List<SeedResult> sequential = LongStream.range(0, 20).mapToObj(SeedResult::runSeed).toList();
    List<SeedResult> parallel =
        LongStream.range(0, 20).parallel().mapToObj(SeedResult::runSeed).toList();

    assertThat(parallel).isEqualTo(sequential);
    assertThat(sequential).extracting(SeedResult::digest).doesNotHaveDuplicates();
  }
}

package io.onelog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs {@link FaultScenario}s. The properties {@code onelog.replication.firstSeed} and {@code
 * onelog.replication.seeds} select them.
 */
@Tag("slow")
class RandomFaultTest {
  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("onelog.replication.firstSeed", 0);
    return IntStream.range(
        firstSeed, firstSeed + Integer.getInteger("onelog.replication.seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldKeepAcknowledgedRecordsAndConverge(int seed) {
    new FaultScenario(seed).runScenario();
  }

  @Test
  void shouldReplaySeedExactly() {
    assertThat(new FaultScenario(1).runScenario()).isEqualTo(new FaultScenario(1).runScenario());
  }
}

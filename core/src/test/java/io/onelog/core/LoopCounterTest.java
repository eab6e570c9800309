package io.onelog.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class LoopCounterTest {
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final LoopCounter first = LoopCounter.register(registry, "frames", "peer", "remote");
  private final LoopCounter second = LoopCounter.register(registry, "frames", "peer", "remote");

  @Test
  void shouldExportEveryCounterOfOneName() {
    first.increment();
    second.increment();
    second.increment();

    assertThat(registry.get("frames").functionCounters())
        .extracting(FunctionCounter::count)
        .containsExactlyInAnyOrder(1.0, 2.0);
  }
}

package io.onelog.bench.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class MetricsTest {
  private static final long WARMUP_NANOS = 1_000_000;

  private final Metrics metrics = new Metrics(WARMUP_NANOS);

  @Test
  void shouldExcludeWarmupByScheduledTimeAndKeepItInTheTimeline() {
    LatencyRecorder recorder = metrics.createRecorder(Latency.COMMAND);
    recorder.recordLatency(WARMUP_NANOS - 1, 9 * WARMUP_NANOS);
    recorder.recordLatency(WARMUP_NANOS, WARMUP_NANOS + 100_000);

    Histograms second = new Histograms();
    second.addEncoded(metrics.takeSample(0, Usage.NONE).histograms());

    assertThat(second.get(Latency.COMMAND).getTotalCount()).isEqualTo(2);
    assertThat(metrics.collectRunHistograms().get(Latency.COMMAND).getMaxValue()).isEqualTo(100);
  }

  @Test
  void shouldSampleOnlyNewEvents() {
    metrics.add(Counter.CONNECTS, 5);
    metrics.takeSample(0, Usage.NONE);
    metrics.add(Counter.CONNECTS, 2);

    assertThat(metrics.takeSample(1, Usage.NONE).counts()).containsEntry(Counter.CONNECTS, 2L);
  }

  @Test
  void shouldExcludeQueueingAndIdleTimeFromStall() {
    metrics.recordStall("queued", WARMUP_NANOS, WARMUP_NANOS + 900, WARMUP_NANOS + 1_000);
    metrics.recordStall("idle", WARMUP_NANOS + 800, 0, WARMUP_NANOS + 1_000);

    assertThat(metrics.getLongestStallNanos()).isEqualTo(Map.of("queued", 100L, "idle", 200L));
  }

  @Test
  void shouldAdoptClockOfAnotherMachineAndIgnoreSlowProbe() {
    long offsetNanos = 3_600_000_000_000L;
    RunClock clock = new RunClock();
    clock.applyProbe(1_000, offsetNanos + 1_000, 1_000);
    clock.applyProbe(2_000, offsetNanos + 2_001, offsetNanos / 2);

    long beforeNanos = System.nanoTime();
    long elapsedNanos = clock.getElapsedNanos();

    assertThat(elapsedNanos - offsetNanos).isBetween(beforeNanos, System.nanoTime());
  }
}

package io.onelog.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LoadSamplerTest {
  @Test
  void shouldReportFullDiskOnlyWhileSpaceIsLow() {
    SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    AtomicInteger isLow = metrics.gauge("onelog.storage.disk.low", new AtomicInteger(1));
    metrics.counter("onelog.storage.disk.full").increment();
    LoadSampler sampler = new LoadSampler("test", metrics, null);
    assertThat(sampler.takeSample().isDiskFull()).isTrue();

    isLow.set(0);

    assertThat(sampler.takeSample().isDiskFull()).isFalse();
  }
}

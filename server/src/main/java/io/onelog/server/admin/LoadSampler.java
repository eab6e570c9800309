package io.onelog.server.admin;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.onelog.core.LatencySampler;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Takes {@link LoadSample}s. It blocks on the disk and on gauges, so no loop may call it. */
final class LoadSampler {
  private final MeterRegistry metrics;
  private final String build;
  private final @Nullable File dataDirectory;
  private final long startNanos = System.nanoTime();

  LoadSampler(String build, MeterRegistry metrics, @Nullable Path dataDirectory) {
    this.metrics = metrics;
    this.build = build;
    this.dataDirectory = dataDirectory == null ? null : dataDirectory.toFile();
  }

  LoadSample takeSample() {
    return new LoadSample(
        build,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
        dataDirectory == null ? 0 : dataDirectory.getTotalSpace(),
        dataDirectory == null ? 0 : dataDirectory.getUsableSpace(),
        sumMeters("onelog.storage.disk.low") > 0,
        sumMeters("onelog.mqtt.connections"),
        sumMeters("onelog.kafka.connections"),
        sumMeters("onelog.session.stored"),
        sumMeters("onelog.session.inbox.references"),
        sumMeters("onelog.mqtt.publishes.received"),
        sumMeters("onelog.mqtt.publishes.sent"),
        sumMeters("onelog.stream.appended.records"),
        sumMeters("onelog.kafka.produce.bytes"),
        sumMeters("onelog.kafka.fetch.bytes"),
        readHistogram("onelog.mqtt.acknowledgment.latency"),
        readHistogram("onelog.session.delivery.latency"));
  }

  /** Returns the sum over all tags of a counter or gauge, which is 0 if no role here has it. */
  private long sumMeters(String name) {
    return metrics.find(name).meters().stream()
        .mapToLong(meter -> (long) meter.measure().iterator().next().getValue())
        .sum();
  }

  private List<Long> readHistogram(String name) {
    Timer timer = metrics.find(name).timer();
    if (timer == null) {
      return Collections.nCopies(LatencySampler.BUCKET_BOUNDS.size() + 1, 0L);
    }
    // Micrometer reads the total first, so a sample that arrives meanwhile cannot appear as slow.
    var snapshot = timer.takeSnapshot();
    List<Long> counts = new ArrayList<>();
    long lowerCount = 0;
    for (CountAtBucket bucket : snapshot.histogramCounts()) {
      counts.add((long) bucket.count() - lowerCount);
      lowerCount = (long) bucket.count();
    }
    counts.add(Math.max(0, snapshot.count() - lowerCount));
    return counts;
  }
}

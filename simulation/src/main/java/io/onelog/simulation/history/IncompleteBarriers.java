package io.onelog.simulation.history;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.testkit.Simulator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** For each stream shard, the times at which some node let subscriptions proceed without it. */
public final class IncompleteBarriers {
  private static final class WatchedCounter {
    final Counter counter;
    final TopicPartition shard;
    long lastCount;

    WatchedCounter(Counter counter) {
      this.counter = counter;
      Meter.Id id = counter.getId();
      shard =
          new TopicPartition(
              id.getTag("stream"), Integer.parseInt(Objects.requireNonNull(id.getTag("shard"))));
    }
  }

  private final Simulator simulator;

  /** By its end, the start of each interval between two samples in which a shard's count rose. */
  private final Map<TopicPartition, NavigableMap<Long, Long>> intervalsByShard = new HashMap<>();

  private final Set<MeterRegistry> watchedRegistries =
      Collections.newSetFromMap(new WeakHashMap<>());
  private final List<WatchedCounter> counters = new ArrayList<>();
  private Supplier<Stream<MeterRegistry>> registrySupplier = Stream::empty;
  private long lastSampleNanos;

  IncompleteBarriers(Simulator simulator) {
    this.simulator = simulator;
  }

  public void setRegistrySupplier(Supplier<Stream<MeterRegistry>> registrySupplier) {
    this.registrySupplier = registrySupplier;
  }

  /** Reads the counts. The more often this is called, the shorter the intervals are. */
  public void takeSample() {
    registrySupplier.get().forEach(this::watchRegistry);
    for (WatchedCounter watched : counters) {
      long count = (long) watched.counter.count();
      if (count != watched.lastCount) {
        watched.lastCount = count;
        intervalsByShard
            .computeIfAbsent(watched.shard, _ -> new TreeMap<>())
            .putIfAbsent(simulator.getNowNanos(), lastSampleNanos);
      }
    }
    lastSampleNanos = simulator.getNowNanos();
  }

  /**
   * Returns whether a subscription made from {@code fromNanos} to {@code toNanos} may get a record
   * that was committed earlier. A shard that {@code isSource} must have been left out.
   */
  public boolean allowsEarlyDelivery(
      Predicate<TopicPartition> isSource, long fromNanos, long toNanos) {
    takeSample();
    return intervalsByShard.entrySet().stream()
        .filter(shard -> isSource.test(shard.getKey()))
        .map(shard -> shard.getValue().ceilingEntry(fromNanos))
        .anyMatch(interval -> interval != null && interval.getValue() <= toNanos);
  }

  private void watchRegistry(MeterRegistry registry) {
    if (watchedRegistries.add(registry)) {
      registry.forEachMeter(this::watchMeter);
      registry.config().onMeterAdded(this::watchMeter);
    }
  }

  private void watchMeter(Meter meter) {
    if (meter instanceof Counter counter
        && meter.getId().getName().equals("onelog.session.barriers.incomplete")) {
      counters.add(new WatchedCounter(counter));
    }
  }
}

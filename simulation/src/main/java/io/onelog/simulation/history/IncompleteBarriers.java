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
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * For each stream shard, the times at which some node let subscriptions proceed without it, and the
 * commits that this node had to know of by then.
 */
public final class IncompleteBarriers {
  /** A shard as one process, which its registry identifies, sees it. */
  private record NodeShard(MeterRegistry node, TopicPartition shard) {}

  /**
   * A barrier skipped {@code shard} between two samples, when its node had to know of every commit
   * up to {@code announcedNanos}.
   */
  private record Skip(TopicPartition shard, long startNanos, long endNanos, long announcedNanos) {}

  private static final class WatchedCounter {
    final Counter counter;
    final NodeShard source;
    long lastCount;

    WatchedCounter(MeterRegistry node, Counter counter) {
      this.counter = counter;
      Meter.Id id = counter.getId();
      source =
          new NodeShard(
              node,
              new TopicPartition(
                  id.getTag("stream"),
                  Integer.parseInt(Objects.requireNonNull(id.getTag("shard")))));
    }
  }

  private final Simulator simulator;

  private final List<Skip> skips = new ArrayList<>();
  private final Map<NodeShard, Long> announcedNanosBySource = new HashMap<>();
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
        skips.add(
            new Skip(
                watched.source.shard(),
                lastSampleNanos,
                simulator.getNowNanos(),
                announcedNanosBySource.getOrDefault(watched.source, Long.MIN_VALUE)));
      }
    }
    lastSampleNanos = simulator.getNowNanos();
  }

  /**
   * The process with the registry {@code node} must now know of every commit up to {@code
   * committedNanos}.
   */
  public void recordAnnouncement(MeterRegistry node, TopicPartition shard, long committedNanos) {
    announcedNanosBySource.merge(new NodeShard(node, shard), committedNanos, Math::max);
  }

  /**
   * Returns whether a subscription made from {@code fromNanos} to {@code toNanos} may get a record
   * that was committed by {@code committedNanos}. A node that need not have known of that commit
   * must have skipped a shard that {@code isSource}.
   */
  public boolean allowsEarlyDelivery(
      Predicate<TopicPartition> isSource, long committedNanos, long fromNanos, long toNanos) {
    takeSample();
    return skips.stream()
        .anyMatch(
            skip ->
                isSource.test(skip.shard())
                    && skip.endNanos() >= fromNanos
                    && skip.startNanos() <= toNanos
                    && skip.announcedNanos() < committedNanos);
  }

  private void watchRegistry(MeterRegistry registry) {
    if (watchedRegistries.add(registry)) {
      registry.forEachMeter(meter -> watchMeter(registry, meter));
      registry.config().onMeterAdded(meter -> watchMeter(registry, meter));
    }
  }

  private void watchMeter(MeterRegistry registry, Meter meter) {
    if (meter instanceof Counter counter
        && meter.getId().getName().equals("onelog.session.barriers.incomplete")) {
      counters.add(new WatchedCounter(registry, counter));
    }
  }
}

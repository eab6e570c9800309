package io.onelog.simulation;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.client.Workload;
import io.onelog.simulation.client.kafka.Producer;
import io.onelog.simulation.client.kafka.StandaloneConsumer;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Violation;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Freezes every node of one of three sites, under Kafka clients of the other sites that have the
 * stock request timeout. None of them may have to wait for that timeout.
 */
final class SilentSitePhase {
  static final int SITE_COUNT = 3;

  /** Longer than a node keeps an idle connection from another site. */
  private static final Duration SETTLE_TIME = Duration.ofSeconds(4);

  private static final Duration MAX_LAG = Duration.ofSeconds(1);
  private static final Duration LOAD_TIME = Duration.ofSeconds(3);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(10);

  private final Simulation simulation;
  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final int silentIndex;

  SilentSitePhase(Simulation simulation, int silentIndex) {
    this.simulation = simulation;
    this.simulator = simulation.getSimulator();
    this.cluster = simulation.getCluster();
    this.workload = simulation.getWorkload();
    this.silentIndex = silentIndex;
  }

  /** Returns whether the other sites have a majority of voters and two replicas of each shard. */
  boolean isApplicable() {
    ClusterMetadata metadata = cluster.getMetadata();
    Set<Integer> voterIds = metadata.getMembership().voters().addresses().keySet();

    return cluster.getShape().rackCount() == SITE_COUNT
        && workload.areSitePortsOpen()
        && cluster.getNodes().stream().noneMatch(simulation.getFaults()::hasLatentDamage)
        && 2 * voterIds.stream().filter(this::isSilent).count() < voterIds.size()
        && metadata
            .streamShards()
            .allMatch(
                shard ->
                    shard.replicas().stream().map(id -> id % SITE_COUNT).distinct().count()
                            == SITE_COUNT
                        && shard.replicas().size() == SITE_COUNT);
  }

  void run() {
    simulation.getCoverage().increment("phase.silent_site");
    simulation.waitForPendingEffects();
    Producer producer =
        new Producer(
            workload.createSiteContext("site-producer", (silentIndex + 1) % SITE_COUNT),
            List.of("d0"),
            Producer.DEFAULT_REQUEST_TIMEOUT);
    ClientContext consumerContext =
        workload.createSiteContext("site-consumer", (silentIndex + 2) % SITE_COUNT);
    StandaloneConsumer consumer =
        new StandaloneConsumer(
            consumerContext, listReadPartitions(), Producer.DEFAULT_REQUEST_TIMEOUT);
    produceFor(producer, SETTLE_TIME);
    waitUntilCurrent(consumer);
    produceFor(producer, SETTLE_TIME);

    cluster.getNodes().stream()
        .filter(node -> isSilent(node.getId()))
        .forEach(node -> node.getProcess().pause());
    produceFor(producer, LOAD_TIME);
    long loadEndNanos = simulator.getNowNanos();
    Map<TopicPartition, Long> endOffsets = listEndOffsets();
    boolean hasTinyResponses =
        "2KiB".equals(cluster.getShape().tuning().get("kafka.fetch.max_response_bytes"));
    do {
      Map<TopicPartition, Long> nextOffsets = new LinkedHashMap<>(endOffsets);
      // With tiny responses a backlog can take longer, so the timeout applies to each next record.
      if (hasTinyResponses) {
        consumer
            .getPositions()
            .forEach(
                (partition, position) -> nextOffsets.merge(partition, position + 1, Math::min));
      }
      Supplier<@Nullable String> problem =
          () -> {
            String pendingWrite = producer.findPendingWork(loadEndNanos);
            return pendingWrite == null
                ? findLag(consumer, nextOffsets)
                : "the producer " + pendingWrite;
          };
      if (!simulator.tryRunUntil(() -> problem.get() == null, RECOVERY_TIMEOUT.minus(LOAD_TIME))) {
        throw new Violation("site", problem.get() + ", while rack" + silentIndex + " is silent");
      }
    } while (findLag(consumer, endOffsets) != null);
    consumerContext.process().crash();

    simulation.waitUntilResolved("site", () -> producer.findPendingWork(Long.MAX_VALUE));
    producer.getContext().process().crash();
  }

  /** A new backlog builds up while a slow consumer reads the previous one. */
  private void waitUntilCurrent(StandaloneConsumer consumer) {
    long previousNanos = Long.MAX_VALUE;
    while (true) {
      long startNanos = simulator.getNowNanos();
      Map<TopicPartition, Long> backlogEnds = listEndOffsets();
      simulation.waitWhileProgressing("site", () -> findLag(consumer, backlogEnds));
      long lagNanos = simulator.getNowNanos() - startNanos;
      if (lagNanos < MAX_LAG.toNanos() || lagNanos >= previousNanos) {
        return;
      }
      previousNanos = lagNanos;
    }
  }

  /** Retention could overtake a consumer without a group. */
  private List<TopicPartition> listReadPartitions() {
    return cluster.getShape().hasRetention() ? List.of() : cluster.getShape().getPartitions();
  }

  private boolean isSilent(int nodeId) {
    return nodeId % SITE_COUNT == silentIndex;
  }

  private void produceFor(Producer producer, Duration duration) {
    Duration interval = Duration.ofMillis(100);
    for (long remaining = duration.dividedBy(interval); remaining > 0; remaining--) {
      producer.getContext().process().execute(producer::generateLoad);
      simulator.runFor(interval);
    }
  }

  private Map<TopicPartition, Long> listEndOffsets() {
    Map<TopicPartition, Long> endOffsets = new LinkedHashMap<>();
    listReadPartitions()
        .forEach(
            partition ->
                endOffsets.put(partition, simulation.getHistory().getEndOffset(partition)));
    return endOffsets;
  }

  private static @Nullable String findLag(
      StandaloneConsumer consumer, Map<TopicPartition, Long> endOffsets) {
    Map<TopicPartition, Long> positions = consumer.getPositions();
    return endOffsets.entrySet().stream()
            .allMatch(end -> positions.getOrDefault(end.getKey(), -1L) >= end.getValue())
        ? null
        : "the consumer is at " + positions + " instead of " + endOffsets;
  }
}

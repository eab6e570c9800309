package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.TieringConfig;
import io.onelog.replication.Replica;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/**
 * Appends and deletes records while the object store and the leaders fail. Consumers must then get
 * exactly the records from the last DeleteRecords on.
 */
final class TieringScenario extends FocusedScenario {
  private static final List<Fault> STORE_FAULTS =
      List.of(Fault.STORE_OUTAGE, Fault.SLOW_STORE, Fault.STORE_ERRORS, Fault.STORE_ERRORS);

  /** Shorter than the time that a replica takes to load its snapshot. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private final NavigableMap<Long, String> values = new TreeMap<>();
  private long startOffset;

  TieringScenario(Simulation simulation) {
    super("tiering", simulation);
  }

  @Override
  void runSteps() {
    TieringConfig tiering =
        TieringConfig.DEFAULT.withLocalRetentionMs(Draws.drawValue(random, 0, 0, -1));
    TopicPartition partition =
        createStream(ClusterShape.HISTORY, config -> config.withTiering(tiering), List.of());
    ShardId shardId = cluster.getShardId(partition);
    pollLogStarts(shardId);
    appendValues(createStream("mistake"), 1);
    for (int remaining = random.nextInt(4, 9); remaining > 0; remaining--) {
      values.putAll(appendValues(partition, random.nextInt(20, 80)));
      faults.injectFault(Draws.drawElement(random, STORE_FAULTS), cluster.getNodes().getFirst());
      values.putAll(appendValues(partition, random.nextInt(20, 80)));
      simulator.runFor(Draws.drawDuration(random, Duration.ofMillis(10), Duration.ofSeconds(2)));
      injectEvent(
          partition, requireNonNull(cluster.findNode(cluster.getMetadata().getLeaderId(shardId))));
      simulation.recover();
      waitForPreferredLeaders();
    }
    kafka.deleteTopic("mistake");
    waitForValues(partition, values);
  }

  private void pollLogStarts(ShardId shardId) {
    simulator.schedule(POLL_INTERVAL, () -> pollLogStarts(shardId));
    for (SimulatedNode node : cluster.getNodes()) {
      Replica replica = node.getReplica(shardId);
      if (replica != null && replica.getLogStartOffset() > startOffset) {
        require(
            false,
            node
                + " has logStartOffset="
                + replica.getLogStartOffset()
                + ", expected "
                + startOffset);
      }
    }
  }

  /** The scripted client does not retry a request that meets a handover. */
  private void waitForPreferredLeaders() {
    waitUntil(
        () ->
            cluster
                .getMetadata()
                .streamShards()
                .allMatch(shard -> shard.leaderId() == shard.replicas().getFirst()),
        () -> "a preferred replica does not lead");
    simulation.recover();
  }

  private void injectEvent(TopicPartition partition, SimulatedNode leader) {
    switch (random.nextInt(5)) {
      case 0 -> {
        startOffset =
            random.nextBoolean()
                ? values.lastKey()
                : random.nextLong(values.firstKey(), values.lastKey());
        kafka.deleteRecords(partition.topic(), startOffset);
        values.headMap(startOffset).clear();
        simulator.runFor(SETTLE_DURATION);
      }
      case 1 -> {
        faults.injectFault(Fault.POWER_LOSS_EVERYWHERE, leader);
        kafka.closeConnections();
      }
      case 2 -> {
        stopNodes(List.of(leader));
        leader.getHost().getDisk().erase();
        leader.recordDataLoss();
      }
      default -> {
        // The deposed leader resumes its upload or collection after its successor's uploads.
        faults.injectFault(Fault.PAUSE, leader);
        faults.getStoreFaults().repairStore();
        simulator.runFor(SETTLE_DURATION);
        faults.injectFault(Fault.NODE_ISOLATION, leader);
        faults.runNode(leader);
        simulator.runFor(SETTLE_DURATION);
      }
    }
  }
}

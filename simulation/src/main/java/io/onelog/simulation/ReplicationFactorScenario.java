package io.onelog.simulation;

import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.fault.Fault;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import org.apache.kafka.common.TopicPartition;

/**
 * A cluster that forms with two storage nodes gives every shard a third replica on the next one.
 */
final class ReplicationFactorScenario extends FocusedScenario {
  ReplicationFactorScenario(Simulation simulation) {
    super("replication-factor", simulation);
  }

  @Override
  void runSteps() {
    TopicPartition partition = createStream("early");
    NavigableMap<Long, String> values = appendValues(partition, random.nextInt(1, 60));
    cluster.addNode(
        List.of(NodeRole.STORAGE), List.copyOf(cluster.getNodes().getFirst().getSeedIds()));
    faults.repairAllFaults();
    simulator.runFor(Draws.drawDuration(random, Duration.ofMillis(10), Duration.ofSeconds(3)));
    faults.injectFault(Fault.QUICK_RESTART, Draws.drawElement(random, cluster.getNodes()));
    simulation.recover();
    for (StreamInfo stream : cluster.getMetadata().getStreams()) {
      require(
          stream.shards().stream().allMatch(shard -> shard.isr().size() == 3),
          stream.name() + " lacks a third replica: " + stream.shards());
    }

    stopNodes(List.of(Draws.drawElement(random, cluster.getNodes(NodeRole.STORAGE))));
    simulator.runFor(SETTLE_DURATION);
    waitForWritableLeader(cluster.getShardId(partition));
    values.putAll(appendValues(partition, 1));
    waitForValues(partition, values);
  }
}

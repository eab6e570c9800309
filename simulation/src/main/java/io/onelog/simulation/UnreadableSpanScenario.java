package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.NodeRole;
import io.onelog.replication.Replica;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.apache.kafka.common.TopicPartition;

/**
 * An entry that no running replica can read is reported. An accepted loss skips exactly that entry,
 * and none while a dead replica that the operator has not named may hold it.
 */
final class UnreadableSpanScenario extends FocusedScenario {
  UnreadableSpanScenario(Simulation simulation) {
    super("unreadable-span", simulation);
  }

  @Override
  void runSteps() {
    TopicPartition partition = createStream("archive");
    ShardId shardId = cluster.getShardId(partition);
    NavigableMap<Long, String> values = appendValues(partition, random.nextInt(10, 80));
    forceCheckpoint("filler");

    List<SimulatedNode> damagedNodes = new ArrayList<>(cluster.getNodes(NodeRole.STORAGE));
    SimulatedNode holder =
        Draws.drawChance(random, 30)
            ? damagedNodes.remove(random.nextInt(damagedNodes.size()))
            : null;
    long damagedOffset = random.nextInt(values.size() - 1);
    // A restart empties the caches.
    for (SimulatedNode node : damagedNodes) {
      stopNodes(List.of(node));
      faults.runNode(node);
      simulation.recover();
    }
    if (holder != null) {
      stopNodes(List.of(holder));
      simulator.runFor(SETTLE_DURATION);
    }
    damagedNodes.forEach(
        node -> damageSegment(node, shardId, requireNonNull(values.get(damagedOffset))));

    Replica leader = waitForWritableLeader(shardId);
    Map<Long, String> readValues = kafka.readValues(partition, 0);
    require(
        values.headMap(damagedOffset).entrySet().containsAll(readValues.entrySet()),
        "a consumer got " + readValues.keySet() + " with damagedOffset=" + damagedOffset);
    waitUntil(
        () -> !leader.listUnreadableSpans().isEmpty(),
        () -> "no span is reported for damagedOffset=" + damagedOffset);
    leader.acceptSpanLoss(leader.listUnreadableSpans(), List.of());
    simulator.runFor(SETTLE_DURATION);
    if (holder == null) {
      values.remove(damagedOffset);
    }

    simulation.recover();
    waitForValues(partition, values);
    waitUntil(
        () ->
            cluster.getNodes(NodeRole.STORAGE).stream()
                .allMatch(
                    node ->
                        requireNonNull(node.getReplica(shardId)).listUnreadableSpans().isEmpty()),
        () -> "a span is still reported");

    // Once no span is reported, every replica has the replacement.
    SimulatedNode erased = Draws.drawElement(random, cluster.getNodes(NodeRole.STORAGE));
    stopNodes(List.of(erased));
    erased.getHost().getDisk().erase();
    simulation.recover();
    waitForValues(partition, values);
  }
}

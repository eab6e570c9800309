package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.TopicTemplate;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.testkit.SimulatedDisk;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * The voters return to a time before three nodes were added. A shard that had moved to those nodes
 * keeps its records, and a shard that is added again starts empty and isolates no former holder.
 */
final class RestoredControllerScenario extends FocusedScenario {
  private static final int ADDED_NODE_COUNT = 3;

  RestoredControllerScenario(Simulation simulation) {
    super("restored-controller", simulation);
  }

  @Override
  void runSteps() {
    executeCommand(new Command.SetBalancing(false));
    TopicPartition moved = createStream("moved");
    ShardId movedId = cluster.getShardId(moved);
    createStream("grown", config -> config.withTemplate(TopicTemplate.NONE), List.of());
    TopicPartition added = new TopicPartition("grown", 1);
    NavigableMap<Long, String> values = appendValues(moved, random.nextInt(1, 20));
    List<SimulatedNode> voters = cluster.getNodes(NodeRole.CONTROLLER);
    List<Integer> voterIds = voters.stream().map(SimulatedNode::getId).toList();
    List<SimulatedDisk.Image> copies =
        voters.stream().map(node -> node.getHost().getDisk().copyImage()).toList();
    int entryCount = cluster.getConsensus().getEntryCount();

    List<SimulatedNode> addedNodes =
        Stream.generate(() -> cluster.addNode(List.of(NodeRole.STORAGE), voterIds))
            .limit(ADDED_NODE_COUNT)
            .toList();
    List<Integer> addedIds = addedNodes.stream().map(SimulatedNode::getId).toList();
    simulation.recover();
    executeCommand(new Command.MoveShard(movedId, addedIds));
    executeCommand(new Command.AddShards(added.topic(), 2, false, List.of(addedIds)));
    simulation.recover();
    values.putAll(appendValues(moved, random.nextInt(1, 20)));
    appendValues(added, random.nextInt(1, 20));
    simulator.runFor(SETTLE_DURATION);

    stopNodes(cluster.getNodes());
    cluster.getConsensus().rollBackLogs(entryCount);
    for (int index = 0; index < voters.size(); index++) {
      voters.get(index).getHost().getDisk().restoreImage(copies.get(index));
    }
    faults.repairAllFaults();
    simulator.runFor(SETTLE_DURATION);
    SimulatedNode voter = Draws.drawElement(random, voters);
    MetadataClient client = requireNonNull(voter.getNode()).getMetadataService().getClient();
    voter.getProcess().execute(() -> client.stopWaitingFor(voterIds));
    waitForWritableLeader(movedId);
    waitForValues(moved, values);
    simulation.recover();

    stopNodes(List.of(Draws.drawElement(random, addedNodes)));
    simulator.runFor(SETTLE_DURATION);
    executeCommand(new Command.AddShards(added.topic(), 2, false, List.of(List.of(0, 1, 2))));
    simulation.recover();
    List<Integer> divergedIds = client.getDiskStatus().divergedNodeIds();
    require(divergedIds.isEmpty(), "nodes " + divergedIds + " have diverged");
    executeCommand(new Command.MoveShard(cluster.getShardId(added), addedIds));
    simulation.recover();
    waitForValues(added, appendValues(added, 1));
    waitForValues(moved, values);
  }
}

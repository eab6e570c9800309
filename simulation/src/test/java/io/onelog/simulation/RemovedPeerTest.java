package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Voter 1 misses the removal of its ISR peer 3, and returns when voter 0 has an older disk. */
class RemovedPeerTest {
  private static final int REMOVED_ID = 3;
  private static final Duration ONE_SECOND = Duration.ofSeconds(1);
  private static final List<NodeRole> VOTER = List.of(NodeRole.STORAGE, NodeRole.CONTROLLER);
  private static final List<NodeRole> STORAGE = List.of(NodeRole.STORAGE);

  private final FixedScenario scenario =
      new FixedScenario(
          new ClusterShape(
              List.of(VOTER, VOTER, VOTER, STORAGE, STORAGE, List.of(NodeRole.GATEWAY)),
              1,
              1,
              0,
              ClusterShape.createFixedShape().tuning()),
          true);

  @ParameterizedTest
  @EnumSource(names = {"POWER_LOSS", "POWER_LOSS_EVERYWHERE"})
  void shouldRecoverWithoutRemovedNode(Fault fault) {
    List<SimulatedNode> nodes = List.copyOf(scenario.cluster.getNodes());
    assertThat(scenario.cluster.getMetadata().getStreams())
        .flatMap(StreamInfo::shards)
        .anyMatch(shard -> shard.isr().containsAll(List.of(1, REMOVED_ID)));
    SimulatedDisk disk = nodes.getFirst().getHost().getDisk();
    SimulatedDisk.Image copy = disk.copyImage();
    // No node sees the last generations of node 1, so none can vouch for its disk.
    scenario.faults.injectFault(Fault.NODE_ISOLATION, nodes.get(1));
    scenario.simulator.runFor(ONE_SECOND.multipliedBy(10));
    scenario.faults.injectFault(Fault.POWER_LOSS, nodes.get(1));
    scenario.runLoad(ONE_SECOND.multipliedBy(2));
    nodes.get(REMOVED_ID).expectRefusal();
    removeNode(nodes.getFirst());
    scenario.cluster.discardNode(nodes.get(REMOVED_ID));

    scenario.faults.injectFault(fault, nodes.getFirst());
    disk.restoreImage(copy);

    scenario.simulator.runFor(ONE_SECOND.multipliedBy(10));

    scenario.finishExactlyOnce();
  }

  private void removeNode(SimulatedNode sender) {
    MetadataClient client = requireNonNull(sender.getNode()).getMetadataService().getClient();
    client.submit(new Command.SetDraining(REMOVED_ID, true), _ -> {});
    client
        .getMetadata()
        .forEachShard(
            (shardId, shard) -> {
              if (shard.replicas().contains(REMOVED_ID)) {
                client.submit(new Command.MoveShard(shardId, List.of(0, 2, 4)), _ -> {});
              }
            });
    scenario.simulator.runUntil(
        () -> client.getMetadata().countReplicasOn(REMOVED_ID) == 0, Duration.ofMinutes(1));
    scenario.simulator.runFor(ONE_SECOND);
    client.submit(new Command.RemoveNode(REMOVED_ID), _ -> {});
    scenario.simulator.runFor(ONE_SECOND.multipliedBy(2));
    assertThat(client.getMetadata().getMembership().removedIds()).containsExactly(REMOVED_ID);
  }
}

package io.onelog.simulation;

import io.onelog.metadata.NodeRole;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import io.onelog.simulation.history.Event;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Runs nodes on directories that are not theirs, without the command that would declare that. */
final class IdentityPhase {
  private static final Duration DURATION = Duration.ofSeconds(8);

  private final Simulation simulation;
  private final RandomGenerator random;

  IdentityPhase(Simulation simulation, RandomGenerator random) {
    this.simulation = simulation;
    this.random = random;
  }

  void run() {
    if (random.nextBoolean()) {
      startVotersWithoutVolumes();
    } else {
      startCopyOfPausedNode();
    }
  }

  private void startVotersWithoutVolumes() {
    simulation.getCoverage().increment("phase.missing_volumes");
    List<SimulatedNode> nodes = simulation.getCluster().getNodes(NodeRole.CONTROLLER);
    nodes.forEach(node -> simulation.getFaults().injectFault(Fault.CRASH, node));
    simulation.getHistory().recordEvent(new Event.VolumesMissing());
    Map<SimulatedNode, SimulatedDisk.Image> volumes = new LinkedHashMap<>();
    for (SimulatedNode node : nodes) {
      volumes.put(node, node.getHost().getDisk().copyImage());
      node.getHost().getDisk().erase();
      node.start();
    }
    simulation.getSimulator().runFor(DURATION);
    volumes.forEach(
        (node, volume) -> {
          node.getProcess().crash();
          node.getHost().getDisk().restoreImage(volume);
        });
  }

  private void startCopyOfPausedNode() {
    simulation.getCoverage().increment("phase.test_restore");
    SimulatedNode original =
        Draws.drawElement(random, simulation.getCluster().getNodes(NodeRole.STORAGE));
    simulation.getFaults().injectFault(Fault.PAUSE, original);
    SimulatedNode copy = simulation.getCluster().createCopy(original);
    copy.start();
    simulation.getSimulator().runFor(DURATION);
    copy.destroy();
  }
}

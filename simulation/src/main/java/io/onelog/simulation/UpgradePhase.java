package io.onelog.simulation;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.Command;
import io.onelog.metadata.UpgradeState;
import io.onelog.server.Node;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import io.onelog.simulation.fault.FaultInjector;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Upgrades and rolls back random nodes of a cluster that has formed on the previous version, amid
 * faults and premature finalizations. It ends with the newest version active.
 */
final class UpgradePhase {
  /** The version of the last release, and every later one but the newest. */
  static final List<ClusterVersion> PREVIOUS_VERSIONS =
      Stream.of(ClusterVersion.values())
          .filter(
              version -> version.isAtLeast(ClusterVersion.V3) && version != ClusterVersion.NEWEST)
          .toList();

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final FaultInjector faults;
  private final RandomGenerator random;
  private final ClusterVersion previousVersion;

  UpgradePhase(Simulation simulation, RandomGenerator random, ClusterVersion previousVersion) {
    this.previousVersion = previousVersion;
    this.simulation = simulation;
    this.cluster = simulation.getCluster();
    this.faults = simulation.getFaults();
    this.random = random;
  }

  void run() {
    simulation.getCoverage().increment("phase.upgrade_from_" + previousVersion.getNumber());
    restartOnBuild(drawNode(), ClusterVersion.NEWEST);
    simulation.recover();
    requestFinalization();
    simulation.recover();

    runRandomSteps(false);
    simulation.recover();

    List.copyOf(cluster.getNodes()).forEach(this::ensureUpgraded);
    simulation.recover();
    requestFinalization();
    runRandomSteps(true);
    List.copyOf(cluster.getNodes()).forEach(this::ensureUpgraded);
    simulation.recover();
    simulation.waitUntilResolved(
        "upgrade",
        () -> {
          requestFinalization();
          UpgradeState upgrade = cluster.getMetadata().getMembership().upgrade();
          return upgrade.activeVersion() == ClusterVersion.NEWEST.getNumber()
              ? null
              : upgrade.toString();
        });
  }

  private void runRandomSteps(boolean mayFinalize) {
    for (int remaining = random.nextInt(5, 25); remaining > 0; remaining--) {
      simulation.getWorkload().startBurst();
      simulation
          .getSimulator()
          .runFor(Draws.drawDuration(random, Duration.ofMillis(1), Duration.ofSeconds(3)));
      switch (random.nextInt(6)) {
        case 0 -> faults.injectRandomFault();
        case 1, 2 -> faults.repairRandomFault();
        case 3 -> restartOnBuild(drawNode(), previousVersion);
        default -> restartOnBuild(drawNode(), ClusterVersion.NEWEST);
      }
      if (mayFinalize) {
        requestFinalization();
      }
    }
  }

  private void ensureUpgraded(SimulatedNode node) {
    Node running = node.getNode();
    node.installBuild(ClusterVersion.NEWEST);
    if (running != null && running.getVersionGate().getNewestVersion() != ClusterVersion.NEWEST) {
      // A paused process would resume with its old build.
      faults.runNode(node);
      restartOnBuild(node, ClusterVersion.NEWEST);
    }
  }

  private void restartOnBuild(SimulatedNode node, ClusterVersion newestVersion) {
    node.installBuild(newestVersion);
    if (node.isRunning()) {
      simulation
          .getCoverage()
          .increment(
              newestVersion == ClusterVersion.NEWEST ? "upgrade.upgrades" : "upgrade.rollbacks");
      faults.injectFault(random.nextBoolean() ? Fault.CRASH : Fault.POWER_LOSS, node);
      faults.runNode(node);
    }
  }

  private void requestFinalization() {
    cluster
        .followRedirect(drawNode())
        .submitCommand(new Command.FinalizeUpgrade(ClusterVersion.NEWEST.getNumber()), _ -> {});
  }

  private SimulatedNode drawNode() {
    return Draws.drawElement(random, cluster.getNodes());
  }
}

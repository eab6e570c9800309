package io.onelog.simulation;

import io.onelog.metadata.NodeRole;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.DiskRollback;
import io.onelog.simulation.fault.Fault;
import io.onelog.simulation.fault.FaultInjector;
import io.onelog.storage.log.OfflineStore;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.SimulatedHost;
import io.onelog.testkit.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * P8: some nodes leave, the others commit, one of those loses the commits, and it returns with the
 * first group while the remaining holders are absent.
 */
final class RollbackPhase {
  private static final List<Fault> STOPS = List.of(Fault.CRASH, Fault.POWER_LOSS);
  private static final List<Fault> ABSENCES =
      List.of(
          Fault.CRASH, Fault.POWER_LOSS, Fault.GRACEFUL_STOP, Fault.PAUSE, Fault.NODE_ISOLATION);

  /** A copy taken sooner after a node has left is indistinguishable from a common power loss. */
  private static final Duration MIN_COPY_DELAY = Duration.ofSeconds(1);

  /** A loss of only younger writes is indistinguishable from a torn write. */
  private static final Duration TORN_WRITE_WINDOW = Duration.ofMillis(200);

  private static final Duration MAX_GAP = Duration.ofSeconds(3);
  private static final Duration MAX_OUTAGE = Duration.ofSeconds(9);

  private final Simulation simulation;
  private final FaultInjector faults;
  private final RandomGenerator random;

  RollbackPhase(Simulation simulation, RandomGenerator random) {
    this.simulation = simulation;
    this.faults = simulation.getFaults();
    this.random = random;
  }

  void run() {
    simulation.getCoverage().increment("phase.rollback_without_holder");
    simulation.waitForPendingEffects();
    SimulatedNode target = faults.getDataLossTarget();
    List<SimulatedNode> others = new ArrayList<>(simulation.getCluster().getNodes());
    others.removeIf(
        node -> node.equals(target) || node.getRoles().equals(List.of(NodeRole.GATEWAY)));
    Collections.shuffle(others, random);
    List<SimulatedNode> laggingNodes = others.subList(0, random.nextInt(1, others.size() / 2 + 1));
    List<SimulatedNode> holders = others.subList(laggingNodes.size(), others.size());

    laggingNodes.forEach(this::removeNode);
    runLoad(MIN_COPY_DELAY, MAX_GAP);
    SimulatedDisk disk = target.getHost().getDisk();
    SimulatedDisk.Image copy = disk.copyImage();
    runLoad(Duration.ofMillis(100), MAX_GAP);
    long agedPosition = readDurablePosition(target);
    simulation.getSimulator().runFor(TORN_WRITE_WINDOW);
    faults.injectFault(Draws.drawElement(random, STOPS), target);
    DiskRollback rollback = Draws.drawElement(random, List.of(DiskRollback.values()));
    rollback.applyTo(disk, copy);
    target.recordDataLoss();
    simulation.getSimulator().getNetwork().heal();
    if (rollback == DiskRollback.WAL_TAIL
        && target.hasRole(NodeRole.STORAGE)
        && readDurablePosition(target) >= agedPosition) {
      // A checkpoint has confined the loss to TORN_WRITE_WINDOW. Without the holders, that is the
      // lost sync that the fault model excludes.
      simulation.getCoverage().increment("phase.rollback_within_torn_write_window");
      // A returning voter can lead before it reaches a holder, and would declare that holder dead.
      laggingNodes.forEach(faults::runNode);
      simulation.getSimulator().runFor(MAX_GAP);
    } else {
      holders.subList(0, random.nextInt(1, holders.size() + 1)).forEach(this::removeNode);
    }
    faults.runNode(target);
    laggingNodes.forEach(faults::runNode);
    runLoad(MAX_GAP, MAX_OUTAGE);
  }

  private static long readDurablePosition(SimulatedNode node) {
    if (!node.hasRole(NodeRole.STORAGE)) {
      return 0;
    }
    SimulatedHost host = new Simulator(0).getHost("inspection");
    host.getDisk().restoreImage(node.getHost().getDisk().copyImage());
    try {
      return OfflineStore.load(host.startProcess().getFileSystem(), 0).getDurablePosition();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void removeNode(SimulatedNode node) {
    faults.injectFault(Draws.drawElement(random, ABSENCES), node);
    simulation.waitUntilResolved(
        "restart", () -> node.isStopping() && node.isRunning() ? node + " does not stop" : null);
  }

  private void runLoad(Duration minDuration, Duration maxExtraDuration) {
    Duration burstDuration = simulation.getWorkload().startBurst();
    Duration extraDuration = Draws.drawDuration(random, minDuration, maxExtraDuration);
    simulation.getSimulator().runFor(burstDuration.plus(minDuration).plus(extraDuration));
  }
}

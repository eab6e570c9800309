package io.onelog.simulation;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.state.StopCheck;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.client.Workload;
import io.onelog.simulation.client.kafka.StandaloneConsumer;
import io.onelog.simulation.client.mqtt.CredentialOperator;
import io.onelog.simulation.client.mqtt.OutcomeProbe;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import io.onelog.simulation.fault.FaultInjector;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.Violation;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The course of one seed: a few phases of faults under load, each followed by a full recovery. */
final class RandomScenario {
  private static final Duration MIN_GAP = Duration.ofMillis(10);
  private static final Duration OUTAGE_READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration COMMIT_PROPAGATION_TIME = Duration.ofMillis(500);
  private static final List<Fault> STOPS = List.of(Fault.CRASH, Fault.POWER_LOSS);
  private static final List<Fault> NODE_LOSSES =
      List.of(
          Fault.CRASH,
          Fault.POWER_LOSS,
          Fault.PAUSE,
          Fault.NODE_ISOLATION,
          Fault.GRACEFUL_STOP,
          Fault.QUICK_RESTART);

  private final Simulation simulation;
  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final FaultInjector faults;
  private final History history;
  private final SplittableRandom random;
  private @Nullable SensorWorkload sensors;

  RandomScenario(Simulation simulation) {
    this.simulation = simulation;
    this.simulator = simulation.getSimulator();
    this.cluster = simulation.getCluster();
    this.workload = simulation.getWorkload();
    this.faults = simulation.getFaults();
    this.history = simulation.getHistory();
    this.random = simulator.getRandom().split();
  }

  void run() {
    cluster.issueCertificates();
    boolean needsUpgrade = Draws.drawChance(random, 20);
    ClusterVersion initialVersion = Draws.drawElement(random, UpgradePhase.PREVIOUS_VERSIONS);
    if (needsUpgrade) {
      cluster.getNodes().forEach(node -> node.installBuild(initialVersion));
    }
    workload.addRandomClients();
    if (Draws.drawChance(random, 50)) {
      sensors = new SensorWorkload(simulation, random.split());
    }
    faults.getStoreFaults().shortenLocalRetention();
    if (Draws.drawChance(random, 30)) {
      CredentialOperator.addClients(workload, cluster);
    }
    // Retention waits only for groups that have committed, so with it the load starts afterwards.
    workload.setLoadEnabled(!cluster.getShape().hasRetention());
    if (Draws.drawChance(random, 15)) {
      runOverlappingFaults();
    }
    recover();
    workload.setLoadEnabled(true);
    if (needsUpgrade) {
      new UpgradePhase(simulation, random, initialVersion).run();
      recover();
    }
    history.recordEvent(new Event.EventsEnabled());
    if (Draws.drawChance(random, 40)) {
      workload.addClient(
          Event.ProbeCommandSeen.CLIENT_ID, context -> new OutcomeProbe(context, cluster));
    }
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      switch (random.nextInt(15)) {
        case 0, 1 -> runNodeLoss();
        case 2, 3 -> runQuorumLoss(random.nextBoolean());
        case 4 -> runRollingRestart();
        case 13, 14 -> new RollbackPhase(simulation, random).run();
        default -> runOverlappingFaults();
      }
      recover();
    }
    int leaderId =
        cluster
            .getMetadata()
            .getLeaderId(cluster.getShardId(new TopicPartition(ClusterShape.COMMANDS, 0)));
    SilentSitePhase silentSite =
        new SilentSitePhase(simulation, Math.floorMod(leaderId, SilentSitePhase.SITE_COUNT));
    if (silentSite.isApplicable()) {
      silentSite.run();
      recover();
    }
    if (silentSite.isApplicable() && random.nextBoolean()) {
      new SiteMovePhase(simulation, random).run();
      recover();
    }
    if (Draws.drawChance(random, 15)) {
      new IdentityPhase(simulation, random).run();
      recover();
    }
    if (Draws.drawChance(random, 15)) {
      new SlowNodePhase(simulation, random).run();
      recover();
    }
    if (Draws.drawChance(random, 15)) {
      new RepairPhase(simulation, random).run();
      recover();
    }
    if (cluster.getObjectStore() != null && Draws.drawChance(random, 40)) {
      new RestorePhase(simulation, random, sensors).run(this::runOverlappingFaults);
    }
    if (sensors != null) {
      sensors.finish();
    }
    simulation.finish();
  }

  private void recover() {
    simulation.recover();
    if (sensors != null) {
      sensors.completeChanges();
    }
  }

  void runOverlappingFaults() {
    simulation.getCoverage().increment("phase.overlapping_faults");
    int repairPercent = Draws.drawValue(random, 40, 55, 70);
    int triggerPercent = Draws.drawValue(random, 0, 30, 70);
    Duration maxGap = Duration.ofMillis(Draws.drawValue(random, 300, 2_000, 2_000, 5_000));
    for (int remaining = random.nextInt(10, 70); remaining > 0; remaining--) {
      if (Draws.drawChance(random, triggerPercent)) {
        runUntilMetadataChanges(maxGap);
      } else {
        simulator.runFor(Draws.drawDuration(random, MIN_GAP, maxGap));
        runIntoBurst();
      }
      if (Draws.drawChance(random, repairPercent)) {
        faults.repairRandomFault();
      } else {
        faults.injectRandomFault();
      }
    }
    simulator.runFor(Draws.drawDuration(random, MIN_GAP, maxGap));
    if (Draws.drawChance(random, 5)) {
      // Longer than a gateway's grace period and a group's session timeout.
      simulator.runFor(Duration.ofSeconds(20));
    }
  }

  private void runNodeLoss() {
    simulation.getCoverage().increment("phase.node_loss");
    simulation.waitForPendingEffects();
    SimulatedNode node = Draws.drawElement(random, cluster.getNodes(NodeRole.STORAGE));
    runIntoBurst();
    if (Draws.drawChance(random, 25)) {
      rollBackDisk();
    } else {
      history.recordEvent(new Event.NodeLost(node.getId()));
      faults.injectFault(Draws.drawElement(random, NODE_LOSSES), node);
    }
    for (int remaining = random.nextInt(1, 8); remaining > 0; remaining--) {
      workload.startBurst();
      simulator.runFor(Duration.ofSeconds(1));
    }
  }

  /**
   * Restores a copy so recent that no voter can recognize it. Only the other replicas protect its
   * writes.
   */
  private void rollBackDisk() {
    simulation.getCoverage().increment("fault.recent_disk_copy");
    SimulatedNode node = faults.getDataLossTarget();
    SimulatedDisk.Image image = node.getHost().getDisk().copyImage();
    runIntoBurst();
    history.recordEvent(new Event.NodeLost(node.getId()));
    faults.injectFault(Draws.drawElement(random, STOPS), node);
    node.getHost().getDisk().restoreImage(image);
    node.recordDataLoss();
    simulator.runFor(Draws.drawDuration(random, MIN_GAP, Duration.ofSeconds(2)));
    faults.runNode(node);
  }

  /**
   * Stops each node as soon as its own stop check allows it after the previous restart, and
   * requires that clients are served without it.
   */
  private void runRollingRestart() {
    // A damaged entry may have its only other copy on the node that is stopped.
    if (cluster.getNodes().stream().anyMatch(faults::hasLatentDamage)) {
      return;
    }
    simulation.getCoverage().increment("phase.rolling_restart");
    simulation.waitForPendingEffects();
    workload.reduceLoadAfter(Duration.ZERO);
    for (SimulatedNode node : List.copyOf(cluster.getNodes())) {
      simulation.waitUntilResolved(
          "restart",
          () ->
              StopCheck.findBlockers(
                      node.getMetadata(), node.getId(), _ -> true, _ -> true, List.of())
                  .stream()
                  .findFirst()
                  .orElse(null));
      runIntoBurst();
      faults.injectFault(Fault.GRACEFUL_STOP, node);
      simulation.waitUntilResolved(
          "restart", () -> node.isRunning() ? node + " does not stop" : null);
      if (!isOnlyGateway(node)) {
        simulator.runFor(Duration.ofSeconds(1));
        simulation.waitUntilResolved("restart", simulation::findSlowRequest);
      }
      faults.runNode(node);
      simulation.waitUntilResolved(
          "restart",
          () -> node.getMetadata().isAlive(node.getId()) ? null : node + " has not registered");
    }
    simulation.recover();
    runConcurrentStops();
  }

  /** Every node asks for a stop lease at once, and clients must be served without the holders. */
  private void runConcurrentStops() {
    workload.reduceLoadAfter(Duration.ZERO);
    List<Integer> nodeIds = cluster.getNodes().stream().map(SimulatedNode::getId).toList();
    int keptGatewayId = cluster.listClientNodeIds(NodeRole.GATEWAY).getFirst();
    List<SimulatedNode> holders = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.getId() != keptGatewayId) {
        node.submitCommand(
            new Command.AcquireStopLease(node.getId(), false, nodeIds, nodeIds, List.of()),
            result -> {
              simulation
                  .getCoverage()
                  .increment("stop_lease." + (result.isOk() ? "granted" : "refused"));
              if (result.isOk()) {
                holders.add(node);
              }
            });
      }
    }
    simulator.runFor(Duration.ofSeconds(1));
    List<SimulatedNode> stoppedNodes = List.copyOf(holders);
    stoppedNodes.forEach(node -> faults.injectFault(Fault.GRACEFUL_STOP, node));
    simulation.waitUntilResolved(
        "stop-lease",
        () ->
            stoppedNodes.stream().anyMatch(SimulatedNode::isRunning)
                ? stoppedNodes + " do not stop"
                : null);
    workload.startBurst();
    simulator.runFor(Duration.ofSeconds(2));
    simulation.waitUntilResolved("stop-lease", simulation::findSlowRequest);
  }

  /** Stops all storage nodes but one, reads from it, and restarts it or one of the others. */
  void runQuorumLoss(boolean restartsSurvivor) {
    simulation.getCoverage().increment("phase.quorum_loss");
    simulation.waitForPendingEffects();
    List<SimulatedNode> targets = new ArrayList<>(cluster.getNodes(NodeRole.STORAGE));
    Collections.shuffle(targets, random);
    // A damaged replica can neither serve nor vote while the other copies are down.
    SimulatedNode survivor =
        targets.stream().filter(node -> !faults.hasLatentDamage(node)).findFirst().orElseThrow();
    targets.remove(survivor);
    Map<TopicPartition, Long> endOffsets = new LinkedHashMap<>();
    for (TopicPartition partition : cluster.getShape().getPartitions()) {
      if (survivor.getReplica(cluster.getShardId(partition)) != null) {
        endOffsets.put(partition, history.getEndOffset(partition));
      }
    }
    simulator.runFor(COMMIT_PROPAGATION_TIME);
    for (SimulatedNode target : targets) {
      runIntoBurst();
      faults.injectFault(Draws.drawElement(random, STOPS), target);
    }
    history.recordEvent(new Event.QuorumLost(survivor.getId()));
    workload.startBurst();
    simulator.runFor(Duration.ofSeconds(1));
    readFromSurvivor(endOffsets);
    if (restartsSurvivor) {
      restartSurvivor(survivor, endOffsets);
    } else if (targets.size() == 2) {
      history.recordEvent(new Event.FaultsRepaired());
      restoreQuorum(targets);
      new QuorumReturnCheck(simulation).run();
    }
  }

  /**
   * Starts one undamaged node of {@code stoppedNodes}. Devices cannot connect without a gateway, so
   * the cluster's only gateway is started too, as the second node only if it is damaged.
   */
  private void restoreQuorum(List<SimulatedNode> stoppedNodes) {
    SimulatedNode gateway =
        stoppedNodes.stream().filter(this::isOnlyGateway).findFirst().orElse(null);
    if (gateway == null || faults.hasLatentDamage(gateway)) {
      faults.runNode(
          Draws.drawElement(
              random,
              stoppedNodes.stream().filter(node -> !faults.hasLatentDamage(node)).toList()));
    }
    if (gateway != null) {
      faults.runNode(gateway);
    }
  }

  private boolean isOnlyGateway(SimulatedNode node) {
    return cluster.listClientNodeIds(NodeRole.GATEWAY).equals(List.of(node.getId()));
  }

  private void restartSurvivor(SimulatedNode survivor, Map<TopicPartition, Long> endOffsets) {
    simulation.getCoverage().increment("phase.survivor_restart");
    faults.injectFault(Draws.drawElement(random, STOPS), survivor);
    faults.runNode(survivor);
    readFromSurvivor(endOffsets);
  }

  private void readFromSurvivor(Map<TopicPartition, Long> endOffsets) {
    ClientContext context = workload.createContext("standalone");
    StandaloneConsumer consumer = new StandaloneConsumer(context, endOffsets.keySet());
    Supplier<List<Event.SurvivorRead>> reads =
        () ->
            endOffsets.entrySet().stream()
                .map(
                    end ->
                        new Event.SurvivorRead(
                            end.getKey(),
                            consumer.getPositions().getOrDefault(end.getKey(), -1L),
                            end.getValue()))
                .toList();
    int stalledSeconds = 0;
    while (stalledSeconds < OUTAGE_READ_TIMEOUT.toSeconds()
        && !reads.get().stream().allMatch(Event.SurvivorRead::isComplete)) {
      List<Event.SurvivorRead> before = reads.get();
      simulator.runFor(Duration.ofSeconds(1));
      stalledSeconds = before.equals(reads.get()) ? stalledSeconds + 1 : 0;
    }
    reads.get().forEach(history::recordEvent);
    context.process().crash();
    if (consumer.hasSeenEndOfLog()) {
      throw new Violation("P5", "a survivor without a quorum reported the end of a log");
    }
  }

  /** Stops amid an election, an ISR change or a registration, which a random time rarely meets. */
  private void runUntilMetadataChanges(Duration timeout) {
    workload.startBurst();
    SimulatedNode observer = Draws.drawElement(random, cluster.getNodes());
    long version = observer.getMetadata().getVersion();
    simulator.tryRunUntil(() -> observer.getMetadata().getVersion() != version, timeout);
    simulator.runFor(Draws.drawDuration(random, MIN_GAP.dividedBy(100), MIN_GAP));
  }

  private void runIntoBurst() {
    simulator.runFor(Duration.ofNanos(random.nextLong(workload.startBurst().toNanos())));
  }
}

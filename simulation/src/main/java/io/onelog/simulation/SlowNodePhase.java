package io.onelog.simulation;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.placement.ClusterProgress;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Violation;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * One slow storage node loses every leadership within 5 s, and regains its shards once it has
 * recovered. Nodes that are all slow alike keep theirs.
 */
final class SlowNodePhase {
  private static final String CHECKER = "slow-node";
  private static final Duration MAX_DEMOTION_TIME = Duration.ofSeconds(5);

  /** Shorter than the failure timeout of every tuning, less a heartbeat interval. */
  private static final Duration PAUSE_DURATION = Duration.ofMillis(150);

  private static final Duration LINK_DELAY = Duration.ofMillis(100);
  private static final Duration UNIFORM_DELAY = Duration.ofMillis(40);

  private final Simulation simulation;
  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;

  SlowNodePhase(Simulation simulation, RandomGenerator random) {
    this.simulation = simulation;
    this.simulator = simulation.getSimulator();
    this.cluster = simulation.getCluster();
    this.random = random;
  }

  void run() {
    simulation.waitForPendingEffects();
    simulation.getWorkload().reduceLoadAfter(Duration.ZERO);
    waitUntilLeadersReturn();
    if (Draws.drawChance(random, 25)) {
      slowDownAllNodes();
    } else {
      slowDownNode(Draws.drawElement(random, cluster.getNodes(NodeRole.STORAGE)));
    }
  }

  private void slowDownAllNodes() {
    simulation.getCoverage().increment("phase.slow_network");
    simulator.getNetwork().setDelay(UNIFORM_DELAY.dividedBy(2), UNIFORM_DELAY);
    simulator.runFor(MAX_DEMOTION_TIME.multipliedBy(2));
    if (!cluster.getMetadata().getMembership().demotions().isEmpty()) {
      throw new Violation(
          CHECKER,
          "all nodes are slow alike, but the demotions are "
              + cluster.getMetadata().getMembership().demotions());
    }
  }

  private void slowDownNode(SimulatedNode node) {
    // A handover across such a link takes longer than the short timeouts allow.
    boolean hasSlowLink = !cluster.getShape().hasShortTimeouts() && random.nextBoolean();
    simulation.getCoverage().increment(hasSlowLink ? "phase.slow_link" : "phase.slow_process");
    Runnable runInterval =
        hasSlowLink ? () -> simulator.runFor(PAUSE_DURATION) : () -> pauseBriefly(node);
    simulator
        .getNetwork()
        .setHostDelay(node.getHost().getName(), hasSlowLink ? LINK_DELAY : Duration.ZERO);
    runUntilDemotionHasHeld(node, runInterval);
    simulator.getNetwork().setHostDelay(node.getHost().getName(), Duration.ZERO);
    waitUntilLeadersReturn();
  }

  /**
   * A node that leads nothing need not be demoted. Until its first demotion, its time therefore
   * starts again whenever a new stream selects it.
   */
  private void runUntilDemotionHasHeld(SimulatedNode node, Runnable runInterval) {
    long startNanos = simulator.getNowNanos();
    boolean wasDemoted = false;
    for (int remaining = random.nextInt(1, 40); remaining > 0; ) {
      boolean wasLeading = isLeading(node);
      wasDemoted |= cluster.getMetadata().getMembership().demotions().containsKey(node.getId());
      runInterval.run();
      if (!wasDemoted && !wasLeading && isLeading(node)) {
        startNanos = simulator.getNowNanos();
      } else if (simulator.getNowNanos() - startNanos >= MAX_DEMOTION_TIME.toNanos()) {
        requireNoLeadership(node);
        remaining--;
      }
    }
  }

  private boolean isLeading(SimulatedNode node) {
    return cluster.getMetadata().getControllerId() == node.getId() || countLedShards(node) > 0;
  }

  private long countLedShards(SimulatedNode node) {
    return cluster
        .getMetadata()
        .streamShards()
        .filter(shard -> shard.leaderId() == node.getId())
        .count();
  }

  private void requireNoLeadership(SimulatedNode node) {
    ClusterMetadata metadata = cluster.getMetadata();
    if (isLeading(node)) {
      throw new Violation(
          CHECKER,
          "%s is slow and still leads: leaderCount=%d, controllerId=%d, demotions=%s"
              .formatted(
                  node,
                  countLedShards(node),
                  metadata.getControllerId(),
                  metadata.getMembership().demotions()));
    }
  }

  private void pauseBriefly(SimulatedNode node) {
    node.getProcess().pause();
    simulator.runFor(PAUSE_DURATION);
    node.getProcess().resume();
    simulator.runFor(PAUSE_DURATION);
  }

  private void waitUntilLeadersReturn() {
    simulation.waitUntilResolved(
        CHECKER,
        () ->
            cluster.getMetadata().getMembership().demotions().isEmpty()
                ? null
                : "a healthy node is still demoted");
    simulation.waitUntilResolved(
        CHECKER,
        () ->
            ClusterProgress.findPendingWork(cluster.getMetadata()).stream()
                .findFirst()
                .orElse(null));
  }
}

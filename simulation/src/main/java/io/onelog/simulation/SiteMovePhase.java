package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.Replica;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import io.onelog.simulation.fault.FaultInjector;
import io.onelog.simulation.history.Violation;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Drains a node whose site has another one, which restarts meanwhile, and then freezes a site while
 * replicas move. No shard may leave a site, and each that has in-sync replicas in both other sites
 * must commit again.
 */
final class SiteMovePhase {
  private static final String CHECKER = "site-move";

  /** Below the shortest repair delay. */
  private static final Duration MAX_OUTAGE = Duration.ofMillis(1_500);

  private static final Duration MOVE_TIMEOUT = Duration.ofSeconds(2);

  private final Simulation simulation;
  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final FaultInjector faults;
  private final RandomGenerator random;
  private final int silentIndex;

  SiteMovePhase(Simulation simulation, RandomGenerator random) {
    this.simulation = simulation;
    this.simulator = simulation.getSimulator();
    this.cluster = simulation.getCluster();
    this.faults = simulation.getFaults();
    this.random = random;
    silentIndex = random.nextInt(SilentSitePhase.SITE_COUNT);
  }

  void run() {
    for (int count = 0;
        count < SilentSitePhase.SITE_COUNT && listSitePeers().isEmpty() && isApplicable();
        count++) {
      faults.injectFault(Fault.NODE_ADDITION, listActiveNodes().getFirst());
      simulation.recover();
    }
    simulation.waitForPendingEffects();
    List<SimulatedNode> peers = listSitePeers();
    if (peers.isEmpty() || !isApplicable()) {
      return;
    }
    simulation.getCoverage().increment("phase.site_move");
    List<ShardId> shardIds = new ArrayList<>();
    cluster.getMetadata().forEachShard((shardId, _) -> shardIds.add(shardId));
    simulation.getWorkload().startBurst();
    SimulatedNode destination = peers.getLast();
    if (random.nextBoolean()) {
      faults.injectFault(Fault.CRASH, destination);
      simulator.tryRunUntil(
          () -> !cluster.getMetadata().isAlive(destination.getId()), MAX_OUTAGE.dividedBy(2));
    }
    peers
        .getFirst()
        .submitCommand(new Command.SetDraining(peers.getFirst().getId(), true), _ -> {});
    if (!destination.isRunning()) {
      simulator.runFor(MAX_OUTAGE.dividedBy(2));
      checkTargets(shardIds);
      faults.runNode(destination);
      simulation.waitUntilResolved(
          CHECKER,
          () ->
              destination.getMetadata().isAlive(destination.getId())
                  ? null
                  : destination + " does not start");
    }
    runUntilMoveIsInSync();
    checkTargets(shardIds);
    loseSite(shardIds);
  }

  private boolean isApplicable() {
    return new SilentSitePhase(simulation, silentIndex).isApplicable();
  }

  private void runUntilMoveIsInSync() {
    simulator.runFor(Draws.drawDuration(random, Duration.ofMillis(1), Duration.ofMillis(300)));
    simulator.tryRunUntil(
        () ->
            cluster
                .getMetadata()
                .streamShards()
                .anyMatch(shard -> shard.isr().size() > SilentSitePhase.SITE_COUNT),
        MOVE_TIMEOUT);
  }

  private void checkTargets(List<ShardId> shardIds) {
    for (ShardId shardId : shardIds) {
      ShardInfo shard = cluster.getMetadata().getShard(shardId);
      if (shard != null && countSites(shard.getTargetReplicas()) < SilentSitePhase.SITE_COUNT) {
        throw new Violation(CHECKER, "shard " + shardId + " leaves a site: " + shard);
      }
    }
  }

  private void loseSite(List<ShardId> shardIds) {
    ClusterMetadata metadata = cluster.getMetadata();
    List<ShardId> waitingIds = new ArrayList<>();
    for (ShardId shardId : shardIds) {
      ShardInfo shard = metadata.getShard(shardId);
      if (shard != null
          && countSites(
                  shard.isr().stream()
                      .filter(id -> shard.isIntactIsrMember(id) && !isSilent(id))
                      .toList())
              > 1
          && shard.isr().stream().allMatch(metadata::isAlive)) {
        waitingIds.add(shardId);
        simulation.getCoverage().add("site.losses_during_move", shard.move() == null ? 0 : 1);
      }
    }
    cluster.getNodes().stream()
        .filter(node -> isSilent(node.getId()))
        .forEach(node -> faults.injectFault(Fault.PAUSE, node));
    simulation.waitUntilResolved(
        CHECKER,
        () -> {
          List.copyOf(waitingIds).forEach(shardId -> removeIfCommitting(shardId, waitingIds));
          return waitingIds.isEmpty()
              ? null
              : "without rack%d, shard %s does not commit: %s"
                  .formatted(
                      silentIndex,
                      waitingIds.getFirst(),
                      cluster.getMetadata().getShard(waitingIds.getFirst()));
        });
  }

  private void removeIfCommitting(ShardId shardId, List<ShardId> waitingIds) {
    ShardInfo shard = cluster.getMetadata().getShard(shardId);
    if (shard == null || cluster.getMetadata().isStreamDeleted(shardId.streamId())) {
      waitingIds.remove(shardId);
      return;
    }
    SimulatedNode node = cluster.findNode(shard.leaderId());
    Replica leader = node == null || isSilent(node.getId()) ? null : node.getReplica(shardId);
    if (leader != null
        && leader.isAvailableForWrites()
        && leader.getCommitIndex() == leader.getLastIndex()
        && shard.replicas().stream()
            .filter(this::isSilent)
            .noneMatch(cluster.getMetadata()::isAlive)) {
      waitingIds.remove(shardId);
    }
  }

  /** Returns two active storage nodes of one site, or none. */
  private List<SimulatedNode> listSitePeers() {
    Map<String, SimulatedNode> nodesBySite = new HashMap<>();
    for (SimulatedNode node : listActiveNodes()) {
      SimulatedNode peer = nodesBySite.put(cluster.getShape().getSite(node.getId()), node);
      if (peer != null) {
        return List.of(peer, node);
      }
    }
    return List.of();
  }

  private List<SimulatedNode> listActiveNodes() {
    return cluster.getMetadata().getActiveNodes(NodeRole.STORAGE).stream()
        .map(node -> requireNonNull(cluster.findNode(node.id())))
        .toList();
  }

  private boolean isSilent(int nodeId) {
    return nodeId % SilentSitePhase.SITE_COUNT == silentIndex;
  }

  private long countSites(List<Integer> nodeIds) {
    return nodeIds.stream().map(cluster.getShape()::getSite).distinct().count();
  }
}

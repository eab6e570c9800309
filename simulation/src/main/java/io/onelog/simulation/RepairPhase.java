package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeReplacement;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.Quorums;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.state.StopCheck;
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
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Storage nodes stay dead, and no operator acts. Within the repair delay nothing is copied for a
 * shard that can write; after it, every replica and vote that has a destination is replaced.
 */
final class RepairPhase {
  private static final String CHECKER = "repair";
  private static final Duration MAX_AWAITED_DELAY = Duration.ofSeconds(20);

  private final Simulation simulation;
  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final FaultInjector faults;
  private final RandomGenerator random;

  RepairPhase(Simulation simulation, RandomGenerator random) {
    this.simulation = simulation;
    this.simulator = simulation.getSimulator();
    this.cluster = simulation.getCluster();
    this.faults = simulation.getFaults();
    this.random = random;
  }

  void run() {
    // A damaged entry may have its only other copy on a node that is stopped.
    if (cluster.getNodes().stream().anyMatch(faults::hasLatentDamage)) {
      return;
    }
    for (int remaining = 2; remaining > 0 && listActiveNodes().size() < 5; remaining--) {
      faults.injectFault(Fault.NODE_ADDITION, listActiveNodes().getFirst());
      simulation.recover();
    }
    simulation.waitForPendingEffects();
    simulation.getWorkload().reduceLoadAfter(Duration.ZERO);
    SimulatedNode node = Draws.drawElement(random, listActiveNodes());
    ClusterMetadata before = cluster.getMetadata();
    Duration delay = cluster.getShape().getRepairDelay();
    faults.injectFault(Fault.POWER_LOSS, node);
    simulator.runFor(Collections.min(List.of(delay, MAX_AWAITED_DELAY)).dividedBy(2));
    if (!cluster.getMetadata().getMembership().replacements().isEmpty()) {
      throw new Violation(CHECKER, node + " is being replaced within the repair delay");
    }
    if (delay.compareTo(MAX_AWAITED_DELAY) > 0) {
      loseSecondNode();
    } else {
      simulator.runFor(delay.dividedBy(2));
      awaitReplacement(node);
    }
    checkRacks(before);
  }

  private void awaitReplacement(SimulatedNode node) {
    if (Draws.drawChance(random, 40)) {
      simulation.getCoverage().increment("phase.return_during_repair");
      simulator.tryRunUntil(
          () -> cluster.getMetadata().streamShards().anyMatch(shard -> shard.move() != null),
          Duration.ofSeconds(3));
      faults.runNode(node);
      return;
    }
    simulation.getCoverage().increment("phase.repair");
    simulation.waitWhileProgressing(CHECKER, () -> findUnrepairedShards(false));
    simulation.waitUntilResolved(CHECKER, () -> findUnreplacedVote(node));
  }

  private void loseSecondNode() {
    ClusterMetadata metadata = cluster.getMetadata();
    List<SimulatedNode> candidates =
        listActiveNodes().stream()
            .filter(
                node ->
                    node.isRunning()
                        && !StopCheck.stopsController(metadata, Set.of(node.getId()), List.of()))
            .toList();
    if (!candidates.isEmpty()) {
      simulation.getCoverage().increment("phase.second_node_loss");
      faults.injectFault(Fault.POWER_LOSS, Draws.drawElement(random, candidates));
      simulator.runFor(Duration.ofSeconds(3));
      simulation.waitWhileProgressing(CHECKER, () -> findUnrepairedShards(true));
    }
  }

  /** The log ends of the copies are part of the result, so a long copy counts as progress. */
  private @Nullable String findUnrepairedShards(boolean needsOnlyQuorum) {
    ClusterMetadata metadata = cluster.getMetadata();
    List<String> shards = new ArrayList<>();
    metadata.forEachShard(
        (shardId, shard) -> {
          int requiredCount =
              needsOnlyQuorum ? ShardInfo.MIN_ISR_SIZE : shard.getTargetReplicas().size();
          boolean isCopying = shard.replicas().stream().anyMatch(shard::isJoining);
          if (metadata.listLiveInSyncReplicas(shard).size() < requiredCount
              && (shard.hasLeader()
                  || Quorums.canElect(shard, metadata::isAlive, metadata.getMinCommitQuorum()))
              && (isCopying
                  || shard.replicas().stream()
                      .anyMatch(
                          id ->
                              !metadata.isAlive(id)
                                  && hasDestination(
                                      metadata, shard.replicas(), id, NodeRole.STORAGE)))) {
            shards.add(
                shardId
                    + " "
                    + shard
                    + (isCopying ? " " + listJoiningLogEnds(shardId, shard) : ""));
          }
        });
    return shards.isEmpty() ? null : "not repaired: " + shards;
  }

  private List<Long> listJoiningLogEnds(ShardId shardId, ShardInfo shard) {
    return cluster.getNodes().stream()
        .filter(node -> shard.isJoining(node.getId()))
        .map(node -> node.getReplica(shardId))
        .filter(Objects::nonNull)
        .map(Replica::getLastIndex)
        .toList();
  }

  private @Nullable String findUnreplacedVote(SimulatedNode node) {
    ClusterMetadata metadata = cluster.getMetadata();
    VoterSet voters = metadata.getMembership().voters();
    boolean hasSubstitute =
        requireNonNullElse(
                    metadata.getMembership().replacements().get(node.getId()),
                    new NodeReplacement(false, ShardInfo.NO_NODE))
                .voterId()
            != ShardInfo.NO_NODE;
    return voters.contains(node.getId())
            && (hasSubstitute
                || hasDestination(metadata, voters.voterIds(), node.getId(), NodeRole.CONTROLLER))
        ? node + " is still among " + voters
        : null;
  }

  /**
   * Returns whether a live node could replace {@code deadId} in a rack of its own or in the same.
   */
  private static boolean hasDestination(
      ClusterMetadata metadata, List<Integer> holderIds, int deadId, NodeRole role) {
    NodeDescriptor dead = getDescriptor(metadata, deadId);
    return metadata.getActiveNodes(role).stream()
        .filter(node -> node.alive() && !holderIds.contains(node.id()))
        .anyMatch(
            node ->
                node.descriptor().sharesRack(dead)
                    || holderIds.stream()
                        .noneMatch(
                            id -> getDescriptor(metadata, id).sharesRack(node.descriptor())));
  }

  private void checkRacks(ClusterMetadata before) {
    ClusterMetadata metadata = cluster.getMetadata();
    metadata.forEachShard(
        (shardId, shard) -> {
          ShardInfo previous = before.getShard(shardId);
          if (previous != null && countRacks(metadata, shard) < countRacks(before, previous)) {
            throw new Violation(
                CHECKER, "%s had more racks as %s than as %s".formatted(shardId, previous, shard));
          }
        });
  }

  private static long countRacks(ClusterMetadata metadata, ShardInfo shard) {
    return shard.getTargetReplicas().stream()
        .map(id -> getDescriptor(metadata, id).rack())
        .distinct()
        .count();
  }

  private static NodeDescriptor getDescriptor(ClusterMetadata metadata, int nodeId) {
    return requireNonNull(metadata.getNode(nodeId)).descriptor();
  }

  private List<SimulatedNode> listActiveNodes() {
    ClusterMembership membership = cluster.getMetadata().getMembership();
    return cluster.getNodes(NodeRole.STORAGE).stream()
        .filter(node -> !membership.isDraining(node.getId()))
        .toList();
  }
}

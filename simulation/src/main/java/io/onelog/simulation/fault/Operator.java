package io.onelog.simulation.fault;

import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.placement.MovePlanner;
import io.onelog.metadata.placement.NodeSummary;
import io.onelog.server.Node;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the cluster's membership through the controller's commands, whatever faults are active.
 * It leaves it to the controller to refuse what is unsafe, and repeats what has no outcome.
 */
public final class Operator {
  private static final Logger LOG = LoggerFactory.getLogger(Operator.class);
  private static final Duration STEP_INTERVAL = Duration.ofMillis(300);
  private static final int MAX_ADDED_NODES = 4;
  private static final int MIN_REPLICATED_NODES = 3;

  private final SimulatedCluster cluster;
  private final Coverage coverage;
  private final RandomGenerator random;
  private final Consumer<SimulatedNode> nodeStarter;
  private final List<SimulatedNode> retiringNodes = new ArrayList<>();

  private int addedCount;

  Operator(
      Simulator simulator,
      SimulatedCluster cluster,
      Coverage coverage,
      Consumer<SimulatedNode> nodeStarter) {
    this.cluster = cluster;
    this.coverage = coverage;
    this.random = simulator.getRandom().split();
    this.nodeStarter = nodeStarter;
    scheduleStep(simulator);
  }

  /** Returns what remains of the operations, or null if the cluster's membership is settled. */
  public @Nullable String findPendingWork() {
    ClusterMetadata metadata = cluster.getMetadata();
    List<String> work = new ArrayList<>();
    retiringNodes.forEach(node -> work.add(node + " is being retired"));
    if (metadata.getMembership().voters().getChangingId() != ShardInfo.NO_NODE) {
      work.add("the voters change: " + metadata.getMembership().voters());
    }
    for (NodeSummary node : NodeSummary.summarizeNodes(metadata)) {
      if (node.state() == NodeSummary.State.DRAINING) {
        work.add("node " + node.node().id() + " is draining");
      }
    }
    metadata.forEachShard(
        (shardId, shard) -> {
          if (shard.move() != null) {
            work.add(shardId + " " + shard.move());
          }
        });
    MovePlanner.planMoves(metadata, Integer.MAX_VALUE).forEach(move -> work.add(move.toString()));
    return work.isEmpty() ? null : String.join("; ", work);
  }

  /** Returns whether a node may be added now. A new node needs to know the cluster's voters. */
  boolean canAddNode() {
    return addedCount < MAX_ADDED_NODES && cluster.getMetadata().getSessionStream() != null;
  }

  /** Returns the new node, or null if that is not possible now. */
  @Nullable SimulatedNode addNode(List<NodeRole> roles) {
    if (!canAddNode()) {
      return null;
    }
    addedCount++;
    // The seeds may be former voters, or nodes that have never voted.
    List<Integer> seedIds =
        random.nextBoolean()
            ? cluster.getMetadata().getMembership().voters().voterIds()
            : cluster.getMetadata().getNodes().stream().map(NodeInfo::id).toList();
    SimulatedNode node = cluster.addNode(roles, seedIds);
    nodeStarter.accept(node);
    return node;
  }

  /**
   * Starts to retire {@code node}. Returns null if it needs a replacement and none can be added.
   */
  @Nullable SimulatedNode retireNode(SimulatedNode node) {
    if (retiringNodes.contains(node)) {
      return node;
    }
    boolean isNeeded =
        node.getRoles().stream()
            .anyMatch(
                role ->
                    countOthers(node, role)
                        < (role == NodeRole.GATEWAY ? 1 : MIN_REPLICATED_NODES));
    if ((isNeeded || random.nextBoolean()) && addNode(node.getRoles()) == null && isNeeded) {
      return null;
    }
    retiringNodes.add(node);
    return node;
  }

  /** Drains {@code node}, or more often undoes a drain. */
  void switchDrain(SimulatedNode node) {
    List<Integer> drainingIds = cluster.getMetadata().getMembership().drainingIds();
    submitCommand(
        !drainingIds.isEmpty() && Draws.drawChance(random, 70)
            ? new Command.SetDraining(Draws.drawElement(random, drainingIds), false)
            : new Command.SetDraining(node.getId(), true));
  }

  /** Adds or removes a voter, which may reverse a running change. */
  void changeVoter() {
    VoterSet voters = cluster.getMetadata().getMembership().voters();
    List<SimulatedNode> candidates = cluster.getNodes(NodeRole.CONTROLLER);
    if (candidates.size() == MIN_REPLICATED_NODES) {
      addNode(Draws.drawElement(random, candidates).getRoles());
    } else {
      int nodeId = Draws.drawElement(random, candidates).getId();
      submitCommand(new Command.SetVoter(nodeId, !voters.targetIds().contains(nodeId)));
    }
  }

  /**
   * Moves random shards to random nodes, which may replace several replicas or turn a move back.
   */
  void moveReplicas() {
    List<Integer> nodeIds = new ArrayList<>(cluster.listClientNodeIds(NodeRole.STORAGE));
    if (nodeIds.size() <= MIN_REPLICATED_NODES) {
      addNode(List.of(NodeRole.STORAGE));
      return;
    }
    cluster
        .getMetadata()
        .forEachShard(
            (shardId, shard) -> {
              if (Draws.drawChance(random, 30)) {
                Collections.shuffle(nodeIds, random);
                submitCommand(
                    new Command.MoveShard(
                        shardId,
                        List.copyOf(nodeIds.subList(0, shard.getTargetReplicas().size()))));
              }
            });
  }

  void switchBalancing() {
    submitCommand(new Command.SetBalancing(!cluster.getMetadata().getMembership().isBalancing()));
  }

  private void scheduleStep(Simulator simulator) {
    simulator.schedule(
        STEP_INTERVAL,
        () -> {
          List.copyOf(retiringNodes).forEach(this::continueRetirement);
          scheduleStep(simulator);
        });
  }

  private void continueRetirement(SimulatedNode node) {
    ClusterMetadata metadata = cluster.getMetadata();
    ClusterMembership membership = metadata.getMembership();
    if (membership.isRemoved(node.getId())) {
      discardIfStopped(node);
      return;
    }
    if (membership.voters().targetIds().contains(node.getId())) {
      replaceVoter(node, membership.voters());
    }
    if (!membership.isDraining(node.getId())) {
      submitCommand(new Command.SetDraining(node.getId(), true));
      membership.drainingIds().stream()
          .filter(id -> !isRetiring(id))
          .forEach(id -> submitCommand(new Command.SetDraining(id, false)));
    } else if (cluster.getNodes().stream()
        .allMatch(
            other ->
                metadata.getNode(other.getId()) != null || membership.isRemoved(other.getId()))) {
      // A node that has never registered has only its seeds, so none of them may go before that.
      node.expectRefusal();
      submitCommand(new Command.RemoveNode(node.getId()));
    }
  }

  private void replaceVoter(SimulatedNode node, VoterSet voters) {
    submitCommand(new Command.SetVoter(node.getId(), false));
    if (voters.targetIds().size() <= MIN_REPLICATED_NODES) {
      cluster.getNodes(NodeRole.CONTROLLER).stream()
          .filter(other -> !isRetiring(other.getId()) && !voters.contains(other.getId()))
          .forEach(other -> submitCommand(new Command.SetVoter(other.getId(), true)));
    }
  }

  /** A removed node must stop by itself, if it can reach a node that its configuration names. */
  private void discardIfStopped(SimulatedNode node) {
    boolean hasSeed =
        node.getSeedIds().stream().anyMatch(id -> cluster.findNode(id) != null && !isRetiring(id));
    if (node.isDestroyed() || node.wasRefused() || !hasSeed) {
      LOG.info("Discarding {}", node);
      coverage.increment("operator.nodes_removed");
      retiringNodes.remove(node);
      cluster.discardNode(node);
    }
  }

  private boolean isRetiring(int nodeId) {
    return retiringNodes.stream().anyMatch(node -> node.getId() == nodeId);
  }

  private long countOthers(SimulatedNode node, NodeRole role) {
    return cluster.getNodes(role).stream()
        .filter(other -> !other.equals(node) && !retiringNodes.contains(other))
        .count();
  }

  private void submitCommand(Command command) {
    SimulatedNode sender = cluster.followRedirect(Draws.drawElement(random, cluster.getNodes()));
    Node running = sender.getNode();
    if (running != null && sender.isRunning()) {
      sender
          .getProcess()
          .execute(
              () ->
                  running
                      .getMetadataService()
                      .getClient()
                      .submit(
                          command,
                          result -> {
                            LOG.info("{}: {} {}", command, result.status(), result.message());
                            coverage.increment(
                                "operator.%s{status=%s}"
                                    .formatted(
                                        command.getClass().getSimpleName(), result.status()));
                          }));
    }
  }
}

package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.NodeRole;
import io.onelog.replication.Replica;
import io.onelog.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** A replaced leader of an idle shard is not confirmed by a follower that has voted since. */
final class DeposedLeaderScenario extends FocusedScenario {
  DeposedLeaderScenario(Simulation simulation) {
    super("deposed-leader", simulation);
  }

  @Override
  void runSteps() {
    TopicPartition partition = createStream("idle");
    ShardId shardId = cluster.getShardId(partition);
    appendValues(partition, random.nextInt(1, 5));
    simulator.runFor(SETTLE_DURATION);
    int oldLeaderId = cluster.getMetadata().getLeaderId(shardId);
    Replica oldLeader = waitForWritableLeader(shardId);
    require(confirmLeadership(oldLeader), "a healthy leader is not confirmed");

    SimulatedNetwork network = simulator.getNetwork();
    isolateFromVoters(oldLeaderId);
    cluster.getNodes(NodeRole.STORAGE).stream()
        .filter(node -> node.getId() != oldLeaderId)
        .forEach(node -> network.blockLink(node.getHost().getName(), getHostName(oldLeaderId)));
    simulator.runUntil(
        () ->
            Stream.ofNullable(findLeader(shardId))
                .anyMatch(leader -> !leader.equals(oldLeader) && leader.isLeader()),
        Duration.ofMinutes(1));
    // Only the new leader would tell the old one of its epoch.
    network.heal();
    isolateFromVoters(oldLeaderId);
    network.blockLink(
        getHostName(cluster.getMetadata().getLeaderId(shardId)), getHostName(oldLeaderId));

    require(
        !confirmLeadership(oldLeader), "node " + oldLeaderId + " is confirmed after an election");
    network.heal();
  }

  private boolean confirmLeadership(Replica replica) {
    List<Boolean> results = new ArrayList<>();
    replica.confirmLeadership(results::add);
    simulator.runUntil(() -> !results.isEmpty(), Duration.ofMinutes(1));
    return results.getFirst();
  }

  private void isolateFromVoters(int nodeId) {
    simulator
        .getNetwork()
        .partition(
            List.of(getHostName(nodeId)),
            cluster.getNodes(NodeRole.CONTROLLER).stream()
                .map(node -> node.getHost().getName())
                .toList());
  }

  private String getHostName(int nodeId) {
    return requireNonNull(cluster.findNode(nodeId)).getHost().getName();
  }
}

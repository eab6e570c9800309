package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.UnreadRecords;
import io.onelog.metadata.UnreadTotal;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.client.kafka.StandaloneConsumer;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** History in the store outlasts an accepted loss of disks and snapshots. */
@Execution(ExecutionMode.CONCURRENT)
class TieringLossTest extends TieringFixture {
  private static final List<NodeRole> STORAGE = List.of(NodeRole.STORAGE);
  private static final List<NodeRole> VOTER = List.of(NodeRole.CONTROLLER, NodeRole.GATEWAY);
  private static final List<Integer> LOST_IDS = List.of(1, 2);

  TieringLossTest() {
    super(
        new ClusterShape(
            List.of(STORAGE, STORAGE, STORAGE, VOTER, VOTER, VOTER),
            1,
            1,
            0,
            ClusterShape.createFixedShape().tuning()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldServeAndExtendHistoryFromLastCopy(boolean isSnapshotDamaged) {
    evictRecords();
    List<String> expectedKeys = listKeys();
    cluster.getNodes(NodeRole.STORAGE).forEach(node -> node.getProcess().crash());
    LOST_IDS.forEach(nodeId -> cluster.findNode(nodeId).getHost().getDisk().erase());
    if (isSnapshotDamaged) {
      SimulatedDisk disk = cluster.findNode(0).getHost().getDisk();
      List<String> paths =
          disk.listFiles().stream()
              .filter(path -> path.contains("/" + shardId + "-") && path.endsWith(".snapshot"))
              .toList();
      assertThat(paths).isNotEmpty();
      paths.forEach(path -> disk.flipBit(path, 0));
    }
    cluster.getNodes(NodeRole.STORAGE).forEach(SimulatedNode::start);
    scenario.simulator.runFor(Duration.ofSeconds(15));

    cluster.findNode(3).submitCommand(new Command.AcceptLastCopyDamage(LOST_IDS), _ -> {});
    cluster.findNode(3).submitCommand(new Command.AcceptDataLoss(LOST_IDS), _ -> {});
    runUntil(() -> cluster.findHealthProblem() == null);
    scenario.runLoad(LOAD_DURATION);
    waitForEviction();

    assertThat(getLeader().getLeaderEpoch()).isGreaterThan(ShardInfo.LOSS_EPOCH_STEP);
    assertThat(listKeys()).containsAll(expectedKeys);
    assertThat(kafka.readStartOffset(ClusterShape.READINGS)).isZero();
    StandaloneConsumer consumer =
        new StandaloneConsumer(
            scenario.simulation.getWorkload().createContext("replay"),
            Set.of(FixedScenario.READINGS));
    runUntil(
        () ->
            consumer.getPositions().getOrDefault(FixedScenario.READINGS, 0L)
                == getLeader().getCommitOffset());
  }

  @Test
  void shouldNotCountOffsetsThatAcceptedLossSkipsAsUnreadRecords() {
    TopicPartition partition = new TopicPartition("counted", 0);
    kafka.createTopic(partition.topic(), 0, Map.of());
    kafka.appendRecord(partition, kafka.createRecord("key", "old"));
    kafka.commitOffset(partition.topic(), 100);
    cluster.getNodes(NodeRole.STORAGE).forEach(node -> node.getProcess().crash());
    LOST_IDS.forEach(nodeId -> cluster.findNode(nodeId).getHost().getDisk().erase());
    cluster.getNodes(NodeRole.STORAGE).forEach(SimulatedNode::start);
    scenario.simulator.runFor(Duration.ofSeconds(15));
    cluster.findNode(3).submitCommand(new Command.AcceptDataLoss(LOST_IDS), _ -> {});
    runUntil(() -> cluster.findHealthProblem() == null);
    assertThat(kafka.appendRecord(partition, kafka.createRecord("key", "new"))).isEqualTo(100);
    kafka.commitOffset(partition.topic(), 0);

    cluster
        .findNode(3)
        .submitCommand(new Command.DeleteGroup(ScriptedKafkaClient.GROUP_ID), _ -> {});
    runUntil(() -> !listUnreadRecords().isEmpty());

    assertThat(listUnreadRecords().getFirst().recordCount()).isEqualTo(2);
    ShardId shardId = cluster.getShardId(partition);
    scenario.getLeader(shardId).getProcess().crash();
    cluster.getNodes(NodeRole.STORAGE).stream()
        .filter(node -> !node.isRunning())
        .forEach(SimulatedNode::start);
    runUntil(() -> cluster.findHealthProblem() == null);
    assertThat(kafka.appendRecord(partition, kafka.createRecord("key", "last"))).isEqualTo(101);
    assertThat(
            scenario
                .getLeader(shardId)
                .getReplica(shardId)
                .getSkippedOffsets()
                .countRecords(0, 102))
        .as("the records that a later leader counts")
        .isEqualTo(3);
  }

  private List<UnreadRecords> listUnreadRecords() {
    return cluster.getMetadata().getReaders().listUnreadRecords(UnreadTotal.Cause.GROUP_REMOVED);
  }
}

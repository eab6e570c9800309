package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.replication.Replica;
import io.onelog.simulation.client.kafka.ScriptedTransactions;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Aborted records stay hidden once only the object store holds them. */
@Execution(ExecutionMode.CONCURRENT)
class TieredTransactionTest extends TieringFixture {
  private static final List<NodeRole> STORAGE = List.of(NodeRole.STORAGE);
  private static final List<NodeRole> VOTER = List.of(NodeRole.CONTROLLER, NodeRole.GATEWAY);
  private static final TopicPartition PARTITION = new TopicPartition("archive", 0);

  private final ScriptedTransactions producer =
      new ScriptedTransactions(cluster, kafka, PARTITION, "archiver");
  private final List<String> committedValues = new ArrayList<>();

  TieredTransactionTest() {
    super(
        new ClusterShape(
            List.of(STORAGE, STORAGE, STORAGE, VOTER, VOTER, VOTER),
            1,
            1,
            0,
            ClusterShape.createFixedShape().tuning()));
  }

  @BeforeEach
  void evictTransactions() {
    kafka.createTopic(PARTITION.topic(), 0, Map.of("local.retention.ms", "0"));
    scenario.simulation.recover();
    for (int index = 0; index < 100; index++) {
      String value = index + "x".repeat(1_000);
      producer.appendRecord("key", value);
      producer.endTransaction(index % 2 == 0);
      committedValues.addAll(index % 2 == 0 ? List.of(value) : List.of());
    }
    runUntil(() -> getReplica(0).getLocalStartOffset() > 100);
  }

  @Test
  void shouldHideAbortedRecordsOnRebuiltReplicas() {
    for (SimulatedNode node : cluster.getNodes(NodeRole.STORAGE)) {
      node.getProcess().crash();
      node.getHost().getDisk().erase();
      node.recordDataLoss();
      scenario.simulation.recover();
    }

    assertThat(producer.readCommittedValues(0)).isEqualTo(committedValues);
  }

  @Test
  void shouldHideAbortedRecordsAfterLossOfEverySnapshot() {
    List<Integer> lostIds = List.of(1, 2);
    String shardName = "/" + cluster.getShardId(PARTITION) + "-";
    cluster.getNodes(NodeRole.STORAGE).forEach(node -> node.getProcess().crash());
    lostIds.forEach(nodeId -> cluster.findNode(nodeId).getHost().getDisk().erase());
    SimulatedDisk disk = cluster.findNode(0).getHost().getDisk();
    List<String> paths =
        disk.listFiles().stream()
            .filter(path -> path.contains(shardName) && path.endsWith(".snapshot"))
            .toList();
    assertThat(paths).isNotEmpty();
    paths.forEach(path -> disk.flipBit(path, 0));
    cluster.getNodes(NodeRole.STORAGE).forEach(SimulatedNode::start);
    scenario.simulator.runFor(Duration.ofSeconds(15));

    cluster.findNode(3).submitCommand(new Command.AcceptLastCopyDamage(lostIds), _ -> {});
    cluster.findNode(3).submitCommand(new Command.AcceptDataLoss(lostIds), _ -> {});
    runUntil(() -> cluster.findHealthProblem() == null);

    assertThat(producer.readCommittedValues(0)).isEqualTo(committedValues);
  }

  @Test
  void shouldAbortOpenTransactionInRestoredCluster() {
    producer.appendRecord("key", "open");
    kafka.appendRecord(PARTITION, kafka.createRecord("key", "plain"));
    committedValues.add("plain");
    scenario.simulator.runFor(Duration.ofSeconds(4));

    RestoredCluster restored = new RestoredCluster(cluster);
    restored.prepareVoters(false);
    restored.startNodes();
    ScriptedTransactions restarted =
        new ScriptedTransactions(restored.cluster, restored.kafka, PARTITION, "archiver");
    restarted.appendRecord("key", "new");
    restarted.endTransaction(true);
    committedValues.add("new");

    assertThat(restarted.readCommittedValues(0)).isEqualTo(committedValues);
  }

  private Replica getReplica(int nodeId) {
    return requireNonNull(cluster.findNode(nodeId).getReplica(cluster.getShardId(PARTITION)));
  }
}

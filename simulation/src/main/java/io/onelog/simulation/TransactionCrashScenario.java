package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.simulation.client.kafka.ScriptedTransactions;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import io.onelog.stream.protocol.TransactionCheck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.TopicPartition;

/**
 * Nothing is confirmed of a transaction before it is replicated. Random faults rarely meet the
 * millisecond between an append and its commit, so this scenario extends that time: the coordinator
 * or the partition's leader cannot reach its followers during one step, and then crashes.
 */
final class TransactionCrashScenario extends FocusedScenario {
  /** The coordinator's shard and the partition then have no node in common. */
  static final int STORAGE_NODE_COUNT = 6;

  private static final String TRANSACTIONAL_ID = "biller";
  private static final int TRANSACTION_COUNT = 5;

  /** Longer than a coordinator takes to log that it has completed a transaction. */
  private static final Duration CRASH_DELAY = Duration.ofMillis(400);

  TransactionCrashScenario(Simulation simulation) {
    super("transaction-crash", simulation);
  }

  @Override
  void runSteps() {
    executeCommand(new Command.SetBalancing(false));
    executeCommand(new Command.CreateTransactionStream());
    simulation.recover();
    ShardId coordinatorShardId =
        requireNonNull(
            TransactionCheck.findCoordinatorShard(cluster.getMetadata(), TRANSACTIONAL_ID));
    List<Integer> otherIds =
        cluster.getNodes(NodeRole.STORAGE).stream()
            .map(SimulatedNode::getId)
            .filter(id -> !getShard(coordinatorShardId).replicas().contains(id))
            .toList();
    TopicPartition partition = createStream("bills", UnaryOperator.identity(), otherIds);
    ScriptedTransactions producer =
        new ScriptedTransactions(cluster, kafka, partition, TRANSACTIONAL_ID);
    List<String> committedValues = new ArrayList<>();
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      ShardId shardId = random.nextBoolean() ? coordinatorShardId : cluster.getShardId(partition);
      String value = createValue();
      boolean isCommit = random.nextInt(4) > 0;
      if (random.nextInt(4) == 0) {
        crashLeaderDuringStep(shardId, () -> producer.appendRecord("key", value));
        producer.endTransaction(isCommit);
      } else {
        producer.appendRecord("key", value);
        crashLeaderDuringStep(shardId, () -> producer.endTransaction(isCommit));
      }
      // The successor aborts a transaction that its coordinator still takes for open.
      producer.restartProducer();
      if (isCommit) {
        committedValues.add(value);
      }
      List<String> values = producer.readCommittedValues(0);
      require(
          committedValues.containsAll(values), "aborted read after the crash in shard " + shardId);
      require(values.equals(committedValues), "lost commit after the crash in shard " + shardId);
    }
  }

  private void crashLeaderDuringStep(ShardId shardId, Runnable step) {
    waitForWritableLeader(shardId);
    ShardInfo shard = getShard(shardId);
    SimulatedNode leader = requireNonNull(cluster.findNode(shard.leaderId()));
    for (int nodeId : shard.replicas()) {
      if (nodeId != leader.getId()) {
        simulator
            .getNetwork()
            .blockLink(leader.getHost().getName(), ClusterShape.getHostName(nodeId));
      }
    }
    simulator.schedule(CRASH_DELAY, () -> faults.injectFault(Fault.CRASH, leader));
    step.run();
    waitUntil(
        () ->
            !leader.isRunning()
                && getShard(shardId).hasLeader()
                && getShard(shardId).leaderId() != leader.getId(),
        () -> "shard " + shardId + " has no new leader");
    simulator.getNetwork().heal();
    faults.runNode(leader);
    simulation.recover();
  }

  private ShardInfo getShard(ShardId shardId) {
    return requireNonNull(cluster.getMetadata().getShard(shardId));
  }
}

package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.UnreadRecords;
import io.onelog.metadata.UnreadTotal;
import io.onelog.replication.Replica;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/** The controller counts each record that a group loses once, through any failure of the nodes. */
final class UnreadReportScenario extends FocusedScenario {
  private static final List<Fault> LEADER_FAULTS =
      List.of(
          Fault.CRASH,
          Fault.QUICK_RESTART,
          Fault.BRIEF_PAUSE,
          Fault.GRACEFUL_STOP,
          Fault.NODE_ISOLATION);

  UnreadReportScenario(Simulation simulation) {
    super("unread-reports", simulation);
  }

  @Override
  void runSteps() {
    int expiredCount = deleteRecordsWithoutController(expireRecordsAsLeaderFails());
    TopicPartition partition = createStream("invoices");
    String topic = partition.topic();
    int committedOffset = random.nextInt(10);
    int startOffset = committedOffset + random.nextInt(1, 10);
    int lastCommittedOffset = startOffset + random.nextInt(10);
    int endOffset = lastCommittedOffset + random.nextInt(1, 10);
    appendValues(partition, endOffset - 1);
    kafka.commitOffset(topic, committedOffset);
    simulator.runFor(SETTLE_DURATION);
    kafka.deleteRecords(topic, startOffset);
    waitForTotal(UnreadTotal.Cause.RECORDS_DELETED, expiredCount + startOffset - committedOffset);

    // The followers do not know of the last record's commit when its leader fails.
    kafka.commitOffset(topic, lastCommittedOffset);
    appendValues(partition, 1);
    SimulatedNode leader = requireNonNull(cluster.findNode(kafka.getLeaderId(topic)));
    SimulatedNode gateway = cluster.getNodes(NodeRole.GATEWAY).getFirst();
    gateway.submitCommand(new Command.DeleteGroup(ScriptedKafkaClient.GROUP_ID), _ -> {});
    simulator.runFor(Draws.drawDuration(random, Duration.ofNanos(1_000), Duration.ofMillis(20)));
    faults.injectFault(Draws.drawElement(random, LEADER_FAULTS), leader);
    simulator.runFor(SETTLE_DURATION);
    simulation.recover();
    waitForTotal(UnreadTotal.Cause.GROUP_REMOVED, endOffset - lastCommittedOffset);

    stopNodes(cluster.getNodes());
    simulation.recover();
    waitForTotal(UnreadTotal.Cause.RECORDS_DELETED, expiredCount + startOffset - committedOffset);
    waitForTotal(UnreadTotal.Cause.GROUP_REMOVED, endOffset - lastCommittedOffset);
  }

  /** Returns the number of records that retention has deleted unread. */
  private int expireRecordsAsLeaderFails() {
    TopicPartition partition = createStream("receipts");
    ShardId shardId = cluster.getShardId(partition);
    int unreadCount = random.nextInt(1, 10);
    appendValues(partition, unreadCount);
    kafka.commitOffset(partition.topic(), 0);
    StreamConfig config =
        requireNonNull(cluster.getMetadata().getStream(shardId.streamId())).config();
    SimulatedNode leader = requireNonNull(cluster.findNode(kafka.getLeaderId(partition.topic())));
    leader.submitCommand(
        new Command.UpdateStreamConfig(
            shardId.streamId(), config, config.withRetentionMs(1_000).withDeleteUnread(true)),
        _ -> {});
    simulator.runUntil(
        () -> requireNonNull(leader.getReplica(shardId)).getLogStartOffset() > 0,
        Duration.ofMinutes(1));
    faults.injectFault(Draws.drawElement(random, LEADER_FAULTS), leader);
    simulator.runFor(SETTLE_DURATION);
    simulation.recover();
    waitForTotal(UnreadTotal.Cause.RECORDS_DELETED, unreadCount);
    return unreadCount;
  }

  /** Returns {@code earlierCount} plus the number of records that it has deleted unread. */
  private int deleteRecordsWithoutController(int earlierCount) {
    TopicPartition partition = createStream("orders");
    int unreadCount = random.nextInt(2, 10);
    appendValues(partition, unreadCount);
    kafka.commitOffset(partition.topic(), 0);
    simulator.runFor(SETTLE_DURATION);
    SimulatedNode leader = requireNonNull(cluster.findNode(kafka.getLeaderId(partition.topic())));
    Replica replica = requireNonNull(leader.getReplica(cluster.getShardId(partition)));
    stopNodes(cluster.getNodes(NodeRole.CONTROLLER));
    simulator.runFor(SETTLE_DURATION);
    for (long offset : List.of(1L, (long) unreadCount)) {
      replica.advanceLogStart(offset, _ -> {});
      simulator.runUntil(() -> replica.getLogStartOffset() == offset, Duration.ofMinutes(1));
    }
    stopNodes(List.of(leader));
    simulation.recover();
    waitForTotal(UnreadTotal.Cause.RECORDS_DELETED, earlierCount + unreadCount);
    return earlierCount + unreadCount;
  }

  private void waitForTotal(UnreadTotal.Cause cause, long expectedCount) {
    Supplier<List<UnreadRecords>> totals =
        () -> cluster.getMetadata().getReaders().listUnreadRecords(cause);
    waitUntil(
        () -> totals.get().stream().mapToLong(UnreadRecords::recordCount).sum() == expectedCount,
        () -> cause + " has " + totals.get() + ", expectedCount=" + expectedCount);
  }
}

package io.onelog.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.simulation.client.kafka.ScriptedTransactions;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;

/**
 * An accepted loss of any one entry of a transaction, its marker included, neither shows an aborted
 * record nor hides the producer's other transactions.
 */
final class TransactionLossScenario extends FocusedScenario {
  TransactionLossScenario(Simulation simulation) {
    super("transaction-loss", simulation);
  }

  /** Half of the seeds list no aborted transaction, and so search for the markers. */
  static ClusterShape drawShape(RandomGenerator random) {
    ClusterShape shape = ClusterShape.createFixedShape();
    SortedMap<String, String> tuning = new TreeMap<>(shape.tuning());
    tuning.put(
        "stream.shards.max_aborted_transaction_count", Draws.drawValue(random, 0, 1_024) + "");
    // Each chunk that bypasses the write-ahead log would become a segment, and so end a read.
    tuning.put("replication.limits.bulk_write_bytes", "16KiB");
    tuning.put("storage.segment_bytes", "32KiB");
    return new ClusterShape(shape.nodeRoles(), 1, 1, 0, tuning);
  }

  @Override
  void runSteps() {
    TopicPartition partition = createStream("archive");
    ShardId shardId = cluster.getShardId(partition);
    ScriptedTransactions producer = new ScriptedTransactions(cluster, kafka, partition, "archiver");
    List<String> committedValues = new ArrayList<>();
    List<List<String>> transactions = new ArrayList<>();
    NavigableMap<Long, Integer> transactionIndexesByFirstOffset = new TreeMap<>();
    for (int index = 0; index < 8; index++) {
      List<String> values = List.of(createValue(), createValue());
      transactionIndexesByFirstOffset.put(producer.appendRecord("key", values.getFirst()), index);
      producer.appendRecord("key", values.getLast());
      boolean isCommit = index % 2 == 1;
      producer.endTransaction(isCommit);
      transactions.add(values);
      committedValues.addAll(isCommit ? values : List.of());
    }
    // Each transaction has two records and a marker, each in its own entry.
    // Half of the seeds lose an abort marker, which is the last entry of an even transaction.
    long damagedOffset =
        random.nextBoolean()
            ? 6L * random.nextInt(transactions.size() / 2) + 2
            : random.nextInt(3 * (transactions.size() - 1));
    List<String> damagedValues =
        transactions.get(transactionIndexesByFirstOffset.floorEntry(damagedOffset).getValue());
    forceCheckpoint("filler");
    List<String> damagedBatches = new ArrayList<>();
    waitForWritableLeader(shardId)
        .readRecords(damagedOffset, 1, IoClass.HISTORICAL, new BatchCopier(damagedBatches));
    waitUntil(() -> !damagedBatches.isEmpty(), () -> "offset=" + damagedOffset + " cannot be read");
    for (SimulatedNode node : cluster.getNodes(NodeRole.STORAGE)) {
      stopNodes(List.of(node));
      faults.runNode(node);
      simulation.recover();
    }
    for (SimulatedNode node : cluster.getNodes(NodeRole.STORAGE)) {
      damageSegment(node, shardId, damagedBatches.getFirst());
    }
    Replica leader = waitForWritableLeader(shardId);
    kafka.readValues(partition, damagedOffset);
    waitUntil(
        () -> !leader.listUnreadableSpans().isEmpty(),
        () -> "no span is reported for offset=" + damagedOffset);
    leader.acceptSpanLoss(leader.listUnreadableSpans(), List.of());
    simulator.runFor(SETTLE_DURATION);
    simulation.recover();

    Runnable check =
        () -> {
          List<String> values =
              producer.readCommittedValues(kafka.readStartOffset(partition.topic()));
          require(
              committedValues.containsAll(values),
              "aborted read after the loss of offset=" + damagedOffset);
          require(
              committedValues.stream()
                  .allMatch(value -> values.contains(value) || damagedValues.contains(value)),
              "lost commit after the loss of offset=" + damagedOffset);
        };
    check.run();
    // On a repaired replica, every read ends at the damaged bytes. Only a rebuilt one has the
    // placeholder between its neighbors. Its source gets the placeholder by a repair.
    SimulatedNode rebuilt = faults.getDataLossTarget();
    int firstLeaderId = cluster.getMetadata().getLeaderId(shardId);
    executeCommand(new Command.SetBalancing(false));
    electLeader(shardId, id -> id != firstLeaderId && id != rebuilt.getId());
    check.run();
    faults.injectFault(Fault.ERASED_DISK, rebuilt);
    faults.runNode(rebuilt);
    simulation.recover();
    forceCheckpoint("second-filler");
    electLeader(shardId, id -> id == rebuilt.getId());
    check.run();
  }

  private void electLeader(ShardId shardId, IntPredicate isEligible) {
    List<Integer> replicas =
        requireNonNull(cluster.getMetadata().getShard(shardId)).replicas().stream()
            .sorted(Comparator.comparing(id -> !isEligible.test(id)))
            .toList();
    executeCommand(new Command.MoveShard(shardId, replicas));
    waitUntil(
        () -> cluster.getMetadata().getLeaderId(shardId) == replicas.getFirst(),
        () -> "node " + replicas.getFirst() + " does not lead shard " + shardId);
    waitForWritableLeader(shardId);
  }

  private record BatchCopier(List<String> target) implements ReadListener {
    @Override
    public boolean visitEntry(Entry entry) {
      target.add(ISO_8859_1.decode(entry.sliceRecords()).toString());
      return false;
    }

    @Override
    public void onReadCompleted(long nextOffset) {}

    @Override
    public void onReadFailed() {}
  }
}

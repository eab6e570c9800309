package io.onelog.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.testing.SimulatedReplicationCluster;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import io.onelog.replication.testing.SimulatedReplicationCluster.StorageNode;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.storage.IoClass;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.SimulatedHost;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** A started cluster of {@link HashingStateMachine}s, with the steps that the scenarios share. */
final class TestCluster {
  /** The shard that the scenarios write to. */
  static final ShardId SHARD = new ShardId(1, 0);

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Simulator simulator;
  private final SimulatedReplicationCluster cluster;
  private final SortedMap<ShardId, History> histories = new TreeMap<>();
  private RetentionGuard retentionGuard = RetentionGuard.NONE;
  private long nextValue = 1;

  TestCluster(Options options) {
    this(1, options);
  }

  TestCluster(long seed, Options options) {
    this(seed, options, 0);
  }

  TestCluster(long seed, Options options, int shardLoopCount) {
    simulator = new Simulator(seed);
    cluster =
        new SimulatedReplicationCluster(
            simulator,
            options,
            shardLoopCount,
            (_, loops) -> loops.forEach(this::startReplication));
    cluster.start();
  }

  static Options createOptions(int commitQuorum) {
    return Options.DEFAULT.withSettings(Options.DEFAULT.settings().withCommitQuorum(commitQuorum));
  }

  Simulator getSimulator() {
    return simulator;
  }

  SimulatedReplicationCluster getCluster() {
    return cluster;
  }

  StorageNode getNode(int nodeId) {
    return cluster.getNode(nodeId);
  }

  SimulatedHost getHost(int nodeId) {
    return simulator.getHost("node" + nodeId);
  }

  History getHistory(ShardId shardId) {
    return histories.computeIfAbsent(shardId, _ -> new History());
  }

  long getAcknowledgedCount() {
    return getHistory(SHARD).getAcknowledgedValues().size();
  }

  ShardInfo getShard() {
    return cluster.getShard(SHARD);
  }

  int getLeaderId() {
    return getShard().leaderId();
  }

  List<Integer> getFollowerIds() {
    return getShard().replicas().stream().filter(nodeId -> nodeId != getLeaderId()).toList();
  }

  Replica getReplica(int nodeId) {
    return requireNonNull(cluster.getShardLoop(nodeId, SHARD).replication().getReplica(SHARD));
  }

  /** Returns the ready leaders on all shard loops of {@code nodeId}. */
  List<Replica> listLeaders(int nodeId) {
    return cluster.getShardLoops(nodeId).stream()
        .flatMap(loop -> loop.replication().getReplicas().stream())
        .filter(Replica::isLeader)
        .toList();
  }

  HashingStateMachine getStateMachine(int nodeId) {
    return (HashingStateMachine) getReplica(nodeId).getStateMachine();
  }

  long getEventCount(int nodeId, ReplicationEvent event) {
    return (long) getNode(nodeId).getEnvironment().metrics().counter(event.getMeterName()).count();
  }

  void setRetentionGuard(RetentionGuard guard) {
    retentionGuard = guard;
  }

  void runFor(Duration duration) {
    simulator.runFor(duration);
  }

  void runUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, TIMEOUT);
  }

  void crashNode(int nodeId) {
    cluster.getMetadataCluster().getNode(nodeId).process().crash();
  }

  void blockLink(int sourceId, int targetId) {
    simulator.getNetwork().blockLink(getHost(sourceId).getName(), getHost(targetId).getName());
  }

  /** Blocks all traffic between {@code nodeId} and each of {@code otherIds}. */
  void partitionNode(int nodeId, List<Integer> otherIds) {
    List<String> otherHosts = otherIds.stream().map(id -> getHost(id).getName()).toList();
    simulator.getNetwork().partition(List.of(getHost(nodeId).getName()), otherHosts);
  }

  void isolateNode(int nodeId) {
    partitionNode(nodeId, IntStream.range(0, 6).filter(id -> id != nodeId).boxed().toList());
  }

  /** Inverts one bit in the middle of each of the shard's files that end in {@code suffix}. */
  void damageFiles(int nodeId, String suffix, int maxFileCount) {
    SimulatedDisk disk = getHost(nodeId).getDisk();
    List<String> paths = listFiles(nodeId, suffix);
    assertThat(paths).isNotEmpty();
    paths.stream()
        .limit(maxFileCount)
        .forEach(path -> disk.flipBit(path, 4L * disk.getFileSize(path)));
  }

  List<String> listFiles(int nodeId, String suffix) {
    return getHost(nodeId).getDisk().listFiles().stream()
        .filter(path -> path.contains("/" + SHARD + "-") && path.endsWith(suffix))
        .toList();
  }

  boolean tryWrite(Replica replica) {
    return ((HashingStateMachine) replica.getStateMachine()).tryWrite(nextValue++);
  }

  boolean tryDeferrableWrite(Replica replica) {
    return ((HashingStateMachine) replica.getStateMachine())
        .tryWrite(nextValue++, () -> replica.requestDeferredFlush(Long.MAX_VALUE));
  }

  boolean tryBulkWrite(Replica replica) {
    return ((HashingStateMachine) replica.getStateMachine())
        .tryWrite(nextValue++, replica::requestBulkFlush);
  }

  boolean tryPeriodicWrite(Replica replica) {
    return ((HashingStateMachine) replica.getStateMachine())
        .tryWrite(nextValue++, () -> replica.requestPeriodicFlush(Long.MAX_VALUE));
  }

  Replica waitForWritableLeader() {
    runUntil(
        () -> {
          Replica leader = cluster.findLeader(SHARD);
          return leader != null && leader.isWritable();
        });
    return requireNonNull(cluster.findLeader(SHARD));
  }

  /** Writes {@code batchCount} entries of ten records, and waits for the commit of each. */
  void writeBatches(int batchCount) {
    for (int batch = 0; batch < batchCount; batch++) {
      Replica leader = waitForWritableLeader();
      for (int i = 0; i < 10; i++) {
        assertThat(tryWrite(leader)).isTrue();
      }
      long endOffset = ((HashingStateMachine) leader.getStateMachine()).getRecordCount();
      runUntil(
          () -> getHistory(SHARD).getAcknowledgedEndOffset() == endOffset || !leader.isLeader());
    }
  }

  /** Reads everything that {@code replica} retains and knows committed, by offset. */
  NavigableMap<Long, Long> readCommittedValues(Replica replica) {
    NavigableMap<Long, Long> values = new TreeMap<>();
    long endOffset = replica.getCommitOffset();
    long offset = 0;
    long deadlineNanos = simulator.getNowNanos() + 4 * TIMEOUT.toNanos();
    while (Math.max(offset, replica.getLogStartOffset()) < endOffset) {
      assertThat(simulator.getNowNanos()).as("time of offset %d", offset).isLessThan(deadlineNanos);
      offset = Math.max(offset, replica.getLogStartOffset());
      offset = Math.max(offset, readOnce(replica, offset, values));
    }
    return values;
  }

  /** Reads into {@code values}, and returns the next offset or -1 if the read failed. */
  long readOnce(Replica replica, long offset, NavigableMap<Long, Long> values) {
    List<Long> nextOffsets = new ArrayList<>();
    replica.readRecords(
        offset,
        16 * 1024,
        IoClass.HISTORICAL,
        new ReadListener() {
          @Override
          public boolean visitEntry(Entry entry) {
            if (entry.getType() == EntryType.LOST) {
              return true;
            }
            long recordOffset = entry.getBaseOffset();
            for (long value : HashingStateMachine.readValues(entry)) {
              values.put(recordOffset++, value);
            }
            return true;
          }

          @Override
          public void onReadCompleted(long nextOffset) {
            nextOffsets.add(nextOffset);
          }

          @Override
          public void onReadFailed() {
            nextOffsets.add(-1L);
          }
        });
    runUntil(() -> !nextOffsets.isEmpty());
    return nextOffsets.getFirst();
  }

  /** Waits for recovery, and checks that every replica has every acknowledged, retained record. */
  void verifyConvergence() {
    cluster.waitUntilHealthy();
    for (ShardId shardId : List.copyOf(histories.keySet())) {
      History history = getHistory(shardId);
      for (StorageNode node : cluster.getRunningNodes()) {
        if (!cluster.getShard(shardId).replicas().contains(node.id())) {
          continue;
        }
        Replica replica =
            requireNonNull(
                cluster.getShardLoop(node.id(), shardId).replication().getReplica(shardId));
        HashingStateMachine stateMachine = (HashingStateMachine) replica.getStateMachine();
        runUntil(
            () ->
                replica.getCommitOffset() >= history.getAcknowledgedEndOffset()
                    && replica.getCommitOffset() == replica.getEndOffset()
                    && stateMachine.getRecordCount() == replica.getEndOffset());
        NavigableMap<Long, Long> values = readCommittedValues(replica);
        history
            .getAcknowledgedValues()
            .tailMap(replica.getLogStartOffset())
            .forEach((offset, value) -> assertThat(values.get(offset)).isEqualTo(value));
      }
    }
  }

  private void startReplication(StorageNode node) {
    node.replication()
        .start(
            (replica, stream) ->
                new HashingStateMachine(replica, getHistory(replica.getShardId()), node.loop()),
            new RetentionGuard() {
              @Override
              public void limitLogStart(ShardId shardId, long offset, LongConsumer callback) {
                retentionGuard.limitLogStart(shardId, offset, callback);
              }

              @Override
              public List<RetentionGuard.Reader> listReaders(ShardId shardId) {
                return retentionGuard.listReaders(shardId);
              }
            });
  }
}

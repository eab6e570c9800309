package io.onelog.simulation;

import static io.onelog.simulation.fault.Fault.NODE_ISOLATION;
import static io.onelog.simulation.fault.Fault.POWER_LOSS_EVERYWHERE;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.Replica;
import io.onelog.simulation.client.kafka.StandaloneConsumer;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.SimulatedObjectStore.Fault;
import io.onelog.tiering.layout.ObjectName;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No failure of the store, a node or a disk loses a record or delays an acknowledgment. */
@Execution(ExecutionMode.CONCURRENT)
class TieringFaultsTest extends TieringFixture {
  TieringFaultsTest() {
    super(ClusterShape.createFixedShape());
  }

  @Test
  void shouldServeNewGroupFromStoreAfterPowerLoss() {
    evictRecords();

    scenario.faults.injectFault(POWER_LOSS_EVERYWHERE, cluster.getNodes().getFirst());
    scenario.simulation.recover();

    assertThat(kafka.readStartOffset(ClusterShape.READINGS)).isZero();
    finishWithNewGroup();
    assertThat(scenario.getCount("onelog.tiering.read.bytes")).isPositive();
    assertThat(listKeys()).anyMatch(key -> key.endsWith(".manifest"));
  }

  @Test
  void shouldUploadEachRecordOnce() {
    scenario.runLoad(LOAD_DURATION);
    waitForUploads();

    long offset = 0;
    for (ObjectName name :
        listKeys().stream().map(ObjectName::parseKey).filter(name -> !name.isManifest()).toList()) {
      assertThat(name.baseOffset()).isEqualTo(offset);
      offset = name.endOffset();
    }
    assertThat(offset).isEqualTo(getLeader().getCommitOffset());
    long lastIndex = getLeader().getLastIndex();
    scenario.simulator.runFor(TIMEOUT);
    assertThat(getLeader().getLastIndex()).as("entries of an idle shard").isEqualTo(lastIndex);
  }

  @ParameterizedTest
  @EnumSource
  void shouldAcknowledgeAndKeepRecordsOnDiskWhileStoreFails(Fault fault) {
    changeSetting("local.retention.ms", "0");
    store.setFaultProbability(fault, 1);

    scenario.runLoad(LOAD_DURATION.multipliedBy(3));

    assertThat(scenario.simulation.findSlowRequest()).isNull();
    assertThat(listReplicas())
        .allMatch(
            replica ->
                replica.getLocalStartOffset() == 0 && replica.getRemoteIndex().ranges().isEmpty());
    store.clearFaults();
    waitForEviction();
    finishWithNewGroup();
  }

  @Test
  void shouldLetReadersWaitWhileStoreIsDown() {
    evictRecords();
    store.setFaultProbability(Fault.REFUSED, 1);
    StandaloneConsumer consumer =
        new StandaloneConsumer(
            scenario.simulation.getWorkload().createContext("replay"),
            Set.of(FixedScenario.READINGS));

    scenario.runLoad(LOAD_DURATION);
    assertThat(consumer.getPositions().getOrDefault(FixedScenario.READINGS, 0L)).isZero();
    assertThat(scenario.simulation.findSlowRequest()).isNull();
    store.clearFaults();

    runUntil(
        () ->
            consumer.getPositions().getOrDefault(FixedScenario.READINGS, 0L)
                == getLeader().getCommitOffset());
    scenario.finishExactlyOnce();
  }

  @Test
  void shouldFreeFullDisksWhenStoreReturns() {
    store.setFaultProbability(Fault.REFUSED, 1);
    for (SimulatedNode node : cluster.getNodes(NodeRole.STORAGE)) {
      SimulatedDisk disk = node.getHost().getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + (512 << 10));
    }
    for (int count = 0; count < 60 && getLeader().isAvailableForWrites(); count++) {
      scenario.runLoad(Duration.ofSeconds(1));
    }
    assertThat(getLeader().isAvailableForWrites()).isFalse();

    store.clearFaults();

    runUntil(
        () ->
            cluster.getMetadata().getLeaderId(shardId) != ShardInfo.NO_NODE
                && getLeader().isAvailableForWrites()
                && getLeader().getLocalStartOffset() > 0);
    finishWithNewGroup();
  }

  @Test
  void shouldFreeFullFollowerThatHasLeftIsrBeforeUploads() {
    store.setFaultProbability(Fault.REFUSED, 1);
    SimulatedNode follower = listFollowers().getFirst();
    limitFreeBytes(follower, 512 << 10);
    for (int count = 0; count < 60 && isInIsr(follower); count++) {
      scenario.runLoad(Duration.ofSeconds(1));
    }
    assertThat(isInIsr(follower)).isFalse();
    scenario.runLoad(Duration.ofSeconds(1));

    store.clearFaults();

    runUntil(() -> isInIsr(follower));
    assertThat(follower.getReplica(shardId).getLocalStartOffset()).isPositive();
    follower.getHost().getDisk().setCapacityBytes(Long.MAX_VALUE);
    finishWithNewGroup();
  }

  @ParameterizedTest
  @CsvSource({"48,false", "48,true", "12,false"})
  void shouldKeepFollowerReadableThatStaysFullAfterSnapshot(
      int freeKib, boolean isLeaderLogEvicted) {
    SimulatedNode follower = fillFollowerDuringUploads(freeKib << 10, isLeaderLogEvicted);

    Replica replica = follower.getReplica(shardId);
    assertThat(replica.getLocalStartOffset()).isPositive();
    assertThat(replica.canServeStaleReads() || replica.canServeReads()).isTrue();
  }

  @Test
  void shouldFreeFollowerWithoutSpaceForSnapshot() {
    SimulatedNode follower = fillFollowerDuringUploads(0, false);

    Replica replica = follower.getReplica(shardId);
    assertThat(replica.canServeStaleReads()).isTrue();
    expectFailure(
        "follower-without-reserve-stays-full",
        () -> assertThat(replica.getLocalStartOffset()).isPositive());
  }

  /** Other files take the space that the returned follower frees. */
  private SimulatedNode fillFollowerDuringUploads(long freeBytes, boolean isLeaderLogEvicted) {
    store.setFaultProbability(Fault.REFUSED, 1);
    scenario.runLoad(Duration.ofSeconds(2));
    SimulatedNode follower = listFollowers().getFirst();
    for (int count = 0; count < 40; count++) {
      limitFreeBytes(follower, freeBytes);
      scenario.runLoad(Duration.ofMillis(250));
    }
    assertThat(isInIsr(follower)).isFalse();
    if (isLeaderLogEvicted) {
      follower.getProcess().crash();
      store.clearFaults();
      changeSetting("local.retention.ms", "0");
      runUntil(() -> getLeader().getLocalStartOffset() == getLeader().getCommitOffset());
      follower.start();
    }
    store.clearFaults();
    for (int count = 0; count < 3000; count++) {
      limitFreeBytes(follower, freeBytes);
      scenario.simulator.runFor(Duration.ofMillis(10));
    }
    return follower;
  }

  @Test
  void shouldEvictOpenSegmentsOfFullFollowers() {
    scenario.runLoad(LOAD_DURATION);
    waitForUploads();
    List<SimulatedNode> followers = listFollowers();

    // Other shards take the space that an eviction frees.
    for (int count = 0; count < 60; count++) {
      followers.forEach(follower -> limitFreeBytes(follower, 48 << 10));
      scenario.simulator.runFor(Duration.ofMillis(250));
    }

    assertThat(followers)
        .map(follower -> follower.getReplica(shardId).getLocalStartOffset())
        .containsOnly(getLeader().getCommitOffset());
  }

  @Test
  void shouldRebuildReplicaWithoutUploadedEntriesAndContinueItsUploads() {
    changeSetting("local.retention.ms", "-1");
    scenario.runLoad(LOAD_DURATION.multipliedBy(2));
    SimulatedNode node = scenario.getLeader(shardId);
    long endOffset = getLeader().getCommitOffset();

    node.getProcess().crash();
    node.getHost().getDisk().erase();
    node.recordDataLoss();
    scenario.simulation.recover();
    runUntil(
        () -> cluster.getMetadata().getLeaderId(shardId) == node.getId() && getLeader().isLeader());

    assertThat(getLeader().getLocalStartOffset()).isGreaterThan(endOffset * 3 / 4);
    assertThat(listReplicas()).filteredOn(replica -> replica.getLocalStartOffset() == 0).hasSize(2);
    scenario.runLoad(LOAD_DURATION);
    finishWithNewGroup();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 400, 800})
  void shouldIgnoreUploadsAndDeletionsOfDeposedLeader(int delayMillis) {
    evictRecords();
    store.setMaxLatency(Duration.ofMillis(100));
    scenario.runLoad(Duration.ofSeconds(2).plusMillis(delayMillis));
    SimulatedNode deposed = scenario.getLeader(shardId);

    deposed.getProcess().pause();
    scenario.runLoad(LOAD_DURATION);
    assertThat(scenario.getLeader(shardId)).isNotSameAs(deposed);
    scenario.faults.injectFault(NODE_ISOLATION, deposed);
    deposed.getProcess().resume();
    scenario.runLoad(LOAD_DURATION);

    finishWithNewGroup();
  }

  @Test
  void shouldRepairFromStoreWhatNoReplicaCanRead() {
    scenario.runLoad(LOAD_DURATION);
    waitForUploads();

    for (SimulatedNode node : cluster.getNodes(NodeRole.STORAGE)) {
      node.getProcess().crash();
      SimulatedDisk disk = node.getHost().getDisk();
      String path =
          disk.listFiles().stream()
              .filter(file -> file.contains("/" + shardId + "-") && file.endsWith(".segment"))
              .findFirst()
              .orElseThrow();
      for (long position = 0; position < disk.getFileSize(path); position += 16) {
        disk.flipBit(path, Byte.SIZE * position);
      }
    }

    finishWithNewGroup();
    assertThat(scenario.getCount("onelog.replication.repairs")).isPositive();
  }

  private List<SimulatedNode> listFollowers() {
    return cluster.getNodes(NodeRole.STORAGE).stream()
        .filter(node -> node.getId() != cluster.getMetadata().getLeaderId(shardId))
        .toList();
  }

  private boolean isInIsr(SimulatedNode node) {
    return cluster.getMetadata().getShard(shardId).isr().contains(node.getId());
  }

  private static void limitFreeBytes(SimulatedNode node, long freeBytes) {
    SimulatedDisk disk = node.getHost().getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
  }
}

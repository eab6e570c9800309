package io.onelog.replication;

import static io.onelog.replication.TestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.NodeRole;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.storage.StorageConfig;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves of one shard between its three first nodes and two spare ones, with balancing off. */
class ReassignmentTest {
  private static final int CONTROLLER_ID = 3;
  private static final int SPARE_ID = 6;
  private static final int OTHER_SPARE_ID = 7;

  private TestCluster cluster;
  private int leaderId;
  private int stayingId;
  private int leavingId;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void shouldReplaceFollowerAndDeleteItsLog(int commitQuorum) {
    startCluster(commitQuorum);
    assertThat(cluster.listFiles(leavingId, "")).isNotEmpty();

    startMove(leaderId, stayingId, SPARE_ID);
    writeUntilMoveEnds();

    assertThat(cluster.getShard().isr()).containsExactlyInAnyOrder(leaderId, stayingId, SPARE_ID);
    cluster.runUntil(() -> cluster.listFiles(leavingId, "").isEmpty());
    assertThat(cluster.getNode(leavingId).store().getShardIds()).doesNotContain(SHARD);
    cluster.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void shouldHandOverBeforeReplacingLeader(int commitQuorum) {
    startCluster(commitQuorum);

    startMove(SPARE_ID, OTHER_SPARE_ID, stayingId);
    writeUntilMoveEnds();

    assertThat(cluster.getShard().replicas()).containsExactly(SPARE_ID, OTHER_SPARE_ID, stayingId);
    assertThat(cluster.getLeaderId()).isEqualTo(SPARE_ID);
    cluster.verifyConvergence();
  }

  @Test
  void shouldRequireThreeVotesFromIsrOfFour() {
    startCluster(2);
    startMove(SPARE_ID, stayingId, leavingId);
    cluster.runUntil(() -> cluster.getShard().isr().size() == 4);
    cluster.partitionNode(leaderId, List.of(stayingId, SPARE_ID));
    cluster.writeBatches(1);

    cluster.crashNode(leavingId);
    cluster.crashNode(leaderId);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getShard().hasLeader()).isFalse();

    cluster.getSimulator().getNetwork().heal();
    cluster.getCluster().startNode(leavingId);
    writeUntilMoveEnds();
    cluster.getCluster().startNode(leaderId);
    cluster.verifyConvergence();
  }

  @Test
  void shouldKeepLeavingReplicaWhileTargetMemberIsDead() {
    startCluster(2);
    cluster.crashNode(stayingId);

    startMove(leaderId, stayingId, SPARE_ID);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getShard().isr()).containsExactlyInAnyOrder(leaderId, leavingId, SPARE_ID);

    cluster.getCluster().startNode(stayingId);
    writeUntilMoveEnds();
    cluster.verifyConvergence();
  }

  @Test
  void shouldKeepWritingIfDestinationAndMemberStopWithLeases() {
    startCluster(2);
    executeCommand(Command.AcquireStopLease.createForced(stayingId));
    executeCommand(Command.AcquireStopLease.createForced(SPARE_ID));
    startMove(leaderId, stayingId, SPARE_ID);
    cluster.runFor(Duration.ofSeconds(20));

    cluster.crashNode(stayingId);
    cluster.crashNode(SPARE_ID);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.getShard().isr()).containsExactlyInAnyOrder(leaderId, leavingId);
    cluster.writeBatches(1);
    List.of(stayingId, SPARE_ID).forEach(cluster.getCluster()::startNode);
    writeUntilMoveEnds();
    cluster.verifyConvergence();
  }

  @Test
  void shouldDeleteLogOfNodeThatWasDeadDuringMove() {
    startCluster(2);
    cluster.crashNode(leavingId);
    startMove(leaderId, stayingId, SPARE_ID);
    writeUntilMoveEnds();

    cluster.getCluster().startNode(leavingId);

    cluster.runUntil(() -> cluster.listFiles(leavingId, "").isEmpty());
    assertThat(cluster.getEventCount(leavingId, ReplicationEvent.REPLICAS_DELETED)).isOne();
  }

  /** The node learns of its removal only after it has been added again and has rejoined the ISR. */
  @Test
  void shouldKeepLogOfReplicaThatHasReturnedBeforeSeeingItsRemoval() {
    startCluster(2);
    cluster.getCluster().delayMetadata(leavingId);
    startMove(leaderId, stayingId, SPARE_ID);
    writeUntilMoveEnds();
    startMove(leaderId, stayingId, leavingId);
    writeUntilMoveEnds();
    long lastIndex = cluster.getReplica(leavingId).getLastIndex();

    cluster.getCluster().deliverDelayedMetadata(leavingId);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getEventCount(leavingId, ReplicationEvent.REPLICAS_DELETED)).isZero();
    assertThat(cluster.getReplica(leavingId).getLastIndex()).isGreaterThanOrEqualTo(lastIndex);
    cluster.verifyConvergence();
  }

  @Test
  void shouldFinishMoveAcrossPowerLossOfEveryStorageNode() {
    startCluster(2);
    startMove(SPARE_ID, stayingId, leavingId);
    List<Integer> nodeIds = cluster.getShard().replicas();
    cluster.runUntil(() -> cluster.getShard().isr().size() == 4);

    nodeIds.forEach(nodeId -> cluster.getHost(nodeId).losePower());
    nodeIds.forEach(cluster.getCluster()::startNode);

    writeUntilMoveEnds();
    cluster.verifyConvergence();
  }

  /** Covers each position of the new replica in the target, whose first node is to lead. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 2", "false, 0", "false, 2"})
  void shouldFinishMoveWhileEveryOldReplicaHasFullDisk(boolean isLeaderLeaving, int spareIndex) {
    startCluster(2);
    cluster.runFor(Duration.ofSeconds(1));
    for (int nodeId : cluster.getShard().replicas()) {
      SimulatedDisk disk = cluster.getHost(nodeId).getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + StorageConfig.SMALL.minFreeBytes() - 1);
    }
    cluster.runFor(Duration.ofSeconds(5));
    // The responses tell the leader that the followers' disks are full.
    cluster.getReplica(leaderId).confirmLeadership(_ -> {});
    List<Integer> target =
        new ArrayList<>(List.of(stayingId, isLeaderLeaving ? leavingId : leaderId));
    target.add(spareIndex, SPARE_ID);

    startMove(target.toArray(Integer[]::new));
    cluster.runUntil(() -> cluster.getShard().move() == null);

    assertThat(cluster.getShard().isr()).containsExactlyInAnyOrderElementsOf(target);
    cluster.runUntil(() -> cluster.listFiles(isLeaderLeaving ? leaderId : leavingId, "").isEmpty());
  }

  private void startCluster(int commitQuorum) {
    cluster = new TestCluster(TestCluster.createOptions(commitQuorum).withSeparateController());
    executeCommand(new Command.SetBalancing(false));
    cluster.getCluster().startNode(SPARE_ID);
    cluster.getCluster().startNode(OTHER_SPARE_ID);
    cluster.writeBatches(300);
    cluster.runUntil(
        () -> cluster.getCluster().getMetadata().getLiveNodes(NodeRole.STORAGE).size() == 5);
    leaderId = cluster.getLeaderId();
    stayingId = cluster.getFollowerIds().getFirst();
    leavingId = cluster.getFollowerIds().getLast();
  }

  private void startMove(Integer... target) {
    executeCommand(new Command.MoveShard(SHARD, List.of(target)));
  }

  private void writeUntilMoveEnds() {
    for (int batchCount = 0; cluster.getShard().move() != null; batchCount++) {
      assertThat(batchCount).as("batches during %s", cluster.getShard()).isLessThan(300);
      cluster.writeBatches(1);
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  private void executeCommand(Command command) {
    assertThat(cluster.getCluster().getMetadataCluster().executeCommand(CONTROLLER_ID, command))
        .isEqualTo(CommandResult.OK);
  }
}

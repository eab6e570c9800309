package io.onelog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.testing.SimulatedReplicationCluster;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import io.onelog.replication.testing.SimulatedReplicationCluster.StorageNode;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Writes to every replica that believes it is writable while nodes, links and disks fail. Only one
 * node's disk loses synced data, as the durability promise allows, but it may do so repeatedly.
 */
final class FaultScenario {
  private static final int FAULT_COUNT = 25;
  private static final int NODE_COUNT = SimulatedReplicationCluster.STORAGE_NODE_IDS.size();
  private static final long RETENTION_BYTES = 48 * 1024;

  private enum Fault {
    CRASH,
    POWER_LOSS,
    POWER_LOSS_EVERYWHERE,
    PAUSE,
    ISOLATION,
    ONE_WAY_PARTITION,
    CONNECTION_RESET,
    SLOW_DISK,
    FULL_DISK,
    POWER_LOSS_DURING_WRITE,
    HANDOVER,
    ERASED_DISK,
    DAMAGED_FILE,
    RECOVERY,
    QUICK_RESTART
  }

  private final TestCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final int unreliableNodeId;
  private final int processCount;
  private boolean writing = true;

  FaultScenario(int seed) {
    random = new SplittableRandom(seed);
    ClusterSettings settings =
        new ClusterSettings(
            NODE_COUNT,
            2 + seed % 2,
            NODE_COUNT,
            1,
            1,
            StreamConfig.UNLIMITED,
            random.nextInt(4) == 0 ? StreamConfig.UNLIMITED : RETENTION_BYTES);
    Options options = Options.DEFAULT.withSettings(settings);
    boolean hasSeparateController = random.nextBoolean();
    cluster =
        new TestCluster(seed, hasSeparateController ? options.withSeparateController() : options);
    simulator = cluster.getSimulator();
    unreliableNodeId = random.nextInt(NODE_COUNT);
    processCount = hasSeparateController ? 2 * NODE_COUNT : NODE_COUNT;
  }

  /** Runs the scenario, and returns a number that depends on its whole course. */
  long runScenario() {
    writeRecords();
    for (int i = 0; i < FAULT_COUNT; i++) {
      cluster.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 30 : 2500)));
      injectFault(Fault.values()[random.nextInt(Fault.values().length)]);
      if (random.nextInt(3) == 0) {
        cluster.runFor(Duration.ofMillis(random.nextInt(3000)));
        recoverEverything();
      }
    }
    recoverEverything();
    cluster.getCluster().waitUntilHealthy();
    writing = false;
    cluster.writeBatches(1);
    cluster.verifyConvergence();
    return simulator.getEventCount();
  }

  private void writeRecords() {
    if (!writing) {
      return;
    }
    for (StorageNode node : cluster.getCluster().getRunningNodes()) {
      for (Replica replica : node.replication().getReplicas()) {
        for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
          cluster.tryWrite(replica);
        }
        if (random.nextInt(8) == 0) {
          checkLatestOffset(replica);
        }
      }
    }
    simulator.schedule(Duration.ofMillis(random.nextInt(30)), this::writeRecords);
  }

  private void checkLatestOffset(Replica replica) {
    long acknowledgedOffset = cluster.getHistory(replica.getShardId()).getAcknowledgedEndOffset();
    replica.confirmLeadership(
        isConfirmed -> {
          if (isConfirmed) {
            assertThat(replica.getCommitOffset()).isGreaterThanOrEqualTo(acknowledgedOffset);
          }
        });
  }

  private void injectFault(Fault fault) {
    int nodeId = random.nextInt(NODE_COUNT);
    StorageNode node = cluster.getNode(nodeId);
    SimulatedProcess process = node.process();
    switch (fault) {
      case CRASH -> process.crash();
      case POWER_LOSS -> cluster.getHost(nodeId).losePower();
      case POWER_LOSS_EVERYWHERE ->
          SimulatedReplicationCluster.STORAGE_NODE_IDS.forEach(
              id -> cluster.getHost(id).losePower());
      case PAUSE -> process.pause();
      case ISOLATION -> cluster.isolateNode(random.nextInt(processCount));
      case ONE_WAY_PARTITION ->
          cluster.blockLink(nodeId, (nodeId + random.nextInt(1, processCount)) % processCount);
      case CONNECTION_RESET -> process.resetConnections();
      case SLOW_DISK ->
          process.getHost().getDisk().setLatency(Duration.ZERO, Duration.ofMillis(200));
      case FULL_DISK -> {
        SimulatedDisk disk = process.getHost().getDisk();
        disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(80 * 1024));
      }
      case POWER_LOSS_DURING_WRITE ->
          process.getHost().getDisk().losePowerAfter(random.nextInt(1, 40));
      case HANDOVER -> process.execute(() -> node.replication().handOverLeaderships(() -> {}));
      case ERASED_DISK -> {
        cluster.crashNode(unreliableNodeId);
        cluster.getHost(unreliableNodeId).getDisk().erase();
        restartNode(unreliableNodeId);
      }
      case DAMAGED_FILE -> damageRandomFile();
      case RECOVERY -> recoverEverything();
      case QUICK_RESTART -> {
        process.crash();
        restartNode(nodeId);
      }
    }
  }

  private void damageRandomFile() {
    SimulatedDisk disk = cluster.getHost(unreliableNodeId).getDisk();
    List<String> paths =
        disk.listFiles().stream()
            .filter(path -> path.startsWith("log/shards/") && disk.getFileSize(path) > 0)
            .toList();
    for (int i = 0; i < 3 && !paths.isEmpty(); i++) {
      String path = paths.get(random.nextInt(paths.size()));
      disk.flipBit(path, random.nextLong(8L * disk.getFileSize(path)));
    }
  }

  private void recoverEverything() {
    simulator.getNetwork().heal();
    for (int nodeId : SimulatedReplicationCluster.STORAGE_NODE_IDS) {
      resetDiskFaults(nodeId);
      SimulatedProcess process = cluster.getNode(nodeId).process();
      if (!process.isAlive()) {
        restartNode(nodeId);
      } else if (process.isPaused()) {
        process.resume();
      }
    }
  }

  /** Start-up blocks on the disk outside the simulator's control, so it gets a working one. */
  private void restartNode(int nodeId) {
    resetDiskFaults(nodeId);
    cluster.getCluster().startNode(nodeId);
  }

  private void resetDiskFaults(int nodeId) {
    SimulatedDisk disk = cluster.getHost(nodeId).getDisk();
    disk.setLatency(Duration.ofNanos(100_000), Duration.ofMillis(1));
    disk.setCapacityBytes(Long.MAX_VALUE);
    disk.losePowerAfter(Long.MAX_VALUE);
  }
}

package io.onelog.systemtests.fault.injection;

import io.onelog.systemtests.cluster.LocalCluster;
import java.util.EnumSet;
import java.util.Set;

/** The faults of a local schedule. */
public enum FaultKind {
  /** SIGKILL of any node, the gateway-only one included. */
  KILL,
  KILL_CONTROLLER_LEADER,
  /**
   * Three kills, each of which may hit the cluster before it has recovered from the previous one.
   */
  KILL_IN_SUCCESSION,
  /** Two of the three storage nodes are down, and one of them returns first. */
  KILL_TWO,
  /** Two of the three storage nodes are down, and the third restarts and is read from. */
  RESTART_SURVIVOR,
  KILL_ALL,
  /** SIGSTOP of any node. */
  FREEZE,
  FREEZE_CONTROLLER_LEADER,
  /** SIGSTOP of each node in turn, for less than a second. */
  FREEZE_BRIEFLY,
  /** The controller's leader is stopped for 150 of every 300 ms, until it leads nothing. */
  SLOW_PROCESS,
  /** SIGTERM of any node. */
  PLANNED_RESTART,
  /** A node is drained and undrained. During each set of moves, a node is killed or erased. */
  KILL_DURING_MOVES,
  /** A stream with its own clients grows twice. During each split, one or two nodes are killed. */
  KILL_DURING_GROWTH,
  /** A node stays dead beyond the repair delay, and it returns during or after the repair. */
  KILL_UNTIL_REPAIR,
  /** A node's clock is years wrong, then days wrong the other way while another node is down. */
  CLOCK_STEP,
  ERASE_DISK,
  /** A node returns with a copy of its disk that was taken some seconds before it was killed. */
  RESTORE_OLDER_DISK,
  /**
   * One node leaves and two commit. One of those returns with an earlier copy of its disk, together
   * with the first node, while the other holder is frozen or killed.
   */
  RESTORE_DISK_WITHOUT_HOLDER,
  /** The same with only {@code log/}, {@code controller/} or the identity files of the copy. */
  RESTORE_FILES_WITHOUT_HOLDER,
  /** The same with a write-ahead log whose end is zeroed. */
  ZERO_WAL_WITHOUT_HOLDER,
  CORRUPT_WAL,
  CORRUPT_SEGMENTS,
  /** Damage to the manifest, or to snapshots and indexes. */
  CORRUPT_LOG_METADATA,
  CORRUPT_CONTROLLER,
  FILL_DISK,
  FILL_ALL_DISKS,
  /** A node is cut off from the other nodes, while clients still reach it. */
  ISOLATE,
  /** Two storage nodes cannot reach each other, while both reach the third. */
  CUT_LINK,
  /** The same for the controller's leader and another node, until every client has progressed. */
  CUT_CONTROLLER_LINK,
  /**
   * All disk I/O blocks on a node that leads and follows shards, but does not lead the controller.
   */
  HANG_DISK,
  HANG_CONTROLLER_DISK,
  /** Each disk operation of such a node takes 200 ms. */
  SLOW_DISK,
  SLOW_CONTROLLER_DISK,
  /** Each disk read of such a node fails, while it runs and then while it starts. */
  FAIL_READS,
  FAIL_CONTROLLER_READS;

  private static final Set<FaultKind> SANDBOX_KINDS =
      EnumSet.of(FILL_DISK, FILL_ALL_DISKS, ISOLATE, CUT_LINK, CUT_CONTROLLER_LINK);

  private static final Set<FaultKind> DISK_FAULT_KINDS =
      EnumSet.range(HANG_DISK, FAIL_CONTROLLER_READS);

  /** Returns whether the fault is possible with {@code storageNodeCount} and three replicas. */
  public boolean isPossibleWith(int storageNodeCount) {
    return switch (this) {
      case KILL_TWO,
          RESTART_SURVIVOR,
          RESTORE_DISK_WITHOUT_HOLDER,
          RESTORE_FILES_WITHOUT_HOLDER,
          ZERO_WAL_WITHOUT_HOLDER ->
          storageNodeCount == LocalCluster.STORAGE_NODE_COUNT;
      case KILL_DURING_MOVES, KILL_UNTIL_REPAIR ->
          storageNodeCount > LocalCluster.STORAGE_NODE_COUNT;
      default -> true;
    };
  }

  /** Returns whether the fault needs {@link LocalCluster#enableDiskFaults}. */
  public boolean needsDiskFaults() {
    return DISK_FAULT_KINDS.contains(this);
  }

  /** Returns whether the fault needs a {@link Sandbox}. */
  public boolean needsSandbox() {
    return SANDBOX_KINDS.contains(this);
  }
}

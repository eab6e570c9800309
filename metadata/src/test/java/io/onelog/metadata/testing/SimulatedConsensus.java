package io.onelog.metadata.testing;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.consensus.ConsensusLog;
import io.onelog.metadata.identity.Declaration;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.transport.Messenger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The durable side of simulated consensus: what a correct Raft group would have committed. It
 * outlives processes and disks, and holds one group per cluster id.
 */
public final class SimulatedConsensus {
  private final Map<Long, Group> groups = new HashMap<>();
  private final Set<Long> unreadableVoterIds = new HashSet<>();
  private boolean isTransferEnabled = true;
  private int slowDiskNodeId = ShardInfo.NO_NODE;

  /** The state that one cluster's voters have agreed on. */
  static final class Group {
    final Map<Integer, Long> voters;

    /** The committed entries; the first has index 1. */
    final List<byte[]> committed = new ArrayList<>();

    /** The entries that the current leader has appended and not committed. */
    final List<byte[]> uncommitted = new ArrayList<>();

    /** The node to which the leader is transferring its leadership. */
    int successorId = ShardInfo.NO_NODE;

    long term;
    int snapshotIndex;
    byte[] snapshot = new byte[0];

    Group(Map<Integer, Long> founders) {
      voters = new TreeMap<>(founders);
    }

    boolean isVoter(int nodeId, long voterId) {
      return Objects.equals(voters.get(nodeId), voterId);
    }

    boolean isMajority(Set<Integer> nodeIds) {
      return nodeIds.size() > voters.size() / 2;
    }

    void commitEntries(int count) {
      List<byte[]> prefix = uncommitted.subList(0, count);
      committed.addAll(prefix);
      prefix.clear();
    }
  }

  /** Returns the log of the voter that runs on {@code loop}. It uses type ids 190 to 199. */
  public ConsensusLog createLog(EventLoop loop, Messenger messenger) {
    return new SimulatedConsensusLog(this, loop, messenger);
  }

  /** Returns the number of clusters that have formed. */
  public int getClusterCount() {
    return groups.size();
  }

  /**
   * Runs {@code onelog cluster init} on the host of {@code process}, unless a cluster has formed.
   */
  public void declareFirstCluster(SimulatedProcess process) {
    try {
      if (getClusterCount() == 0) {
        Declaration.NEW_CLUSTER.writeTo(process.getFileSystem());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns whether a requested transfer of the leadership has not been completed. */
  public boolean hasPendingTransfer() {
    return groups.values().stream().anyMatch(group -> group.successorId != ShardInfo.NO_NODE);
  }

  /** Returns the number of committed entries in all clusters. */
  public int getEntryCount() {
    return groups.values().stream().mapToInt(group -> group.committed.size()).sum();
  }

  /**
   * Loses the entries after {@code entryCount}, as when only older copies remain. No voter may run.
   */
  public void rollBackLogs(int entryCount) {
    for (Group group : groups.values()) {
      group.committed.subList(entryCount, group.committed.size()).clear();
      group.uncommitted.clear();
      group.snapshotIndex = 0;
    }
  }

  /** Sets whether each start of the voter {@code voterId} fails, as with an unreadable file. */
  public void setLogUnreadable(long voterId, boolean isUnreadable) {
    if (isUnreadable) {
      unreadableVoterIds.add(voterId);
    } else {
      unreadableVoterIds.remove(voterId);
    }
  }

  /** Makes each later transfer of the leadership fail, as when the successor's log lags. */
  public void disableTransfers() {
    isTransferEnabled = false;
  }

  /** Makes the voter of {@code nodeId} report a slow disk. Its commits are not delayed. */
  public void setSlowDisk(int nodeId) {
    slowDiskNodeId = nodeId;
  }

  boolean isDiskSlow(int nodeId) {
    return nodeId == slowDiskNodeId;
  }

  boolean isTransferEnabled() {
    return isTransferEnabled;
  }

  boolean isLogUnreadable(long voterId) {
    return unreadableVoterIds.contains(voterId);
  }

  List<byte[]> listEntries(long voterId) {
    return groups.values().stream()
        .filter(group -> group.voters.containsValue(voterId))
        .flatMap(group -> group.committed.stream())
        .toList();
  }

  Group getGroup(ConsensusLog.Membership membership) {
    return groups.computeIfAbsent(membership.clusterId(), _ -> new Group(membership.founders()));
  }
}

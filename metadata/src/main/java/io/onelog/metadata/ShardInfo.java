package io.onelog.metadata;

import java.util.List;

/**
 * The replica set and leadership of one shard.
 *
 * @param replicas node ids; the first is the preferred leader
 * @param leaderId {@link #NO_NODE} during an election. The winner leads in the election's epoch.
 * @param leaderEpoch starts at 1 and increases when an election starts or restarts
 * @param isr the recorded in-sync replicas, dead and damaged members included; at least 2
 * @param damaged the members of {@code isr} that may have lost data and have no vote in elections
 * @param isrVersion the compare-and-set token of {@link Command.ChangeIsr}; increases with each ISR
 *     change and each damage report for any replica
 * @param successorId during an election: the candidate that the resigning leader named. Otherwise
 *     {@link #NO_NODE}.
 * @param resignedLeaderId during an election: the leader that resigned, which is elected only if no
 *     other replica may be. Otherwise {@link #NO_NODE}.
 */
public record ShardInfo(
    List<Integer> replicas,
    int leaderId,
    int leaderEpoch,
    List<Integer> isr,
    List<Integer> damaged,
    int isrVersion,
    int successorId,
    int resignedLeaderId) {

  /** The node id that stands for no node. */
  public static final int NO_NODE = -1;

  /** The size below which the recorded ISR never drops. */
  public static final int MIN_ISR_SIZE = 2;

  public ShardInfo {
    replicas = List.copyOf(replicas);
    isr = List.copyOf(isr);
    damaged = List.copyOf(damaged);
  }

  /** Creates a shard with no handover in progress. */
  public ShardInfo(
      List<Integer> replicas,
      int leaderId,
      int leaderEpoch,
      List<Integer> isr,
      List<Integer> damaged,
      int isrVersion) {
    this(replicas, leaderId, leaderEpoch, isr, damaged, isrVersion, NO_NODE, NO_NODE);
  }

  public boolean hasLeader() {
    return leaderId != NO_NODE;
  }

  public int getPreferredLeaderId() {
    return replicas.getFirst();
  }

  /** Returns whether {@code nodeId} is in the ISR and not damaged. */
  public boolean isIntactIsrMember(int nodeId) {
    return isr.contains(nodeId) && !damaged.contains(nodeId);
  }

  /** Returns this shard in the next epoch, with no leader. Either id may be {@link #NO_NODE}. */
  public ShardInfo withElection(int favoredId, int resignedId) {
    return new ShardInfo(
        replicas, NO_NODE, leaderEpoch + 1, isr, damaged, isrVersion, favoredId, resignedId);
  }

  /** Returns this shard led by {@code nodeId} in the same epoch. */
  public ShardInfo withLeader(int nodeId) {
    return new ShardInfo(replicas, nodeId, leaderEpoch, isr, damaged, isrVersion);
  }

  /** Returns this shard with the given sets and the next {@code isrVersion}. */
  public ShardInfo withIsr(List<Integer> newIsr, List<Integer> newDamaged) {
    return new ShardInfo(
        replicas,
        leaderId,
        leaderEpoch,
        newIsr,
        newDamaged,
        isrVersion + 1,
        successorId,
        resignedLeaderId);
  }
}

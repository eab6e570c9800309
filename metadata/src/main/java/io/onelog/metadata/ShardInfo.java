package io.onelog.metadata;

import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.codec.Since;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replica set and leadership of one shard.
 *
 * @param replicas node ids. During a move they are its source, its target and the ISR together.
 * @param leaderId {@link #NO_NODE} during an election. The winner leads in the election's epoch.
 * @param leaderEpoch starts at 1 and increases when an election starts or restarts
 * @param isr the recorded in-sync replicas, dead and damaged members included; at least 2
 * @param damaged the members of {@code isr} that may have lost data and have no vote in elections
 * @param isrVersion the compare-and-set token of {@link Command.ChangeIsr}; increases with each ISR
 *     change, each change of the set of replicas, and each damage report for any replica
 * @param successorId during an election: the candidate that the resigning leader named, or {@link
 *     #GREATEST_LOG} or {@link #LATEST_BACKUP}. Otherwise {@link #NO_NODE}.
 * @param resignedLeaderId during an election: the leader that resigned, which is elected only if no
 *     other replica may be. Otherwise {@link #NO_NODE}.
 * @param move null unless the replicas are being changed
 * @param logGeneration see {@link io.onelog.core.ShardId#toLogId}; 0 unless the shard was added
 *     after an accepted loss
 * @param minLogStartOffset a log start that was committed here because the shard could not commit
 *     it
 * @param isrSiteIds the {@link SiteRule} that every commit satisfies within {@code isr}
 */
public record ShardInfo(
    List<Integer> replicas,
    int leaderId,
    int leaderEpoch,
    List<Integer> isr,
    List<Integer> damaged,
    int isrVersion,
    int successorId,
    int resignedLeaderId,
    @Nullable ReplicaMove move,
    @AddedIn(formatVersion = 6) int logGeneration,
    @AddedIn(formatVersion = 6) long minLogStartOffset,
    @Since(ClusterVersion.V4) Map<Integer, Integer> isrSiteIds) {

  /** The node id that stands for no node. */
  public static final int NO_NODE = -1;

  /** The {@code successorId} of an election after an accepted loss. */
  public static final int GREATEST_LOG = -2;

  /** As {@link #GREATEST_LOG}, but each replica loads the shard's backup before it votes. */
  @Since(ClusterVersion.V3)
  @ProtocolConstant
  public static final int LATEST_BACKUP = -3;

  /** How far an accepted loss raises the leader epoch, so that it passes those in lost entries. */
  @ProtocolConstant public static final int LOSS_EPOCH_STEP = 1 << 16;

  /** The size below which the recorded ISR never drops. */
  @ProtocolConstant public static final int MIN_ISR_SIZE = 2;

  /** Stands for a shard of a sealed stream that no longer exists. */
  public static final ShardInfo REMOVED =
      new ShardInfo(List.of(), NO_NODE, 0, List.of(), List.of(), 0);

  public ShardInfo {
    replicas = List.copyOf(replicas);
    isr = List.copyOf(isr);
    damaged = List.copyOf(damaged);
    isrSiteIds = new SiteRule(isrSiteIds).siteIds();
  }

  /** Creates a shard with no handover or move in progress. */
  public ShardInfo(
      List<Integer> replicas,
      int leaderId,
      int leaderEpoch,
      List<Integer> isr,
      List<Integer> damaged,
      int isrVersion) {
    this(
        replicas,
        leaderId,
        leaderEpoch,
        isr,
        damaged,
        isrVersion,
        NO_NODE,
        NO_NODE,
        null,
        0,
        0,
        Map.of());
  }

  public boolean isRemoved() {
    return replicas.isEmpty();
  }

  public boolean hasLeader() {
    return leaderId != NO_NODE;
  }

  public int getPreferredLeaderId() {
    return getTargetReplicas().getFirst();
  }

  /** Returns the replicas that the shard has once its move, if any, is complete. */
  public List<Integer> getTargetReplicas() {
    return move == null ? replicas : move.target();
  }

  /** Returns whether a move adds a replica on {@code nodeId}. */
  public boolean isJoining(int nodeId) {
    return move != null && move.isJoining(nodeId);
  }

  /**
   * Returns whether the replica on {@code nodeId} is in neither the source nor the target of a
   * move.
   */
  public boolean isTemporaryReplica(int nodeId) {
    return move != null && !move.source().contains(nodeId) && !move.target().contains(nodeId);
  }

  /** Returns whether an accepted loss has given votes to replicas that may lack commits. */
  public boolean isRecoveringFromLoss() {
    return successorId == GREATEST_LOG || awaitsBackup();
  }

  /** Returns whether the shard is being restored, and has had no leader since. */
  public boolean awaitsBackup() {
    return successorId == LATEST_BACKUP;
  }

  /**
   * Returns |ISR| - Q + 1, the votes that include one from every commit quorum. After an accepted
   * loss any voting member may have the greatest log, so all are required. Fewer may suffice across
   * sites, so decisions use {@link Quorums#canElect}.
   */
  public int getRequiredVoteCount(int commitQuorum) {
    return isRecoveringFromLoss()
        ? isr.size() - damaged.size()
        : Math.max(1, isr.size() - commitQuorum + 1);
  }

  public SiteRule getRecordedSiteRule() {
    return isrSiteIds.isEmpty() ? SiteRule.NONE : new SiteRule(isrSiteIds);
  }

  /** Returns whether {@code nodeId} is in the ISR and not damaged. */
  public boolean isIntactIsrMember(int nodeId) {
    return isr.contains(nodeId) && !damaged.contains(nodeId);
  }

  /** Returns this shard in the next epoch, with no leader. Either id may be {@link #NO_NODE}. */
  public ShardInfo withElection(int favoredId, int resignedId) {
    return new ShardInfo(
        replicas,
        NO_NODE,
        leaderEpoch + 1,
        isr,
        damaged,
        isrVersion,
        favoredId,
        resignedId,
        move,
        logGeneration,
        minLogStartOffset,
        isrSiteIds);
  }

  /**
   * Returns this shard in an election whose epoch is greater by {@code epochCount}. It has no
   * {@code minLogStartOffset}, because offsets may be used again after a loss, and no recorded
   * {@link SiteRule}, because lost entries may have lifted that.
   */
  public ShardInfo withSkippedEpochs(int epochCount) {
    return new ShardInfo(
        replicas,
        NO_NODE,
        Math.addExact(leaderEpoch, epochCount),
        isr,
        damaged,
        isrVersion,
        successorId,
        resignedLeaderId,
        move,
        logGeneration,
        0,
        Map.of());
  }

  /** Returns this shard led by {@code nodeId} in the same epoch. */
  public ShardInfo withLeader(int nodeId) {
    return new ShardInfo(
        replicas,
        nodeId,
        leaderEpoch,
        isr,
        damaged,
        isrVersion,
        NO_NODE,
        NO_NODE,
        move,
        logGeneration,
        minLogStartOffset,
        isrSiteIds);
  }

  public ShardInfo withLogGeneration(int generation) {
    return new ShardInfo(
        replicas,
        leaderId,
        leaderEpoch,
        isr,
        damaged,
        isrVersion,
        successorId,
        resignedLeaderId,
        move,
        generation,
        minLogStartOffset,
        isrSiteIds);
  }

  public ShardInfo withMinLogStartOffset(long offset) {
    return new ShardInfo(
        replicas,
        leaderId,
        leaderEpoch,
        isr,
        damaged,
        isrVersion,
        successorId,
        resignedLeaderId,
        move,
        logGeneration,
        Math.max(minLogStartOffset, offset),
        isrSiteIds);
  }

  /**
   * Returns this shard with the given sets and the next {@code isrVersion}, which may end a move.
   */
  public ShardInfo withIsr(List<Integer> newIsr, List<Integer> newDamaged) {
    return withIsr(newIsr, newDamaged, newIsr.equals(isr) ? getRecordedSiteRule() : SiteRule.NONE);
  }

  /** As the other overload. The leader must have found every commit to satisfy {@code siteRule}. */
  public ShardInfo withIsr(List<Integer> newIsr, List<Integer> newDamaged, SiteRule siteRule) {
    return new ShardInfo(
            replicas,
            leaderId,
            leaderEpoch,
            newIsr,
            newDamaged,
            isrVersion + 1,
            successorId,
            resignedLeaderId,
            move,
            logGeneration,
            minLogStartOffset,
            siteRule.siteIds())
        .completeMoveIfDue();
  }

  /**
   * Returns this shard moving to {@code target}, in place of any earlier target. No member of the
   * ISR is dropped here: only the leader can tell when the others hold everything committed.
   */
  public ShardInfo withTarget(List<Integer> target) {
    List<Integer> source = move == null ? replicas : move.source();
    return withReplicas(
            Stream.of(source, isr, target).flatMap(List::stream).distinct().toList(),
            new ReplicaMove(source, target))
        .completeMoveIfDue();
  }

  /** Returns this shard without the temporary replicas that have left the ISR. */
  public ShardInfo withoutUnusedReplicas() {
    return move == null ? this : withTarget(move.target());
  }

  /** A move is complete when the ISR holds every joining replica and no leaving one. */
  private ShardInfo completeMoveIfDue() {
    List<Integer> target = getTargetReplicas();
    return move != null
            && target.containsAll(isr)
            && target.stream().filter(this::isJoining).allMatch(this::isIntactIsrMember)
        ? withReplicas(target, null)
        : this;
  }

  /**
   * A replica that leaves deletes its log, and may then return. The next {@code isrVersion} voids
   * what the leader knew of that log, and every proposal that was based on it.
   */
  private ShardInfo withReplicas(List<Integer> newReplicas, @Nullable ReplicaMove newMove) {
    boolean isSameSet = newReplicas.size() == replicas.size() && replicas.containsAll(newReplicas);
    return new ShardInfo(
        newReplicas,
        leaderId,
        leaderEpoch,
        isr,
        damaged,
        isSameSet ? isrVersion : isrVersion + 1,
        successorId,
        resignedLeaderId,
        newMove,
        logGeneration,
        minLogStartOffset,
        isrSiteIds);
  }
}

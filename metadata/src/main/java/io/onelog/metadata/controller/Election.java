package io.onelog.metadata.controller;

import static io.onelog.metadata.ShardInfo.NO_NODE;
import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.LogEnd;
import io.onelog.metadata.Quorums;
import io.onelog.metadata.ShardInfo;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The votes for one shard and epoch.
 *
 * <p>A committed entry is on Q members of the ISR, so any |ISR| - Q + 1 intact members include one
 * that has it, and the greatest log among them has it too. A candidate is therefore eligible when
 * that many votes, its own included, do not exceed its log. The same votes fence the old leader:
 * fewer than Q members still accept its epoch. Both also hold if the other members are all in one
 * site, see {@link Quorums#canElect}.
 */
final class Election {
  private final int leaderEpoch;
  private final long startNanos;
  private final SortedMap<Integer, LogEnd> votes = new TreeMap<>();

  Election(int leaderEpoch, long startNanos) {
    this.leaderEpoch = leaderEpoch;
    this.startNanos = startNanos;
  }

  int getLeaderEpoch() {
    return leaderEpoch;
  }

  long getStartNanos() {
    return startNanos;
  }

  boolean hasVoteOf(int nodeId) {
    return votes.containsKey(nodeId);
  }

  /** Returns whether every intact member of {@code shard} has voted, with the same log. */
  boolean areLogsEqual(ShardInfo shard) {
    return votes.size() >= shard.isr().size() - shard.damaged().size()
        && votes.values().stream()
            .allMatch(vote -> compareLogs(vote, votes.firstEntry().getValue()) == 0);
  }

  /** Returns the voters whose log equals that of the voter {@code nodeId}. */
  List<Integer> listEqualVoters(int nodeId) {
    return votes.keySet().stream()
        .filter(id -> compareLogs(getVote(id), getVote(nodeId)) == 0)
        .toList();
  }

  /** Requires that {@code nodeId} is an intact ISR member. */
  void addVote(int nodeId, LogEnd logEnd) {
    votes.put(nodeId, logEnd);
  }

  /**
   * Returns the winner, or {@link ShardInfo#NO_NODE} if more votes are needed. It is the named
   * successor if that is eligible, and otherwise the greatest log, with demoted nodes and a
   * resigned leader last.
   *
   * @param isOverdue whether to stop waiting for live members whose votes safety does not need
   * @param leaderCounts the number of shards that each node leads, to break ties
   */
  int chooseLeader(
      ShardInfo shard,
      ClusterMetadata metadata,
      boolean isOverdue,
      Map<Integer, Integer> leaderCounts) {
    int winnerId = NO_NODE;
    boolean isVoteMissing = false;
    // Plain loops: stream pipelines are slow in code that has never run, as this has not.
    for (int nodeId : shard.isr()) {
      if (!metadata.isAlive(nodeId)) {
        continue;
      }
      if (!votes.containsKey(nodeId)) {
        isVoteMissing |= shard.isIntactIsrMember(nodeId);
      } else if (isEligible(shard, metadata, getVote(nodeId))
          || isGreatestLiveBackup(shard, metadata, getVote(nodeId))) {
        if (nodeId == shard.successorId()) {
          return nodeId;
        }
        if (winnerId == NO_NODE
            || compareCandidates(shard, metadata, leaderCounts, nodeId, winnerId) > 0) {
          winnerId = nodeId;
        }
      }
    }
    return isVoteMissing && !isOverdue ? NO_NODE : winnerId;
  }

  /**
   * Q holds for the commits after an identifier skip, and a log with an entry from after the skip
   * has all earlier ones. The lost entries may have used some of the skipped epochs.
   */
  private boolean isEligible(ShardInfo shard, ClusterMetadata metadata, LogEnd vote) {
    boolean predatesSkip = shard.leaderEpoch() - vote.lastEpoch() >= ShardInfo.LOSS_EPOCH_STEP / 2;
    int quorum = predatesSkip ? metadata.getMinCommitQuorum() : metadata.getCommitQuorum();
    return Quorums.canElect(
        shard, id -> votes.containsKey(id) && compareLogs(getVote(id), vote) <= 0, quorum);
  }

  /** A deleted stream writes no further backup, so a dead replica can have loaded no later one. */
  private boolean isGreatestLiveBackup(ShardInfo shard, ClusterMetadata metadata, LogEnd vote) {
    if (!shard.awaitsBackup() || metadata.findRestorePoint(vote.shardId().streamId()) != null) {
      return false;
    }
    long liveCount =
        shard.isr().stream()
            .filter(id -> shard.isIntactIsrMember(id) && metadata.isAlive(id))
            .count();
    return votes.values().stream().allMatch(other -> compareLogs(other, vote) <= 0)
        && votes.keySet().stream().filter(metadata::isAlive).count()
            >= Math.max(liveCount, ShardInfo.MIN_ISR_SIZE);
  }

  /** Returns a positive value if {@code firstId} is the better leader. */
  private int compareCandidates(
      ShardInfo shard,
      ClusterMetadata metadata,
      Map<Integer, Integer> leaderCounts,
      int firstId,
      int secondId) {
    LogEnd first = getVote(firstId);
    LogEnd second = getVote(secondId);
    // Only a disk that has lost a sync can be eligible without a committed entry.
    boolean isCommitMissing =
        Math.min(first.lastIndex(), second.lastIndex())
            < Math.max(first.commitIndex(), second.commitIndex());
    int resignedId = isCommitMissing ? NO_NODE : shard.resignedLeaderId();
    int preferredId = shard.getPreferredLeaderId();
    int order = Boolean.compare(firstId != resignedId, secondId != resignedId);
    if (order == 0 && !isCommitMissing) {
      ClusterMembership membership = metadata.getMembership();
      order = Boolean.compare(membership.isDemoted(secondId), membership.isDemoted(firstId));
    }
    if (order == 0) {
      order = compareLogs(first, second);
    }
    if (order == 0) {
      order = Boolean.compare(firstId == preferredId, secondId == preferredId);
    }
    if (order == 0) {
      order = leaderCounts.getOrDefault(secondId, 0) - leaderCounts.getOrDefault(firstId, 0);
    }
    return order == 0 ? Integer.compare(secondId, firstId) : order;
  }

  private static int compareLogs(LogEnd first, LogEnd second) {
    return first.lastEpoch() == second.lastEpoch()
        ? Long.compare(first.lastIndex(), second.lastIndex())
        : Integer.compare(first.lastEpoch(), second.lastEpoch());
  }

  private LogEnd getVote(int nodeId) {
    return requireNonNull(votes.get(nodeId));
  }
}

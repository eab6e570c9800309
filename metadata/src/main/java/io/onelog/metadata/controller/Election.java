package io.onelog.metadata.controller;

import static io.onelog.metadata.ShardInfo.NO_NODE;
import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.LogEnd;
import io.onelog.metadata.ShardInfo;
import java.util.Comparator;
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
 * fewer than Q members still accept its epoch.
 */
final class Election {
  private static final Comparator<LogEnd> LOG_ORDER =
      Comparator.comparingInt(LogEnd::lastEpoch).thenComparingLong(LogEnd::lastIndex);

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

  /** Requires that {@code nodeId} is an intact ISR member. */
  void addVote(int nodeId, LogEnd logEnd) {
    votes.put(nodeId, logEnd);
  }

  /**
   * Returns the winner, or {@link ShardInfo#NO_NODE} if more votes are needed. It is the named
   * successor if that is eligible, and otherwise the greatest log, with a resigned leader last.
   *
   * @param isOverdue whether to stop waiting for live members whose votes safety does not need
   * @param leaderCounts the number of shards that each node leads, to break ties
   */
  int chooseLeader(
      ShardInfo shard,
      ClusterMetadata metadata,
      boolean isOverdue,
      Map<Integer, Integer> leaderCounts) {
    int requiredCount = Math.max(1, shard.isr().size() - metadata.getCommitQuorum() + 1);
    List<Integer> eligible =
        votes.keySet().stream()
            .filter(id -> metadata.isAlive(id) && countVotesUpTo(getVote(id)) >= requiredCount)
            .toList();
    if (eligible.contains(shard.successorId())) {
      return shard.successorId();
    }
    boolean isVoteMissing =
        shard.isr().stream()
            .anyMatch(
                id ->
                    shard.isIntactIsrMember(id)
                        && metadata.isAlive(id)
                        && id != shard.resignedLeaderId()
                        && !votes.containsKey(id));
    if (isVoteMissing && !isOverdue) {
      return NO_NODE;
    }
    return eligible.stream()
        .max(
            Comparator.<Integer, Boolean>comparing(id -> id != shard.resignedLeaderId())
                .thenComparing(this::getVote, LOG_ORDER)
                .thenComparing(id -> id == shard.getPreferredLeaderId())
                .thenComparingInt(id -> -leaderCounts.getOrDefault(id, 0)))
        .orElse(NO_NODE);
  }

  private LogEnd getVote(int nodeId) {
    return requireNonNull(votes.get(nodeId));
  }

  private long countVotesUpTo(LogEnd limit) {
    return votes.values().stream().filter(vote -> LOG_ORDER.compare(vote, limit) <= 0).count();
  }
}

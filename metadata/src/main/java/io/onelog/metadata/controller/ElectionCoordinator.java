package io.onelog.metadata.controller;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.LogEnd;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.state.ControllerRecord.ElectLeader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Collects the votes of all running elections and proposes their winners. */
final class ElectionCoordinator {
  private final EventLoop loop;
  private final long voteTimeoutNanos;
  private final long startTimeoutNanos;
  private final ProposalQueue proposals;
  private final IntPredicate isNodeStarting;
  private final SortedMap<ShardId, Election> elections = new TreeMap<>();

  ElectionCoordinator(
      EventLoop loop, MetadataConfig config, ProposalQueue proposals, IntPredicate isNodeStarting) {
    this.loop = loop;
    this.voteTimeoutNanos = config.voteTimeout().toNanos();
    this.startTimeoutNanos = config.commandTimeout().toNanos();
    this.proposals = proposals;
    this.isNodeStarting = isNodeStarting;
  }

  /** Counts the votes that belong to a running election and come from an intact ISR member. */
  void addVotes(ClusterMetadata metadata, int nodeId, List<LogEnd> logEnds) {
    for (LogEnd logEnd : logEnds) {
      ShardInfo shard = metadata.getShard(logEnd.shardId());
      if (shard != null
          && isRunning(shard, logEnd.leaderEpoch())
          && shard.isIntactIsrMember(nodeId)) {
        Election election = elections.get(logEnd.shardId());
        if (election == null || election.getLeaderEpoch() != shard.leaderEpoch()) {
          election = new Election(shard.leaderEpoch(), loop.getMonotonicNanos());
          elections.put(logEnd.shardId(), election);
        }
        election.addVote(nodeId, logEnd);
      }
    }
  }

  /** Proposes a leader for each election that can be decided, and forgets those that have ended. */
  void decideElections(ClusterMetadata metadata) {
    elections
        .entrySet()
        .removeIf(
            entry ->
                !isRunning(metadata.getShard(entry.getKey()), entry.getValue().getLeaderEpoch()));
    if (elections.isEmpty()) {
      return;
    }
    Map<Integer, Integer> leaderCounts = new HashMap<>();
    metadata.forEachShard((_, shard) -> leaderCounts.merge(shard.leaderId(), 1, Integer::sum));
    long nowNanos = loop.getMonotonicNanos();
    elections.forEach(
        (shardId, election) -> {
          ShardInfo shard = requireNonNull(metadata.getShard(shardId));
          long ageNanos = nowNanos - election.getStartNanos();
          if (ageNanos < startTimeoutNanos && hasStartingMember(shard, election)) {
            return;
          }
          int leaderId =
              election.chooseLeader(shard, metadata, ageNanos >= voteTimeoutNanos, leaderCounts);
          if (leaderId != ShardInfo.NO_NODE) {
            leaderCounts.merge(leaderId, 1, Integer::sum);
            proposals.proposeOnce(
                new ElectLeader(
                    shardId,
                    election.getLeaderEpoch(),
                    leaderId,
                    shard.awaitsBackup() && election.areLogsEqual(shard),
                    shard.awaitsBackup()
                            && metadata.getMembership().upgrade().isActive(ClusterVersion.V6)
                        ? election.listEqualVoters(leaderId)
                        : List.of()));
          }
        });
  }

  /**
   * A member that is about to register may hold the last commits before a common crash, which
   * another member can have lost without evidence. Its vote is worth a short wait.
   */
  private boolean hasStartingMember(ShardInfo shard, Election election) {
    for (int nodeId : shard.isr()) {
      if (shard.isIntactIsrMember(nodeId)
          && !election.hasVoteOf(nodeId)
          && isNodeStarting.test(nodeId)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isRunning(@Nullable ShardInfo shard, int leaderEpoch) {
    return shard != null && !shard.hasLeader() && shard.leaderEpoch() == leaderEpoch;
  }
}

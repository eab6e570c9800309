package io.onelog.metadata.client;

import io.onelog.core.ShardId;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.LogEnd;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.protocol.LogEndReport;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Repeats a node's votes until their elections end, because the controller holds them in memory.
 */
final class VoteReporter {
  private final SortedMap<ShardId, LogEnd> votes = new TreeMap<>();
  private final Consumer<LogEndReport> sender;
  private final CoalescingTimer sendTimer;

  VoteReporter(EventLoop loop, Consumer<LogEndReport> sender) {
    this.sender = sender;
    this.sendTimer = new CoalescingTimer(loop, Duration.ZERO, this::sendVotes);
  }

  void addVotes(List<LogEnd> logEnds) {
    for (LogEnd logEnd : logEnds) {
      votes.merge(
          logEnd.shardId(),
          logEnd,
          (old, added) -> added.leaderEpoch() >= old.leaderEpoch() ? added : old);
    }
    sendTimer.request();
  }

  void removeObsoleteVotes(ClusterMetadata metadata) {
    votes
        .values()
        .removeIf(
            vote -> {
              ShardInfo shard = metadata.getShard(vote.shardId());
              return shard == null
                  || shard.hasLeader()
                  || shard.leaderEpoch() != vote.leaderEpoch();
            });
  }

  void sendVotes() {
    if (!votes.isEmpty()) {
      sender.accept(new LogEndReport(List.copyOf(votes.values())));
    }
  }
}

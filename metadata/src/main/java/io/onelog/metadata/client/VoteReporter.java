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

  /** Adds those of {@code logEnds} whose elections are running in {@code metadata}. */
  void addVotes(List<LogEnd> logEnds, ClusterMetadata metadata) {
    for (LogEnd logEnd : logEnds) {
      if (!isObsolete(logEnd, metadata)) {
        votes.put(logEnd.shardId(), logEnd);
      }
    }
    sendTimer.request();
  }

  void removeObsoleteVotes(ClusterMetadata metadata) {
    votes.values().removeIf(vote -> isObsolete(vote, metadata));
  }

  void sendVotes() {
    if (!votes.isEmpty()) {
      sender.accept(new LogEndReport(List.copyOf(votes.values())));
    }
  }

  private static boolean isObsolete(LogEnd vote, ClusterMetadata metadata) {
    ShardInfo shard = metadata.getShard(vote.shardId());
    return shard == null || shard.hasLeader() || shard.leaderEpoch() != vote.leaderEpoch();
  }
}

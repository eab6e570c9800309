package io.onelog.kafka.fetch;

import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.replication.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Records when a quorum last confirmed each local leader. Consumers take the high watermark for the
 * end of the log, and a leader that is cut off learns only seconds later that it was replaced. So a
 * connection gets high watermarks only after a confirmation that began since it was accepted, and
 * the end of a partition only after one that began since its request arrived.
 *
 * <p>A follower's confirmation is its leader's, with that leader's range of offsets.
 */
final class LogEndConfirmations {
  /** The outcome of the confirmations since some time. */
  enum Outcome {
    NONE,
    FAILED,
    CONFIRMED
  }

  private static final class History {
    long confirmedNanos = Long.MIN_VALUE;
    long failedNanos = Long.MIN_VALUE;
    int pendingCount;
    boolean isLastFailed;
    LeaderQueries.@Nullable LogRange leaderRange;

    /** Those who wait for the latest query of a follower, which began at {@code queryNanos}. */
    @Nullable List<Runnable> queryWaiters;

    long queryNanos;
  }

  /** For this long after a failure, no fetch delays its other records by a new confirmation. */
  private static final long FAILURE_VALIDITY_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop loop;
  private final LeaderQueries leaderQueries;
  private final Map<Replica, History> histories = new WeakHashMap<>();

  LogEndConfirmations(EventLoop loop, LeaderQueries leaderQueries) {
    this.leaderQueries = leaderQueries;
    this.loop = loop;
  }

  Outcome getOutcome(Replica replica, long sinceNanos) {
    History history = getHistory(replica);
    if (history.confirmedNanos >= sinceNanos) {
      return Outcome.CONFIRMED;
    }
    boolean isFailing =
        history.isLastFailed
            && (history.pendingCount > 0
                || loop.getMonotonicNanos() - history.failedNanos < FAILURE_VALIDITY_NANOS);
    return isFailing || history.failedNanos >= sinceNanos ? Outcome.FAILED : Outcome.NONE;
  }

  /** Returns when the latest successful confirmation began. */
  long getConfirmedNanos(Replica replica) {
    return getHistory(replica).confirmedNanos;
  }

  /** Returns what the leader reported in the latest successful confirmation of a follower. */
  LeaderQueries.@Nullable LogRange getLeaderRange(Replica replica) {
    return getHistory(replica).leaderRange;
  }

  /** Runs {@code onDone} after a confirmation that began at {@code sinceNanos} or later. */
  void confirmLeadership(ShardAccess.Granted access, long sinceNanos, Runnable onDone) {
    History history = getHistory(access.replica());
    if (access.isFollower()) {
      queryLeader(access.replica(), history, sinceNanos, onDone);
      return;
    }
    long startNanos = loop.getMonotonicNanos();
    history.pendingCount++;
    access
        .replica()
        .confirmLeadership(
            confirmed -> {
              recordOutcome(history, startNanos, confirmed, null);
              // A leader fails its confirmations while it is changing its role.
              loop.execute(onDone);
            });
  }

  /** Starts a confirmation that no request waits for, unless one is pending. */
  void retryConfirmation(ShardAccess.Granted access) {
    if (getHistory(access.replica()).pendingCount == 0) {
      confirmLeadership(access, loop.getMonotonicNanos(), () -> {});
    }
  }

  /** Paced fetches read at the same moment, and so share one query. */
  @SuppressWarnings("ReferenceEquality") // The list identifies its query.
  private void queryLeader(Replica follower, History history, long sinceNanos, Runnable onDone) {
    if (history.queryWaiters != null && history.queryNanos >= sinceNanos) {
      history.queryWaiters.add(onDone);
      return;
    }
    long startNanos = loop.getMonotonicNanos();
    List<Runnable> waiters = new ArrayList<>(List.of(onDone));
    history.queryWaiters = waiters;
    history.queryNanos = startNanos;
    history.pendingCount++;
    leaderQueries.queryLogRange(
        follower.getShardId(),
        range -> {
          if (history.queryWaiters == waiters) {
            history.queryWaiters = null;
          }
          recordOutcome(history, startNanos, range != null, range);
          waiters.forEach(loop::execute);
        });
  }

  private void recordOutcome(
      History history,
      long startNanos,
      boolean isConfirmed,
      LeaderQueries.@Nullable LogRange leaderRange) {
    history.pendingCount--;
    history.isLastFailed = !isConfirmed;
    if (!isConfirmed) {
      history.failedNanos = loop.getMonotonicNanos();
    } else if (startNanos >= history.confirmedNanos) {
      history.confirmedNanos = startNanos;
      history.leaderRange = leaderRange;
    }
  }

  private History getHistory(Replica replica) {
    return histories.computeIfAbsent(replica, _ -> new History());
  }
}

package io.onelog.kafka.fetch;

import io.onelog.core.loop.EventLoop;
import io.onelog.replication.Replica;
import java.time.Duration;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Records when a quorum last confirmed each local leader. Consumers take the high watermark for the
 * end of the log, and a leader that is cut off learns only seconds later that it was replaced. So a
 * connection gets high watermarks only after a confirmation that began since it was accepted, and
 * the end of a partition only after one that began since its request arrived.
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
  }

  /** For this long after a failure, no fetch delays its other records by a new confirmation. */
  private static final long FAILURE_VALIDITY_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop loop;
  private final Map<Replica, History> histories = new WeakHashMap<>();

  LogEndConfirmations(EventLoop loop) {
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

  void confirmLeadership(Replica replica, Runnable onDone) {
    History history = getHistory(replica);
    long startNanos = loop.getMonotonicNanos();
    history.pendingCount++;
    replica.confirmLeadership(
        confirmed -> {
          history.pendingCount--;
          history.isLastFailed = !confirmed;
          if (confirmed) {
            history.confirmedNanos = Math.max(history.confirmedNanos, startNanos);
          } else {
            history.failedNanos = loop.getMonotonicNanos();
          }
          // A leader fails its confirmations while it is changing its role.
          loop.execute(onDone);
        });
  }

  /** Starts a confirmation that no request waits for, unless one is pending. */
  void retryConfirmation(Replica replica) {
    if (getHistory(replica).pendingCount == 0) {
      confirmLeadership(replica, () -> {});
    }
  }

  private History getHistory(Replica replica) {
    return histories.computeIfAbsent(replica, _ -> new History());
  }
}

package io.onelog.kafka.group;

import static io.onelog.metadata.GroupMember.NO_DEADLINE;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.GroupMember;
import java.time.Duration;

/**
 * The session timeout of one member. Each new coordinator restarts it, unless its deadline has been
 * saved. That is done once others wait for a member that has not appeared since the last restart,
 * so that further changes of coordinator do not prolong their wait.
 */
final class MemberSession {
  private final EventLoop loop;
  private long deadlineNanos;
  private long savedDeadlineMs;
  private boolean isConfirmed = true;

  MemberSession(EventLoop loop, long savedDeadlineMs) {
    this.loop = loop;
    this.savedDeadlineMs = savedDeadlineMs;
  }

  /** See {@link GroupMember#sessionDeadlineMs}. */
  long getSavedDeadlineMs() {
    return savedDeadlineMs;
  }

  boolean isExpired() {
    return loop.getMonotonicNanos() > deadlineNanos;
  }

  void renewTimeout(Duration timeout) {
    deadlineNanos = loop.getMonotonicNanos() + timeout.toNanos();
  }

  /** Restarts the timeout after a period in which the member's requests could not arrive here. */
  void restartTimeout(Duration timeout) {
    isConfirmed = false;
    long remainingMs =
        savedDeadlineMs == NO_DEADLINE
            ? Long.MAX_VALUE
            : savedDeadlineMs - loop.getClock().getElapsedMillis();
    renewTimeout(Duration.ofMillis(Math.clamp(remainingMs, 0, timeout.toMillis())));
  }

  /** Lowers the deadline of a member that has not appeared to at most {@code maxDeadlineNanos}. */
  void limitIfUnconfirmed(long maxDeadlineNanos) {
    if (!isConfirmed && maxDeadlineNanos < deadlineNanos) {
      deadlineNanos = maxDeadlineNanos;
      savedDeadlineMs = NO_DEADLINE;
    }
  }

  /** Records that the client still uses this member id. Returns whether the group must be saved. */
  boolean confirmMember() {
    boolean hadDeadline = savedDeadlineMs != NO_DEADLINE;
    isConfirmed = true;
    savedDeadlineMs = NO_DEADLINE;
    return hadDeadline;
  }

  /** Records that other members wait for this one. Returns whether the group must be saved. */
  boolean fixDeadlineIfUnconfirmed() {
    if (isConfirmed || savedDeadlineMs != NO_DEADLINE) {
      return false;
    }
    savedDeadlineMs =
        loop.getClock().getElapsedMillis()
            + Duration.ofNanos(deadlineNanos - loop.getMonotonicNanos()).toMillis();
    return true;
  }
}

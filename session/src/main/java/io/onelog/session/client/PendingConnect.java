package io.onelog.session.client;

import io.onelog.core.loop.EventLoop;
import io.onelog.session.ClientState;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import java.time.Duration;

/**
 * The <em>epoch limit</em> of an unanswered CONNECT. The session shard accepts the request only if
 * every connection of its client id has a lower epoch.
 *
 * <p>The limit starts at an epoch that the gateway knew when the CONNECT's turn started. After a
 * conflict it may be raised, and the request then reports the client's state anew. A client that is
 * still waiting cannot have abandoned this CONNECT for a connection below the limit. The timeouts
 * here only refuse more, for clients whose state proves nothing. See
 * journal/36-connection-order.md.
 */
final class PendingConnect {
  /** Beyond this, the client may have given up, with a close that the network has lost. */
  private static final long WAITING_RENEWAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** How often a request is repeated because its round-trip time left the order undetermined. */
  private static final int MAX_ORDER_RETRY_COUNT = 3;

  private static final long MAX_POLL_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MIN_POLL_DELAY_NANOS = Duration.ofMillis(1).toNanos();

  private final long turnStartNanos;
  private long epochLimit;
  private long limitSetAtNanos;
  private long requestedAtNanos;
  private long sentAtNanos;
  private int orderRetryCount;
  private boolean isScheduled;
  private boolean isAwaitingAnswer;
  private boolean mayHaveBeenAccepted;

  PendingConnect(long epochLimit, long turnStartNanos, long nowNanos) {
    this.epochLimit = epochLimit;
    this.turnStartNanos = turnStartNanos;
    this.limitSetAtNanos = turnStartNanos;
    this.requestedAtNanos = nowNanos;
  }

  boolean isScheduled() {
    return isScheduled;
  }

  /** Runs {@code transmission} after a delay that grows with the wait so far. */
  void scheduleTransmission(EventLoop loop, Runnable transmission) {
    isScheduled = true;
    long waitNanos = getWaitNanos(loop.getMonotonicNanos());
    loop.schedule(
        Duration.ofNanos(Math.clamp(waitNanos / 4, MIN_POLL_DELAY_NANOS, MAX_POLL_DELAY_NANOS)),
        () -> {
          isScheduled = false;
          transmission.run();
        });
  }

  private long getWaitNanos(long nowNanos) {
    return nowNanos - requestedAtNanos;
  }

  private long getAgeNanos(long nowNanos) {
    return nowNanos - turnStartNanos;
  }

  /** Records a transmission of the request, and returns its limit. */
  long startTransmission(long nowNanos) {
    sentAtNanos = nowNanos;
    mayHaveBeenAccepted |= isAwaitingAnswer;
    isAwaitingAnswer = true;
    return epochLimit;
  }

  /** Records that the last transmission had no effect. */
  void cancelTransmission() {
    isAwaitingAnswer = false;
  }

  /** Returns whether a transmission before the latest one is unanswered. */
  boolean mayHaveBeenAccepted() {
    return mayHaveBeenAccepted;
  }

  /** Returns whether to repeat the request after {@code conflict}. */
  boolean resolveConflict(SessionEvent.ConnectConflict conflict, ClientState state, long nowNanos) {
    isAwaitingAnswer = false;
    if (state == ClientState.UNDETERMINED) {
      return true;
    }
    if (!canRaiseLimit(conflict, state, nowNanos)) {
      // The leader measured orderAgeNanos between sentAtNanos and nowNanos.
      orderRetryCount++;
      return state != ClientState.WAITING
          && orderRetryCount <= MAX_ORDER_RETRY_COUNT
          && getAgeNanos(sentAtNanos) <= conflict.orderAgeNanos();
    }
    epochLimit = conflict.connectionEpoch() + 1;
    limitSetAtNanos = nowNanos;
    requestedAtNanos = nowNanos;
    orderRetryCount = 0;
    return true;
  }

  private boolean canRaiseLimit(
      SessionEvent.ConnectConflict conflict, ClientState state, long nowNanos) {
    // A request that was accepted, at its limit or later, must not take the session a second time.
    boolean mayHaveBeenDisplaced = mayHaveBeenAccepted && conflict.connectionEpoch() > epochLimit;
    boolean hasNoSuccessor =
        !mayHaveBeenDisplaced
            && (nowNanos - limitSetAtNanos <= SessionRequest.Connect.UNORDERED_WINDOW_NANOS
                || getAgeNanos(nowNanos) <= conflict.orderAgeNanos());
    boolean isOpenSocketSufficient =
        !conflict.hasSession()
            || (!mayHaveBeenDisplaced && getWaitNanos(nowNanos) <= WAITING_RENEWAL_NANOS);
    return (state != ClientState.WAITING && hasNoSuccessor)
        || (state != ClientState.CLOSED && isOpenSocketSufficient);
  }
}

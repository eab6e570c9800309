package io.onelog.mqtt;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.loop.AdaptiveLifoQueue;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;

/**
 * Bounds the CONNECT packets that wait for a session shard, so that a reconnect storm queues in the
 * gateway and not in front of connected devices. A client that closes its socket while it is queued
 * costs the cluster nothing.
 *
 * <p>A flood of new sessions is also paced by the {@link CongestionMonitor}. Only the reply tells
 * whether a session is new, so it is charged to later connects. A resumed session costs nothing,
 * unless its client reconnects in a loop. Such clients take turns, and delay no other.
 */
final class ConnectAdmission {
  /** Bounds what a flood costs a device that waits in the same queue. */
  private static final long MAX_PACING_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  /** This many new sessions in a row delay no connect. */
  private static final int BURST_SESSION_COUNT = 8;

  private final EventLoop loop;
  private final MqttConfig.Capacity capacity;
  private final PauseDetector pauseDetector;
  private final AdaptiveLifoQueue<ConnectAttempt> queue = new AdaptiveLifoQueue<>();
  private final CongestionMonitor congestion;
  private final ResumePacer resumePacer;
  private final Counter delayCounter;
  private final TurnSchedule reconnectTurns = new TurnSchedule();
  private long lastNewSessionNanos;
  private long pausedUntilNanos = Long.MIN_VALUE;
  private boolean isDelayScheduled;
  private int admittedCount;
  private boolean isAdmissionScheduled;
  private boolean isSuspended;

  ConnectAdmission(
      EventLoop loop,
      MqttConfig.Capacity capacity,
      PauseDetector pauseDetector,
      CongestionMonitor congestion,
      ResumePacer resumePacer,
      Counter delayCounter) {
    this.resumePacer = resumePacer;
    this.loop = loop;
    this.capacity = capacity;
    this.pauseDetector = pauseDetector;
    this.congestion = congestion;
    this.delayCounter = delayCounter;
  }

  /**
   * Calls {@link ConnectAttempt#onAdmitted} now or in its turn.
   *
   * @return false if the queue is full
   */
  boolean enqueue(ConnectAttempt attempt) {
    if (queue.isEmpty() && hasFreeSlot() && checkOrAwaitPacing(attempt)) {
      admit(attempt);
      return true;
    }
    boolean hasCapacity = queue.getSize() < capacity.maxQueuedConnects();
    if (hasCapacity) {
      queue.addRequest(attempt, attempt.getArrivalNanos());
      attempt.onQueued();
    }
    return hasCapacity;
  }

  /** Returns the delay before {@link #enqueue} for a client whose last connection was brief. */
  long reserveReconnectTurn(ConnectAttempt attempt) {
    long nowNanos = loop.getMonotonicNanos();
    long intervalNanos =
        congestion.chargeReconnect(nowNanos, reconnectTurns.getRequestGapNanos(nowNanos));
    long delayNanos =
        Math.min(
            reconnectTurns.reserveTurn(nowNanos, intervalNanos, MAX_PACING_DELAY_NANOS),
            attempt.getArrivalNanos() + MAX_PACING_DELAY_NANOS - nowNanos);
    if (delayNanos > 0) {
      delayCounter.increment();
    }
    return delayNanos;
  }

  /** Removes a connection that has not been admitted. */
  void cancel(ConnectAttempt attempt) {
    queue.cancelRequest(attempt, loop.getMonotonicNanos());
  }

  /**
   * Frees the slot of an admitted connection. The next one is admitted after the current I/O cycle,
   * so that closing many connections at once admits none of them.
   */
  void releaseSlot() {
    admittedCount--;
    scheduleAdmission();
  }

  /** While {@code isSuspended}, every CONNECT waits in the queue. */
  void setSuspended(boolean isSuspended) {
    this.isSuspended = isSuspended;
    scheduleAdmission();
  }

  private void scheduleAdmission() {
    if (!queue.isEmpty() && !isAdmissionScheduled) {
      isAdmissionScheduled = true;
      loop.execute(this::admitQueued);
    }
  }

  /** Charges a CONNECT that created a session, or was refused one for lack of memory. */
  void chargeNewSession() {
    long nowNanos = loop.getMonotonicNanos();
    long intervalNanos = congestion.chargeNewSession(nowNanos, nowNanos - lastNewSessionNanos);
    lastNewSessionNanos = nowNanos;
    long startNanos = Math.max(pausedUntilNanos, nowNanos - BURST_SESSION_COUNT * intervalNanos);
    pausedUntilNanos = Math.min(startNanos + intervalNanos, nowNanos + MAX_PACING_DELAY_NANOS);
  }

  private boolean checkOrAwaitPacing(ConnectAttempt attempt) {
    long dueNanos =
        Math.max(
            resumePacer.getNextTurnNanos(),
            Math.min(pausedUntilNanos, attempt.getArrivalNanos() + MAX_PACING_DELAY_NANOS));
    long nowNanos = loop.getMonotonicNanos();
    if (dueNanos > nowNanos && !isDelayScheduled) {
      isDelayScheduled = true;
      delayCounter.increment();
      loop.schedule(Duration.ofNanos(dueNanos - nowNanos), this::endDelay);
    }
    return dueNanos <= nowNanos;
  }

  private void endDelay() {
    isDelayScheduled = false;
    admitQueued();
  }

  private boolean hasFreeSlot() {
    return !isSuspended && admittedCount < capacity.maxConcurrentConnects();
  }

  private void admitQueued() {
    isAdmissionScheduled = false;
    pauseDetector.check();
    while (hasFreeSlot() && !queue.isEmpty()) {
      ConnectAttempt attempt = queue.selectRequest(loop.getMonotonicNanos());
      if (!checkOrAwaitPacing(attempt)) {
        return;
      }
      queue.removeRequest(attempt);
      admit(attempt);
    }
  }

  private void admit(ConnectAttempt attempt) {
    admittedCount++;
    resumePacer.takeTurn(loop.getMonotonicNanos());
    attempt.onAdmitted();
  }
}

package io.onelog.session.client;

import io.onelog.core.loop.AdaptiveLifoQueue;
import io.onelog.core.loop.AlignedTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.SessionListener;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Admits one kind of request, connects or reports of ended connections, to one session shard within
 * an {@link AdmissionWindow}. The rest of a storm waits here, where it delays no command.
 */
final class AdmissionQueue {
  /** A connect that waits for another connection of its client id blocks the next for this long. */
  private static final Duration MAX_HELD_BLOCKING = Duration.ofMillis(100);

  /**
   * A request that has awaited a stream shard for this long is taken for blocked, and leaves the
   * window. A wait for a will that is being stored ends after 300 ms.
   */
  private static final Duration MAX_HELD_TIME = Duration.ofMillis(500);

  /**
   * The same as {@link #MAX_HELD_BLOCKING} for any other request. Before cluster version 4, a
   * leader reports no hold.
   */
  private static final Duration MAX_BLOCKING = Duration.ofSeconds(1);

  /**
   * In a congestion, all channels of a gateway admit at multiples of this period. With hundreds of
   * gateways each request otherwise has its own packet, and the network saturates first.
   */
  private static final Duration BATCH_PERIOD = Duration.ofMillis(50);

  private static final class Admission {
    final long dueNanos;
    final long admittedAtNanos;
    boolean isHeld;

    Admission(long dueNanos, long admittedAtNanos) {
      this.dueNanos = dueNanos;
      this.admittedAtNanos = admittedAtNanos;
    }
  }

  private final EventLoop loop;
  private final AdmissionWindow window;
  private final BooleanSupplier isChannelOpen;
  private final Consumer<SessionConnection> requestSender;
  private final SequencedMap<SessionConnection, Admission> admissions = new LinkedHashMap<>();

  /** Admitted and unanswered, but outside the window. The leader bounds them by their wills. */
  private final Set<SessionConnection> blockedConnections = new LinkedHashSet<>();

  private final AdaptiveLifoQueue<SessionConnection> waiting = new AdaptiveLifoQueue<>();
  private final AlignedTimer batchTimer;
  private long minRoundTripNanos = Long.MAX_VALUE;

  /** The least round trip since {@link #endMeasurement}. */
  private long recentRoundTripNanos = Long.MAX_VALUE;

  /** Whether nothing was pending at the last {@link #checkProgress}, or an answer has followed. */
  private boolean hasProgressed = true;

  private boolean isStalled;

  AdmissionQueue(
      EventLoop loop,
      AdmissionWindow window,
      BooleanSupplier isChannelOpen,
      Consumer<SessionConnection> requestSender) {
    this.loop = loop;
    this.window = window;
    this.isChannelOpen = isChannelOpen;
    this.requestSender = requestSender;
    batchTimer = new AlignedTimer(loop, BATCH_PERIOD, this::admitBatch);
  }

  int getWaitingCount() {
    return waiting.getSize();
  }

  /** Returns the connections whose requests are unanswered, in the order of their admission. */
  List<SessionConnection> listAdmittedConnections() {
    return Stream.concat(blockedConnections.stream(), admissions.keySet().stream()).toList();
  }

  /**
   * Returns since when the oldest request has been due that waits here, or that has been due for
   * long and may wait in the leader. Returns {@link Long#MAX_VALUE} if there is none.
   */
  long findOldestDueNanos() {
    long limitNanos = loop.getMonotonicNanos() - MAX_HELD_BLOCKING.toNanos();
    return admissions.values().stream()
        .mapToLong(admission -> admission.dueNanos)
        .filter(dueNanos -> dueNanos <= limitNanos)
        .reduce(waiting.findOldestArrivalNanos(), Math::min);
  }

  /**
   * Sends the request of {@code connection}, which is due since {@code dueNanos}, in its turn.
   * Returns whether it has to wait.
   */
  boolean addRequest(SessionConnection connection, long dueNanos) {
    if (isStalled) {
      reportBlocked(connection);
    }
    if (waiting.isEmpty() && !window.isCongested(loop.getCycleNanos()) && canAdmit()) {
      admitRequest(connection, dueNanos);
      return false;
    }
    waiting.addRequest(connection, dueNanos);
    scheduleAdmission();
    return true;
  }

  /** Sends the waiting request of {@code connection} now, even beyond the window. */
  void expediteRequest(SessionConnection connection) {
    long dueNanos = waiting.getArrivalNanos(connection, loop.getMonotonicNanos());
    waiting.removeRequest(connection);
    admitRequest(connection, dueNanos);
  }

  /** Sends all waiting requests if the channel is open, and returns whether none is unanswered. */
  boolean flushRequests() {
    if (isChannelOpen.getAsBoolean()) {
      waiting.listRequests().forEach(this::expediteRequest);
    }
    return waiting.isEmpty() && admissions.isEmpty();
  }

  /** Reports the requests as blocked if none has been answered since the previous call. */
  void checkProgress() {
    boolean wasStalled = isStalled;
    isStalled = !hasProgressed;
    hasProgressed = waiting.isEmpty() && admissions.isEmpty();
    if (isStalled && !wasStalled) {
      Stream.concat(admissions.keySet().stream(), waiting.listRequests().stream())
          .toList()
          .forEach(AdmissionQueue::reportBlocked);
    }
  }

  /**
   * If {@code isLeaderPrompt}, nothing queues in front of the leader, so the recent round trips
   * show what a commit takes now. That can rise, as with slower disks or the loss of a near site.
   */
  void endMeasurement(boolean isLeaderPrompt) {
    if (isLeaderPrompt && recentRoundTripNanos != Long.MAX_VALUE) {
      minRoundTripNanos = recentRoundTripNanos;
    }
    recentRoundTripNanos = Long.MAX_VALUE;
  }

  void cancelWaitingRequest(SessionConnection connection) {
    waiting.cancelRequest(connection, loop.getMonotonicNanos());
  }

  void admitWaitingRequests() {
    if (window.isCongested(loop.getCycleNanos())) {
      scheduleAdmission();
    } else {
      admitBatch();
    }
  }

  /** Ends the measurement of a request that now waits for something other than a queue. */
  void onRequestHeld(SessionConnection connection, boolean awaitsStream) {
    Admission admission = admissions.get(connection);
    if (admission != null && !admission.isHeld) {
      admission.isHeld = true;
      recordAnswer(admission);
    }
    if (admission != null && awaitsStream) {
      loop.schedule(MAX_HELD_TIME, () -> moveOutOfWindow(connection, admission));
    }
  }

  private void moveOutOfWindow(SessionConnection connection, Admission admission) {
    if (admissions.remove(connection, admission)) {
      blockedConnections.add(connection);
      reportBlocked(connection);
      admitWaitingRequests();
    }
  }

  private static void reportBlocked(SessionConnection connection) {
    SessionListener listener = connection.listener;
    if (listener != null) {
      listener.onConnectBlocked();
    }
  }

  /** {@code isCommitted} says whether the answer has waited for the commit of the request. */
  void completeRequest(SessionConnection connection, boolean isCommitted) {
    blockedConnections.remove(connection);
    Admission admission = admissions.remove(connection);
    hasProgressed |= admission != null && isCommitted;
    isStalled &= !hasProgressed;
    if (admission != null && !admission.isHeld && isCommitted) {
      recentRoundTripNanos =
          Math.min(recentRoundTripNanos, loop.getMonotonicNanos() - admission.admittedAtNanos);
      minRoundTripNanos = Math.min(minRoundTripNanos, recentRoundTripNanos);
      recordAnswer(admission);
    }
  }

  void onLeaderChanged() {
    minRoundTripNanos = Long.MAX_VALUE;
    recentRoundTripNanos = Long.MAX_VALUE;
  }

  private void recordAnswer(Admission admission) {
    long nowNanos = loop.getMonotonicNanos();
    long roundTripNanos = nowNanos - admission.admittedAtNanos;
    long baseNanos = minRoundTripNanos == Long.MAX_VALUE ? 0 : minRoundTripNanos;
    // A request may wait for the commit in progress, which is no queue even if commits are slow.
    long commitWaitNanos = Math.max(0, baseNanos - AdmissionWindow.MAX_QUEUE_NANOS);
    window.recordAnswer(
        admission.admittedAtNanos, roundTripNanos - baseNanos - commitWaitNanos, nowNanos);
  }

  private boolean canAdmit() {
    return isChannelOpen.getAsBoolean()
        && (window.hasCapacity(admissions.size())
            || (admissions.size() < window.getMaxSize()
                && hasBlockedTooLong(admissions.lastEntry().getValue())));
  }

  private boolean hasBlockedTooLong(Admission admission) {
    return loop.getMonotonicNanos() - admission.admittedAtNanos
        >= (admission.isHeld ? MAX_HELD_BLOCKING : MAX_BLOCKING).toNanos();
  }

  private void admitRequest(SessionConnection connection, long dueNanos) {
    admissions.put(connection, new Admission(dueNanos, loop.getMonotonicNanos()));
    requestSender.accept(connection);
  }

  private void admitBatch() {
    while (!waiting.isEmpty() && canAdmit()) {
      expediteRequest(waiting.selectRequest(loop.getMonotonicNanos()));
    }
    scheduleAdmission();
  }

  private void scheduleAdmission() {
    if (!waiting.isEmpty() && isChannelOpen.getAsBoolean()) {
      batchTimer.requestRun();
    }
  }
}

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

  /**
   * A heartbeat that has queued for longer shows a congestion, whatever the base round trips say.
   * They may have been measured in it.
   */
  private static final Duration MAX_HEARTBEAT_DELAY = Duration.ofMillis(100);

  private static final Duration THROTTLED_INTERVAL = Duration.ofSeconds(1);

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
  private final AdmissionWindow window = new AdmissionWindow();
  private final BooleanSupplier isChannelOpen;
  private final Consumer<SessionConnection> requestSender;
  private final SequencedMap<SessionConnection, Admission> admissions = new LinkedHashMap<>();

  /** Admitted and unanswered, but outside the window. The leader bounds them by their wills. */
  private final Set<SessionConnection> blockedConnections = new LinkedHashSet<>();

  private final AdaptiveLifoQueue<SessionConnection> waiting = new AdaptiveLifoQueue<>();
  private final AlignedTimer batchTimer;
  private final BaseRoundTrip commitRoundTrip = new BaseRoundTrip();

  /** That of the answer that a connect waits for a takeover, which follows no commit. */
  private final BaseRoundTrip holdRoundTrip = new BaseRoundTrip();

  private boolean isHeartbeatLate;
  private long throttleEndNanos = Long.MIN_VALUE;
  private long nextThrottledTurnNanos = Long.MIN_VALUE;

  /** Whether nothing was pending at the last {@link #checkProgress}, or an answer has followed. */
  private boolean hasProgressed = true;

  private boolean isStalled;

  AdmissionQueue(
      EventLoop loop, BooleanSupplier isChannelOpen, Consumer<SessionConnection> requestSender) {
    this.loop = loop;
    this.isChannelOpen = isChannelOpen;
    this.requestSender = requestSender;
    batchTimer = new AlignedTimer(loop, BATCH_PERIOD, this::admitBatch);
  }

  void setWindowBounds(AdmissionWindow.Bounds bounds) {
    window.setBounds(bounds);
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
    if (waiting.isEmpty() && !window.isCongested(loop.getCycleNanos()) && tryTakeTurn()) {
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
    if (hasProgressed) {
      window.recordIdleness();
    }
    if (isStalled && !wasStalled) {
      Stream.concat(admissions.keySet().stream(), waiting.listRequests().stream())
          .toList()
          .forEach(AdmissionQueue::reportBlocked);
    }
  }

  /**
   * Takes the queuing delay of a heartbeat, which waits for the leader's loop but for no commit. If
   * that is short and the window is at its floor, the recent round trips show what a commit takes
   * now. That can rise, as with slower disks or the loss of a near site.
   */
  void recordHeartbeatDelay(long queueNanos) {
    isHeartbeatLate = queueNanos > MAX_HEARTBEAT_DELAY.toNanos();
    boolean mayRise = queueNanos <= AdmissionWindow.MAX_QUEUE_NANOS && window.isAtFloor();
    commitRoundTrip.endInterval(mayRise);
    holdRoundTrip.endInterval(mayRise);
  }

  /** Admits one request per {@link #THROTTLED_INTERVAL}, for {@code duration}. */
  void throttleRequests(Duration duration) {
    throttleEndNanos = loop.getCycleNanos() + duration.toNanos();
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
      recordAnswer(admission, awaitsStream ? commitRoundTrip : holdRoundTrip);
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
      recordAnswer(admission, commitRoundTrip);
    }
  }

  void onLeaderChanged() {
    commitRoundTrip.reset();
    holdRoundTrip.reset();
  }

  private void recordAnswer(Admission admission, BaseRoundTrip base) {
    long nowNanos = loop.getMonotonicNanos();
    long queueNanos = base.recordRoundTrip(nowNanos - admission.admittedAtNanos);
    window.recordAnswer(
        admission.admittedAtNanos, isHeartbeatLate ? Long.MAX_VALUE : queueNanos, nowNanos);
  }

  private boolean tryTakeTurn() {
    long nowNanos = loop.getCycleNanos();
    if (nowNanos < Math.min(throttleEndNanos, nextThrottledTurnNanos) || !canAdmit()) {
      return false;
    }
    nextThrottledTurnNanos = nowNanos + THROTTLED_INTERVAL.toNanos();
    return true;
  }

  private boolean canAdmit() {
    return isChannelOpen.getAsBoolean()
        && (window.hasCapacity(admissions.size())
            || (admissions.size() < window.getMaxBlockedCount()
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
    while (!waiting.isEmpty() && tryTakeTurn()) {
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

package io.onelog.session.client;

import io.onelog.core.loop.AdaptiveLifoQueue;
import io.onelog.core.loop.AlignedTimer;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Admits one kind of request, connects or reports of ended connections, to one session shard within
 * an {@link AdmissionWindow}. The rest of a storm waits here, where it delays no command.
 */
final class AdmissionQueue {
  /** A connect that waits for another connection of its client id blocks the next for this long. */
  private static final Duration MAX_HELD_BLOCKING = Duration.ofMillis(100);

  /** The same for any other request. Before cluster version 4, a leader reports no hold. */
  private static final Duration MAX_BLOCKING = Duration.ofSeconds(1);

  /**
   * In a congestion, all channels of a gateway admit at multiples of this period. With hundreds of
   * gateways each request otherwise has its own packet, and the network saturates first.
   */
  private static final Duration BATCH_PERIOD = Duration.ofMillis(50);

  private static final class Admission {
    final long admittedAtNanos;
    boolean isHeld;

    Admission(long admittedAtNanos) {
      this.admittedAtNanos = admittedAtNanos;
    }
  }

  private final EventLoop loop;
  private final AdmissionWindow window;
  private final BooleanSupplier isChannelOpen;
  private final Consumer<SessionConnection> requestSender;
  private final SequencedMap<SessionConnection, Admission> admissions = new LinkedHashMap<>();
  private final AdaptiveLifoQueue<SessionConnection> waiting = new AdaptiveLifoQueue<>();
  private final AlignedTimer batchTimer;
  private long minRoundTripNanos = Long.MAX_VALUE;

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
  Collection<SessionConnection> getAdmittedConnections() {
    return admissions.keySet();
  }

  /** Sends the request of {@code connection}, which is due since {@code dueNanos}, in its turn. */
  void addRequest(SessionConnection connection, long dueNanos) {
    if (waiting.isEmpty() && !window.isCongested(loop.getCycleNanos()) && canAdmit()) {
      admitRequest(connection);
    } else {
      waiting.addRequest(connection, dueNanos);
      scheduleAdmission();
    }
  }

  /** Sends the waiting request of {@code connection} now, even beyond the window. */
  void expediteRequest(SessionConnection connection) {
    waiting.removeRequest(connection);
    admitRequest(connection);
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
  void onRequestHeld(SessionConnection connection) {
    Admission admission = admissions.get(connection);
    if (admission != null && !admission.isHeld) {
      admission.isHeld = true;
      recordAnswer(admission);
    }
  }

  /** {@code isCommitted} says whether the answer has waited for the commit of the request. */
  void completeRequest(SessionConnection connection, boolean isCommitted) {
    Admission admission = admissions.remove(connection);
    if (admission != null && !admission.isHeld && isCommitted) {
      minRoundTripNanos =
          Math.min(minRoundTripNanos, loop.getMonotonicNanos() - admission.admittedAtNanos);
      recordAnswer(admission);
    }
  }

  void onLeaderChanged() {
    minRoundTripNanos = Long.MAX_VALUE;
  }

  private void recordAnswer(Admission admission) {
    long nowNanos = loop.getMonotonicNanos();
    long roundTripNanos = nowNanos - admission.admittedAtNanos;
    window.recordAnswer(
        admission.admittedAtNanos,
        roundTripNanos - (minRoundTripNanos == Long.MAX_VALUE ? 0 : minRoundTripNanos),
        nowNanos);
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

  private void admitRequest(SessionConnection connection) {
    admissions.put(connection, new Admission(loop.getMonotonicNanos()));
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

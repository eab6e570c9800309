package io.onelog.mqtt;

import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Paces the large publishes of all connections of a gateway together, in the order of their
 * arrival. Its timeout and its size limit release a publish early, so it closes no connection. See
 * journal/3912-flood-paced-per-connection.md.
 */
final class LargePublishQueue {
  /** All connections together may be as fast as this many paced ones. */
  private static final int FULL_RATE_CONNECTION_COUNT = 4;

  private static final int BURST_MEBIBYTES = 4;
  private static final int KIB_PER_MEBIBYTE = 1024;

  /** The interval may shrink during a wait. */
  private static final long MAX_CHECK_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private record Waiter(
      PacketInput connection, int sizeKib, long deadlineNanos, Runnable onGranted) {}

  private final EventLoop loop;
  private final CongestionMonitor congestion;
  private final long timeoutNanos;
  private final long maxWaitingKib;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long waitingKib;

  /** The bytes that were granted ahead of the rate, as of {@link #updatedNanos}. */
  private double excessMebibytes;

  private long updatedNanos;
  private boolean isCheckScheduled;

  LargePublishQueue(EventLoop loop, CongestionMonitor congestion, MqttConfig config) {
    this.loop = loop;
    this.congestion = congestion;
    timeoutNanos = config.timeouts().holdTimeout().toNanos() / 3;
    maxWaitingKib =
        Math.min(config.capacity().maxInputBytes(), config.capacity().maxBufferedBytes()) / 3 >> 10;
  }

  /** Returns whether {@code sizeKib} may pass now. Otherwise {@code onGranted} runs later. */
  boolean checkOrAwaitTurn(PacketInput connection, int sizeKib, Runnable onGranted) {
    if (waiters.isEmpty() && computeDelayNanos() == 0) {
      chargeTurn(sizeKib);
      return true;
    }
    waiters.add(
        new Waiter(connection, sizeKib, loop.getMonotonicNanos() + timeoutNanos, onGranted));
    waitingKib += sizeKib;
    if (waitingKib > maxWaitingKib) {
      loop.executeInNextCycle(this::grantTurns);
    } else {
      scheduleCheck(computeDelayNanos());
    }
    return false;
  }

  private void grantTurns() {
    while (!waiters.isEmpty()) {
      long delayNanos =
          Math.min(
              computeDelayNanos(), waiters.element().deadlineNanos() - loop.getMonotonicNanos());
      boolean isDue = delayNanos <= 0 || waitingKib > maxWaitingKib;
      if (!isDue || loop.getWorkBudget().isExhausted()) {
        scheduleCheck(isDue ? 0 : delayNanos);
        return;
      }
      Waiter waiter = waiters.remove();
      waitingKib -= waiter.sizeKib();
      if (!waiter.connection().isClosed()) {
        chargeTurn(waiter.sizeKib());
        loop.getWorkBudget().chargeBytes((long) waiter.sizeKib() << 10);
        waiter.onGranted().run();
      }
    }
  }

  private void scheduleCheck(long delayNanos) {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      loop.schedule(
          Duration.ofNanos(Math.min(delayNanos, MAX_CHECK_DELAY_NANOS)),
          () -> {
            isCheckScheduled = false;
            grantTurns();
          });
    }
  }

  /** An early release is charged only up to the burst, so that its debt ends with the flood. */
  private void chargeTurn(int sizeKib) {
    excessMebibytes =
        Math.min(excessMebibytes, BURST_MEBIBYTES) + (double) sizeKib / KIB_PER_MEBIBYTE;
  }

  private long computeDelayNanos() {
    long nowNanos = loop.getMonotonicNanos();
    // A half-used burst counts as activity, which lets the interval adapt.
    long gapNanos = excessMebibytes > BURST_MEBIBYTES / 2.0 ? 0 : Long.MAX_VALUE;
    long intervalNanos = congestion.chargeMebibyte(nowNanos, gapNanos) / FULL_RATE_CONNECTION_COUNT;
    excessMebibytes =
        intervalNanos == 0
            ? 0
            : Math.max(0, excessMebibytes - (double) (nowNanos - updatedNanos) / intervalNanos);
    updatedNanos = nowNanos;
    return (long) (Math.max(0, excessMebibytes - BURST_MEBIBYTES) * intervalNanos);
  }
}

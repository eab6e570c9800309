package io.onelog.mqtt;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Paces the large publishes of all connections of a gateway together, in the order of their
 * arrival. Its timeout grants a turn early, so it closes no connection. A connection has at most
 * two requests. See journal/3912-flood-paced-per-connection.md.
 */
final class LargePublishQueue {
  /** Every packet of this size needs a turn. */
  static final int MIN_PACKET_BYTES = 128 << 10;

  enum TurnState {
    NOT_REQUESTED,
    WAITING,
    GRANTED
  }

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
  private final Counter delayedPublishes;
  private final Queue<Waiter> waiters = new ArrayDeque<>();

  /** The bytes that were granted ahead of the rate, as of {@link #updatedNanos}. */
  private double excessMebibytes;

  private long updatedNanos;
  private boolean isCheckScheduled;

  LargePublishQueue(
      EventLoop loop, CongestionMonitor congestion, MqttConfig config, Counter delayedPublishes) {
    this.loop = loop;
    this.congestion = congestion;
    timeoutNanos = config.timeouts().holdTimeout().toNanos() / 3;
    this.delayedPublishes = delayedPublishes;
  }

  /** {@code onGranted} runs later if the result is {@link TurnState#WAITING}. */
  TurnState requestTurn(PacketInput connection, int sizeKib, Runnable onGranted) {
    long delayNanos = computeDelayNanos();
    if (waiters.isEmpty() && delayNanos == 0) {
      chargeTurn(sizeKib);
      return TurnState.GRANTED;
    }
    waiters.add(
        new Waiter(connection, sizeKib, loop.getMonotonicNanos() + timeoutNanos, onGranted));
    delayedPublishes.increment();
    scheduleCheck(delayNanos);
    return TurnState.WAITING;
  }

  private void grantTurns() {
    while (!waiters.isEmpty()) {
      long delayNanos =
          Math.min(
              computeDelayNanos(), waiters.element().deadlineNanos() - loop.getMonotonicNanos());
      if (delayNanos > 0 || loop.getWorkBudget().isExhausted()) {
        scheduleCheck(Math.max(0, delayNanos));
        return;
      }
      Waiter waiter = waiters.remove();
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

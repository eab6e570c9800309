package io.onelog.mqtt;

import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for a condition of an ending connection, for which no single event exists. */
final class ConditionPoller {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private ConditionPoller() {}

  /**
   * Runs {@code action} once {@code condition} holds, even during this call, or after {@code
   * timeout}.
   */
  static void runWhen(
      EventLoop loop, BooleanSupplier condition, Duration timeout, Runnable action) {
    pollCondition(loop, condition, loop.getMonotonicNanos() + timeout.toNanos(), action);
  }

  private static void pollCondition(
      EventLoop loop, BooleanSupplier condition, long deadlineNanos, Runnable action) {
    if (condition.getAsBoolean() || loop.getMonotonicNanos() >= deadlineNanos) {
      action.run();
    } else {
      loop.schedule(POLL_INTERVAL, () -> pollCondition(loop, condition, deadlineNanos, action));
    }
  }
}

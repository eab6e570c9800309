package io.onelog.session.server.shard.connection;

import io.onelog.session.SessionConfig;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Checks that wait for one grace period. Only the ticks at which the shard is writable count,
 * because only then can a device return.
 */
final class GracePeriods {
  private record GracePeriod(long endTick, Supplier<Iterator<Runnable>> checks) {}

  private final long durationTickCount;
  private final Queue<GracePeriod> periods = new ArrayDeque<>();
  private Iterator<Runnable> dueChecks = Collections.emptyIterator();
  private long tickCount;

  GracePeriods(SessionConfig.Timeouts timeouts) {
    durationTickCount = timeouts.gatewayGracePeriod().dividedBy(timeouts.tickInterval());
  }

  void countWritableTick() {
    tickCount++;
  }

  /**
   * Starts a grace period, after which {@code check} is due for each element that {@code items}
   * then returns in a list of its own.
   */
  <T> void startPeriod(Supplier<List<T>> items, Consumer<T> check) {
    periods.add(
        new GracePeriod(
            tickCount + durationTickCount,
            () -> items.get().stream().<Runnable>map(item -> () -> check.accept(item)).iterator()));
  }

  /** Runs one due check, and returns false if there is none. */
  boolean runNextCheck() {
    while (!dueChecks.hasNext()) {
      if (periods.isEmpty() || periods.element().endTick() > tickCount) {
        return false;
      }
      dueChecks = periods.remove().checks().get();
    }
    dueChecks.next().run();
    return true;
  }
}

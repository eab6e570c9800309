package io.onelog.session.server.shard.connection;

import io.onelog.session.server.shard.SessionClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Checks that wait for one grace period. It is measured by the {@link SessionClock}, because a
 * device can return only while the shard is writable.
 */
final class GracePeriods {
  private record GracePeriod(long endMs, Supplier<Iterator<Runnable>> checks) {}

  private final SessionClock clock;
  private final long durationMs;
  private final Queue<GracePeriod> periods = new ArrayDeque<>();
  private Iterator<Runnable> dueChecks = Collections.emptyIterator();

  GracePeriods(SessionClock clock, Duration duration) {
    this.clock = clock;
    durationMs = duration.toMillis();
  }

  /**
   * Starts a grace period, after which {@code check} is due for each element that {@code items}
   * then has.
   */
  <T> void startPeriod(Collection<T> items, Consumer<T> check) {
    periods.add(
        new GracePeriod(
            clock.getMillis() + durationMs,
            () ->
                List.copyOf(items).stream()
                    .<Runnable>map(item -> () -> check.accept(item))
                    .iterator()));
  }

  /** Runs one due check, and returns false if there is none. */
  boolean runNextCheck() {
    while (!dueChecks.hasNext()) {
      if (periods.isEmpty() || periods.element().endMs() > clock.getMillis()) {
        return false;
      }
      dueChecks = periods.remove().checks().get();
    }
    dueChecks.next().run();
    return true;
  }
}

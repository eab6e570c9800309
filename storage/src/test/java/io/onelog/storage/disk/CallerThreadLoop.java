package io.onelog.storage.disk;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.WorkBudget;
import io.onelog.core.time.ClusterClock;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** A loop in real time that runs inside {@link #runUntil}. */
final class CallerThreadLoop implements EventLoop {
  private final ClusterClock clock = ClusterClock.createForHost();

  private record Timer(long dueNanos, Runnable task) {}

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
  private final RandomGenerator random = new SplittableRandom();
  private final WorkBudget workBudget = new WorkBudget(WorkBudget.DEFAULT_LIMIT);

  void runUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      long waitNanos =
          timers.isEmpty() ? Long.MAX_VALUE : timers.element().dueNanos - getMonotonicNanos();
      Runnable task = tasks.poll(waitNanos, TimeUnit.NANOSECONDS);
      workBudget.reset();
      if (task != null) {
        task.run();
      }
      if (waitNanos <= 0) {
        timers.remove().task.run();
      }
    }
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public ClusterClock getClock() {
    return clock;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public WorkBudget getWorkBudget() {
    return workBudget;
  }

  @Override
  public void executeInNextCycle(Runnable task) {
    execute(task);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    Timer timer = new Timer(getMonotonicNanos() + delay.toNanos(), task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }
}

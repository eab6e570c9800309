package io.onelog.transport.netty;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Runs some loops of a {@link LoopGroup} in turn. Each pass runs the tasks and timers of all of
 * them, but the backlog of only one, so a task waits for at most one slice of other work.
 */
final class LoopThread extends FastThreadLocalThread {
  private static final long MAX_WAKE_UP_DELAY_NANOS = Duration.ofMillis(2).toNanos();

  private final LoopGroup group;
  private final DescriptorWaiter waiter = new DescriptorWaiter();
  private final Queue<NativeEventLoop> arrivingLoops = new ConcurrentLinkedQueue<>();
  private final List<NativeEventLoop> loops = new ArrayList<>();
  private final List<LoopThread> threadsToWake = new ArrayList<>();
  private final Queue<Runnable> finalTasks = new ArrayDeque<>();
  private long wakeUpDeadlineNanos;
  private int backlogIndex;

  LoopThread(LoopGroup group, String name) {
    super(name);
    this.group = group;
  }

  /** Thread-safe. */
  void adoptLoop(NativeEventLoop loop) {
    arrivingLoops.add(loop);
    waiter.wakeUp();
  }

  /**
   * Makes this thread look for tasks. Thread-safe. Another loop thread first handles the socket
   * events that it has polled, so that one wake-up covers all that follows from them.
   */
  void requestWakeUp() {
    if (!(Thread.currentThread() instanceof LoopThread caller)) {
      waiter.wakeUp();
    } else if (!caller.equals(this) && !caller.threadsToWake.contains(this)) {
      caller.threadsToWake.add(this);
    }
  }

  /** Runs {@code task} after the cycles of the current pass. Only this thread may call it. */
  void addFinalTask(Runnable task) {
    finalTasks.add(task);
  }

  @Override
  public void run() {
    try (waiter) {
      while (!group.isClosed()) {
        runPass();
      }
      loops.addAll(arrivingLoops);
      loops.forEach(loop -> loop.getPoller().close());
    } catch (Throwable failure) {
      group.reportFailure(failure);
    }
  }

  private void runPass() {
    waitForWork();
    long nowNanos = NativeEventLoop.readMonotonicNanos();
    if (threadsToWake.isEmpty()) {
      wakeUpDeadlineNanos = nowNanos + MAX_WAKE_UP_DELAY_NANOS;
    }
    for (int index = 0; index < loops.size(); index++) {
      loops.get(index).runCycle(nowNanos, waiter.isReadable(index));
    }
    runFinalTasks();
    wakeThreadsIfDue();
    runOneBacklog();
    runFinalTasks();
    wakeThreadsIfDue();
    group.balanceIfDue(nowNanos);
    exchangeLoops();
  }

  private void waitForWork() {
    waiter.prepareWait(loops.size());
    long wakeUpNanos = arrivingLoops.isEmpty() && !group.isClosed() ? Long.MAX_VALUE : 0;
    boolean isPolling = false;
    for (int index = 0; index < loops.size(); index++) {
      isPolling |= loops.get(index).isPollingOnTimer();
    }
    for (int index = 0; index < loops.size(); index++) {
      NativeEventLoop loop = loops.get(index);
      waiter.setDescriptor(index, loop.getWatchedDescriptor());
      wakeUpNanos = Math.min(wakeUpNanos, loop.getWakeUpNanos(isPolling));
    }
    waiter.waitForEvents(Math.max(0, wakeUpNanos - NativeEventLoop.readMonotonicNanos()));
  }

  private void runFinalTasks() {
    while (!finalTasks.isEmpty()) {
      finalTasks.remove().run();
    }
  }

  private void runOneBacklog() {
    for (int count = loops.size(); count > 0; count--) {
      backlogIndex = (backlogIndex + 1) % loops.size();
      if (loops.get(backlogIndex).hasBacklog()) {
        loops.get(backlogIndex).runBacklogCycle();
        return;
      }
    }
  }

  private void wakeThreadsIfDue() {
    if (!threadsToWake.isEmpty()
        && (!hasPendingEvents() || NativeEventLoop.readMonotonicNanos() >= wakeUpDeadlineNanos)) {
      while (!threadsToWake.isEmpty()) {
        threadsToWake.removeLast().waiter.wakeUp();
      }
    }
  }

  private boolean hasPendingEvents() {
    for (int index = 0; index < loops.size(); index++) {
      if (loops.get(index).hasPendingEvents()) {
        return true;
      }
    }
    return false;
  }

  private void exchangeLoops() {
    for (int index = loops.size() - 1; index >= 0; index--) {
      LoopThread target = loops.get(index).getAssignedThread();
      if (!target.equals(this)) {
        loops.remove(index).moveToThread(target);
        wakeThreadsIfDue();
      }
    }
    while (!arrivingLoops.isEmpty()) {
      loops.add(arrivingLoops.remove());
    }
  }
}

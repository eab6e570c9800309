package io.onelog.transport.netty;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.Promise;
import io.onelog.core.Environment;
import io.onelog.core.Stage;
import io.onelog.core.StageSampler;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.ContinuationQueue;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.WorkBudget;
import io.onelog.core.time.ClusterClock;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An {@link EventLoop} with real sockets and time. One thread of its {@link LoopGroup} at a time
 * runs its cycles.
 */
public final class NativeEventLoop implements EventLoop {
  private static final long ORIGIN_NANOS = System.nanoTime() - Duration.ofHours(1).toNanos();
  private static final long MAX_TASK_NANOS_PER_CYCLE = Duration.ofMillis(2).toNanos();
  private static final int TASKS_PER_CLOCK_READ = 4;

  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final WorkBudget workBudget = new WorkBudget(WorkBudget.DEFAULT_LIMIT);
  private final ContinuationQueue continuations = new ContinuationQueue(workBudget);
  private final Runnable continuationRunner = continuations::runTasks;
  private final Runnable timerRunner = this::runTimers;
  private final TaskQueue tasks = new TaskQueue();
  private final TimerQueue timers = new TimerQueue();
  private final SocketPoller poller = new SocketPoller();
  private final String name;
  private final LoopGroup group;
  private final PollPacer pacer;
  private final CycleTimer cycleTimer;
  private volatile LoopThread thread;
  private volatile LoopThread assignedThread;
  private @Nullable StageSampler writeStage;
  private long cycleNanos = readMonotonicNanos();

  NativeEventLoop(String name, LoopGroup group, LoopThread thread, PollPacer pacer) {
    this.name = name;
    this.group = group;
    this.thread = thread;
    this.assignedThread = thread;
    this.pacer = pacer;
    this.cycleTimer = new CycleTimer(name);
  }

  static long readMonotonicNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  /**
   * Runs {@code task} on this loop, waits for it, and returns its result or throws its exception.
   * Never call it on a loop, which may share this loop's thread.
   */
  public <T> T call(Callable<T> task) {
    Promise<T> result = ImmediateEventExecutor.INSTANCE.newPromise();
    execute(
        () -> {
          try {
            result.trySuccess(task.call());
          } catch (Throwable failure) {
            result.tryFailure(failure);
          }
        });
    return result.syncUninterruptibly().getNow();
  }

  /** Reports the loop's cycles to {@code metrics} from now on, so as to exclude its start-up. */
  public void startCycleMetrics(MeterRegistry metrics) {
    execute(
        () -> {
          cycleTimer.startMetrics(metrics);
          writeStage = new StageSampler(new Environment(this, metrics), Stage.SOCKET_WRITE);
        });
  }

  @Override
  public long getMonotonicNanos() {
    return readMonotonicNanos();
  }

  @Override
  public long getCycleNanos() {
    return cycleNanos;
  }

  @Override
  public ClusterClock getClock() {
    return group.getClock();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    if (thread.equals(Thread.currentThread())) {
      tasks.addLocalTask(task);
    } else {
      tasks.addForeignTask(task);
      // The loop may have moved meanwhile, so its thread is read again.
      thread.requestWakeUp();
    }
  }

  @Override
  public void executeAfterAllCycles(Runnable task) {
    thread.addFinalTask(() -> runGuarded(task));
  }

  @Override
  public void prepareForBurst() {
    group.spreadLoops();
  }

  @Override
  public void alignPolls(long periodNanos, long phaseNanos) {
    pacer.alignPolls(periodNanos, phaseNanos);
  }

  @Override
  public WorkBudget getWorkBudget() {
    return workBudget;
  }

  @Override
  public void executeInNextCycle(Runnable task) {
    continuations.add(task);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    if (!thread.equals(Thread.currentThread())) {
      throw new IllegalStateException(
          "schedule on loop=" + name + " from thread=" + Thread.currentThread().getName());
    }
    return timers.addTimer(readMonotonicNanos(), delay.toNanos(), task);
  }

  /** Returns the descriptor whose readiness must wake this loop's thread, if any. */
  int getWatchedDescriptor() {
    return pacer.isPollingOnTimer() || poller.getSocketCount() == 0
        ? DescriptorWaiter.NO_DESCRIPTOR
        : poller.getDescriptor();
  }

  /** Returns the time until which this loop has nothing to do, unless a socket becomes ready. */
  long getWakeUpNanos(boolean isThreadPolling) {
    if (!tasks.isEmpty() || hasBacklog()) {
      return 0;
    }
    return Math.min(timers.getWakeUpNanos(isThreadPolling), getNextPollNanos());
  }

  /** Polls the sockets if that is due, and runs the due timers and the tasks. */
  void runCycle(long nowNanos, boolean isSocketReady) {
    boolean isPollDue = (isSocketReady || getNextPollNanos() <= nowNanos) && !hasPendingEvents();
    if (!isPollDue && tasks.isEmpty() && !timers.hasDueTask(nowNanos)) {
      return;
    }
    cycleNanos = readMonotonicNanos();
    if (isPollDue) {
      pacer.recordPoll(cycleNanos, poller.pollEvents(), poller.getSocketCount());
      if (!pacer.isDelayTolerant()) {
        poller.handleEvents();
      }
    }
    // A due timer follows the earlier tasks, whose messages may make it obsolete.
    if (timers.hasDueTask(cycleNanos)) {
      tasks.addLocalTask(timerRunner);
    }
    finishCycle();
  }

  boolean isPollingOnTimer() {
    return pacer.isPollingOnTimer();
  }

  boolean hasPendingEvents() {
    return poller.hasPendingEvents();
  }

  boolean hasBacklog() {
    return poller.hasPendingEvents() || !continuations.isEmpty();
  }

  /** Runs one slice of the pending socket events and one of the continuations. */
  void runBacklogCycle() {
    cycleNanos = readMonotonicNanos();
    if (poller.hasPendingEvents()) {
      poller.handleEvents();
    }
    runGuarded(continuationRunner);
    finishCycle();
  }

  String getName() {
    return name;
  }

  SocketPoller getPoller() {
    return poller;
  }

  CycleTimer getCycleTimer() {
    return cycleTimer;
  }

  /** Returns null before {@link #startCycleMetrics}. */
  @Nullable StageSampler getWriteStage() {
    return writeStage;
  }

  LoopThread getAssignedThread() {
    return assignedThread;
  }

  /** Thread-safe. The loop moves after its current cycle. */
  void assignThread(LoopThread target) {
    assignedThread = target;
  }

  /** Called by the current thread, which must not touch the loop afterwards. */
  void moveToThread(LoopThread target) {
    thread = target;
    target.adoptLoop(this);
  }

  void reportFailure(Throwable failure) {
    group.reportFailure(failure);
  }

  private long getNextPollNanos() {
    if (poller.isPollTruncated()) {
      return 0;
    }
    return pacer.isPollingOnTimer() ? pacer.getNextPollNanos() : Long.MAX_VALUE;
  }

  private void runTimers() {
    for (Runnable task = timers.pollDueTask(cycleNanos);
        task != null;
        task = timers.pollDueTask(cycleNanos)) {
      runGuarded(task);
    }
  }

  private void finishCycle() {
    int taskCount = 0;
    for (Runnable task = tasks.pollTask(); task != null; task = tasks.pollTask()) {
      runGuarded(task);
      if (++taskCount % TASKS_PER_CLOCK_READ == 0
          && readMonotonicNanos() - cycleNanos > MAX_TASK_NANOS_PER_CYCLE) {
        break;
      }
    }
    cycleTimer.recordCycle(readMonotonicNanos() - cycleNanos);
  }

  private void runGuarded(Runnable task) {
    workBudget.reset();
    try {
      task.run();
    } catch (Throwable failure) {
      reportFailure(failure);
    }
  }
}

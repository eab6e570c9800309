package io.onelog.transport.netty;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.onelog.core.Environment;
import io.onelog.core.Stage;
import io.onelog.core.StageSampler;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.ContinuationQueue;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.WorkBudget;
import io.onelog.core.time.ClusterClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An {@link EventLoop} on its own thread. */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final long ORIGIN_NANOS = System.nanoTime() - Duration.ofHours(1).toNanos();
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 2;
  private static final long MAX_TASK_MILLIS_PER_CYCLE = 20;

  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final WorkBudget workBudget = new WorkBudget(WorkBudget.DEFAULT_LIMIT);
  private final ContinuationQueue continuations = new ContinuationQueue(workBudget);
  private final ClientSocketScheduler clientSockets = new ClientSocketScheduler();
  private final String threadName;
  private final ClusterClock clock;
  private final PollPacer pacer;
  private final IoEventLoop nettyLoop;
  private final Consumer<Throwable> failureHandler;
  private @Nullable CycleTimer cycleTimer;
  private @Nullable StageSampler writeStage;

  /**
   * {@code failureHandler} gets whatever escapes a task or a handler, and should stop the process.
   */
  public NettyEventLoop(
      String threadName, Duration busyPollInterval, Consumer<Throwable> failureHandler) {
    this(threadName, busyPollInterval, ClusterClock.createForHost(), failureHandler);
  }

  /** Creates one of the loops of a node, which share {@code clock}. */
  public NettyEventLoop(
      String threadName,
      Duration busyPollInterval,
      ClusterClock clock,
      Consumer<Throwable> failureHandler) {
    if (!Epoll.isAvailable()) {
      throw new UncheckedIOException(
          "cannot load the native transport for Linux on x86-64 or AArch64: "
              + Epoll.unavailabilityCause(),
          new IOException(Epoll.unavailabilityCause()));
    }
    this.threadName = threadName;
    this.clock = clock;
    this.pacer = new PollPacer(busyPollInterval);
    this.nettyLoop =
        new SingleThreadIoEventLoop(
            null,
            new DefaultThreadFactory(threadName),
            EpollIoHandler.newFactory(),
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            MAX_TASK_MILLIS_PER_CYCLE) {
          // Netty blocks in a poll only while this is false.
          @Override
          protected boolean hasTasks() {
            return super.hasTasks() || hasUnfinishedWork();
          }

          @Override
          protected int runIo() {
            if (cycleTimer != null) {
              cycleTimer.endCycle();
            }
            if (!hasUnfinishedWork()) {
              LockSupport.parkNanos(pacer.getDelayNanos(getMonotonicNanos()));
            }
            long startNanos = getMonotonicNanos();
            int eventCount = super.runIo();
            pacer.recordPoll(startNanos, eventCount);
            clientSockets.finishCycle();
            if (!continuations.isEmpty()) {
              runGuarded(continuations::runTasks);
            }
            return eventCount;
          }
        };
    this.failureHandler = failureHandler;
  }

  /**
   * Runs {@code task} on this loop, waits for it, and returns its result or throws its exception.
   */
  public <T> T call(Callable<T> task) {
    Callable<T> budgetedTask =
        () -> {
          startTask();
          return task.call();
        };
    return nettyLoop.submit(budgetedTask).syncUninterruptibly().getNow();
  }

  /** Reports the loop's cycles to {@code metrics} from now on, so as to exclude its start-up. */
  public void startCycleMetrics(MeterRegistry metrics) {
    execute(
        () -> {
          cycleTimer = new CycleTimer(threadName, metrics);
          writeStage = new StageSampler(new Environment(this, metrics), Stage.SOCKET_WRITE);
        });
  }

  /** Replaces the constructor's {@code busyPollInterval}. Call it on this loop. */
  public void setBusyPollInterval(Duration interval) {
    pacer.setInterval(interval);
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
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
    nettyLoop.execute(() -> runGuarded(task));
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
    Future<?> future =
        nettyLoop.schedule(() -> runGuarded(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  /** Closes the loop's sockets and ends its thread. */
  @Override
  public void close() {
    nettyLoop
        .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .syncUninterruptibly();
  }

  private boolean hasUnfinishedWork() {
    return !continuations.isEmpty() || clientSockets.hasDeferredSockets();
  }

  /** Returns null before {@link #startCycleMetrics}. */
  @Nullable StageSampler getWriteStage() {
    return writeStage;
  }

  ClientSocketScheduler getClientSocketScheduler() {
    return clientSockets;
  }

  /** Precedes every task and socket event. */
  void startTask() {
    workBudget.reset();
    if (cycleTimer != null) {
      cycleTimer.startCycle();
    }
  }

  private void runGuarded(Runnable task) {
    startTask();
    try {
      task.run();
    } catch (Throwable failure) {
      reportFailure(failure);
    }
  }

  void reportFailure(Throwable failure) {
    if (!nettyLoop.isShuttingDown()) {
      failureHandler.accept(failure);
    }
  }

  /** Completes at once, because it is called on this loop. */
  IoRegistration registerHandle(SocketHandle handle) {
    return nettyLoop.register(handle).syncUninterruptibly().getNow();
  }
}

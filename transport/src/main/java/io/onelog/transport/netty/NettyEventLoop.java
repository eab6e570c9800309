package io.onelog.transport.netty;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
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

/** An {@link EventLoop} on its own thread. */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final long ORIGIN_NANOS = System.nanoTime() - Duration.ofHours(1).toNanos();
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 2;

  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final PollPacer pacer;
  private final IoEventLoop nettyLoop;
  private final Consumer<Throwable> failureHandler;

  /**
   * {@code failureHandler} gets whatever escapes a task or a handler, and should stop the process.
   */
  public NettyEventLoop(
      String threadName, Duration busyPollInterval, Consumer<Throwable> failureHandler) {
    if (!Epoll.isAvailable()) {
      throw new UncheckedIOException(
          "a node needs Linux on x86-64 or AArch64: " + Epoll.unavailabilityCause(),
          new IOException(Epoll.unavailabilityCause()));
    }
    this.pacer = new PollPacer(busyPollInterval);
    this.nettyLoop =
        new SingleThreadIoEventLoop(
            null, new DefaultThreadFactory(threadName), EpollIoHandler.newFactory()) {
          @Override
          protected int runIo() {
            LockSupport.parkNanos(pacer.getDelayNanos(getMonotonicNanos()));
            long startNanos = getMonotonicNanos();
            int eventCount = super.runIo();
            pacer.recordPoll(startNanos, eventCount);
            return eventCount;
          }
        };
    this.failureHandler = failureHandler;
  }

  /**
   * Runs {@code task} on this loop, waits for it, and returns its result or throws its exception.
   */
  public <T> T call(Callable<T> task) {
    return nettyLoop.submit(task).syncUninterruptibly().getNow();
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
  public long getWallClockMillis() {
    return System.currentTimeMillis();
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

  private void runGuarded(Runnable task) {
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

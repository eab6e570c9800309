package io.onelog.transport.netty;

import io.netty.channel.epoll.Epoll;
import io.onelog.core.time.ClusterClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs event loops on as few threads as their load needs. Loops that share a thread exchange tasks
 * without a wake-up, so a lightly loaded node does not pay for having many. Thread-safe.
 */
public final class LoopGroup implements AutoCloseable {
  private static final long BALANCE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private final String name;
  private final ClusterClock clock;
  private final Consumer<Throwable> failureHandler;
  private final List<LoopThread> threads = new CopyOnWriteArrayList<>();
  private final List<NativeEventLoop> loops = new ArrayList<>();
  private @Nullable LoopBalancer balancer;
  private volatile long lastBalanceNanos;
  private volatile boolean closed;

  /**
   * Starts the first thread.
   *
   * @param failureHandler gets whatever escapes a task or a handler, and should stop the process
   */
  public LoopGroup(String name, ClusterClock clock, Consumer<Throwable> failureHandler) {
    if (!Epoll.isAvailable()) {
      throw new UncheckedIOException(
          "cannot load the native transport for Linux on x86-64 or AArch64: "
              + Epoll.unavailabilityCause(),
          new IOException(Epoll.unavailabilityCause()));
    }
    this.name = name;
    this.clock = clock;
    this.failureHandler = failureHandler;
    startThread();
  }

  /** Returns a loop that its sockets always wake. */
  public NativeEventLoop createLoop(String loopName) {
    return createLoop(loopName, Duration.ZERO, Duration.ZERO);
  }

  /** Returns a loop that polls busy sockets on a timer, as {@link PollPacer} describes. */
  public synchronized NativeEventLoop createLoop(
      String loopName, Duration minPollInterval, Duration maxPollInterval) {
    LoopThread thread = threads.getFirst();
    NativeEventLoop loop =
        new NativeEventLoop(
            loopName, this, thread, new PollPacer(minPollInterval, maxPollInterval));
    loops.add(loop);
    thread.adoptLoop(loop);
    return loop;
  }

  public synchronized List<NativeEventLoop> listLoops() {
    return List.copyOf(loops);
  }

  /**
   * Lets the existing loops spread over up to {@code maxThreadCount} threads. Until then they share
   * one, so a task of one loop may assemble the state of the others.
   */
  public synchronized void startBalancing(int maxThreadCount) {
    // A thread that started under load might find no free descriptor.
    while (threads.size() < Math.min(maxThreadCount, loops.size())) {
      startThread();
    }
    if (threads.size() > 1) {
      balancer = new LoopBalancer(threads.size());
    }
  }

  /** Closes the loops' sockets and ends the threads. Waiting tasks are dropped. */
  @Override
  public void close() {
    closed = true;
    try {
      for (LoopThread thread : threads) {
        thread.requestWakeUp();
        thread.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  void balanceIfDue(long nowNanos) {
    if (nowNanos - lastBalanceNanos >= BALANCE_INTERVAL_NANOS) {
      balanceLoops(NativeEventLoop.readMonotonicNanos());
    }
  }

  synchronized void spreadLoops() {
    if (balancer != null) {
      int[] assignment = balancer.computeWidestAssignment(loops.size());
      for (int index = 0; index < assignment.length; index++) {
        loops.get(index).assignThread(threads.get(assignment[index]));
      }
    }
  }

  boolean isClosed() {
    return closed;
  }

  ClusterClock getClock() {
    return clock;
  }

  void reportFailure(Throwable failure) {
    if (!closed) {
      failureHandler.accept(failure);
    }
  }

  private synchronized void balanceLoops(long nowNanos) {
    long elapsedNanos = nowNanos - lastBalanceNanos;
    if (elapsedNanos < BALANCE_INTERVAL_NANOS) {
      return;
    }
    lastBalanceNanos = nowNanos;
    double[] loads = new double[loops.size()];
    int[] current = new int[loops.size()];
    for (int index = 0; index < loads.length; index++) {
      loads[index] = (double) loops.get(index).getCycleTimer().takeBusyNanos() / elapsedNanos;
      current[index] = threads.indexOf(loops.get(index).getAssignedThread());
    }
    int[] assignment = balancer == null ? current : balancer.computeAssignment(loads, current);
    for (int index = 0; index < loads.length; index++) {
      if (assignment[index] != current[index]) {
        loops.get(index).assignThread(threads.get(assignment[index]));
      }
    }
  }

  private void startThread() {
    LoopThread thread = new LoopThread(this, name + "-" + (threads.size() + 1));
    threads.add(thread);
    thread.start();
  }
}

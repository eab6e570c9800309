package io.onelog.testkit;

import static io.onelog.core.Invariants.checkInvariant;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.ContinuationQueue;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.WorkBudget;
import io.onelog.core.net.Network;
import io.onelog.core.time.ClusterClock;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of a program on a host. It is its own event loop. */
public final class SimulatedProcess implements EventLoop {
  /** The most work of one task, which must finish the request or entry that it has begun. */
  private static final int MAX_TASK_UNITS = 25 * WorkBudget.DEFAULT_LIMIT;

  private final Simulator simulator;
  private final SimulatedHost host;
  private final RandomGenerator random;
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final SimulatedSockets sockets;
  private final ClusterClock clock;
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final WorkBudget workBudget;
  private final ContinuationQueue continuations;
  private boolean cycleScheduled;
  private Executor taskRunner = Runnable::run;
  private boolean alive = true;
  private boolean paused;

  SimulatedProcess(Simulator simulator, SimulatedHost host) {
    this.simulator = simulator;
    this.host = host;
    this.random = simulator.getRandom().split();
    this.workBudget = new WorkBudget(simulator.getWorkLimit());
    this.continuations = new ContinuationQueue(workBudget);
    this.sockets = new SimulatedSockets(simulator, this);
    this.clock = new ClusterClock(host::getUptimeNanos, host::getWallClockMillis);
  }

  public SimulatedHost getHost() {
    return host;
  }

  public Environment getEnvironment() {
    return new Environment(this, metrics);
  }

  public Network getNetwork() {
    return sockets;
  }

  public FileSystem getFileSystem() {
    return new SimulatedFileSystem(this, host.getDisk());
  }

  /** Passes each task to {@code taskRunner}, which runs it at once and may handle its failure. */
  public void setTaskRunner(Executor taskRunner) {
    this.taskRunner = taskRunner;
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  /**
   * Ends the process as SIGKILL does: connections close and unsynced writes stay in the page cache.
   */
  public void crash() {
    terminate(true);
  }

  /** Freezes the process as SIGSTOP does. Its kernel still accepts connections and buffers data. */
  public void pause() {
    paused = true;
  }

  /** Runs what became due during the pause, in order. */
  public void resume() {
    paused = false;
    simulator.schedule(Duration.ZERO, this::runDeferredTasks);
  }

  /** Resets every connection of this process, as a middlebox would. */
  public void resetConnections() {
    sockets.resetConnections();
  }

  void terminate(boolean notifyPeers) {
    if (alive) {
      alive = false;
      deferredTasks.clear();
      sockets.closeAll(notifyPeers);
    }
  }

  @Override
  public long getMonotonicNanos() {
    return simulator.getNowNanos();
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
    simulator.schedule(Duration.ZERO, () -> dispatchTask(task));
  }

  @Override
  public WorkBudget getWorkBudget() {
    return workBudget;
  }

  @Override
  public void executeInNextCycle(Runnable task) {
    continuations.add(task);
    scheduleCycle();
  }

  /** The work of this task takes simulated time, so that messages and timers interleave. */
  private void scheduleCycle() {
    if (!cycleScheduled && !continuations.isEmpty()) {
      cycleScheduled = true;
      schedule(
          Duration.of(1 + workBudget.getUsedUnits(), ChronoUnit.MICROS),
          () -> {
            continuations.runTasks();
            cycleScheduled = false;
            scheduleCycle();
          });
    }
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    AtomicReference<@Nullable Runnable> pending = new AtomicReference<>(task);
    simulator.schedule(
        delay,
        () ->
            dispatchTask(
                () -> {
                  Runnable due = pending.get();
                  if (due != null) {
                    due.run();
                  }
                }));
    return () -> pending.set(null);
  }

  private void dispatchTask(Runnable task) {
    if (alive) {
      deferredTasks.add(task);
      runDeferredTasks();
    }
  }

  private void runWithinBudget(Runnable task) {
    workBudget.reset();
    task.run();
    checkInvariant(
        workBudget.getUsedUnits() <= MAX_TASK_UNITS,
        "a task used %d work units, over the limit of %d, and must yield",
        workBudget.getUsedUnits(),
        MAX_TASK_UNITS);
  }

  private void runDeferredTasks() {
    while (!paused && !deferredTasks.isEmpty()) {
      try {
        Runnable task = deferredTasks.remove();
        taskRunner.execute(() -> runWithinBudget(task));
      } catch (PowerLossError _) {
        host.losePower();
      }
    }
  }
}

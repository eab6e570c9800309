package io.onelog.testkit;

import static io.onelog.core.Invariants.checkInvariant;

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
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One event loop of a {@link SimulatedProcess}. Tasks from the process's other loops arrive after
 * random delays, in submission order. It fails a task of another loop that uses its timers,
 * sockets, random source or work budget, except for the task that created it.
 */
public sealed class SimulatedLoop implements EventLoop permits SimulatedProcess {
  /** The most work of one task, which must finish the request or entry that it has begun. */
  private static final int MAX_TASK_UNITS = 25 * WorkBudget.DEFAULT_LIMIT;

  private static final long MAX_WAKE_UP_NANOS = 100_000;
  private static final long MAX_PREEMPTION_NANOS = 10_000_000;
  private static final int PREEMPTION_ONE_IN = 200;

  private final ProcessState process;
  private final Simulator simulator;
  private final String name;
  private final RandomGenerator random;
  private final SimulatedSockets sockets;
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final WorkBudget workBudget;
  private final ContinuationQueue continuations;
  private boolean cycleScheduled;
  private boolean isStalled;
  private boolean isConfined;
  private long lastArrivalNanos;
  private long unitsBeforeTask;

  SimulatedLoop(ProcessState process, String name) {
    this.process = process;
    this.simulator = process.simulator;
    this.name = name;
    this.random = new ConfinedRandom(simulator.getRandom().split());
    this.workBudget = new WorkBudget(simulator.getWorkLimit());
    this.continuations = new ContinuationQueue(workBudget);
    this.sockets = new SimulatedSockets(simulator, this);
    this.isConfined = process.runningLoop == null;
    process.loops.add(this);
  }

  public SimulatedHost getHost() {
    return process.host;
  }

  public Environment getEnvironment() {
    return new Environment(this, process.metrics, process.sharedObjects);
  }

  public Network getNetwork() {
    return sockets;
  }

  /** Returns the host's disk, with executors whose callbacks run on this loop. */
  public FileSystem getFileSystem() {
    return new SimulatedFileSystem(this, process.host.getDisk());
  }

  public boolean isAlive() {
    return process.isAlive;
  }

  /** Stops or continues this loop alone, as if one of its tasks were blocked. */
  public void setStalled(boolean stalled) {
    isStalled = stalled;
    simulator.schedule(Duration.ZERO, this::runDeferredTasks);
  }

  public boolean isStalled() {
    return isStalled;
  }

  @Override
  public long getMonotonicNanos() {
    return simulator.getNowNanos();
  }

  @Override
  public ClusterClock getClock() {
    return process.clock;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    simulator.scheduleAt(
        isOtherLoopRunning() ? drawArrivalNanos() : simulator.getNowNanos(),
        () -> dispatchTask(task));
  }

  /** A task joins those that are still on their way, so that delays do not accumulate. */
  private long drawArrivalNanos() {
    if (lastArrivalNanos <= simulator.getNowNanos()) {
      boolean isPreempted = simulator.getRandom().nextInt(PREEMPTION_ONE_IN) == 0;
      lastArrivalNanos =
          simulator.getNowNanos()
              + simulator
                  .getRandom()
                  .nextLong(isPreempted ? MAX_PREEMPTION_NANOS : MAX_WAKE_UP_NANOS);
    }
    return lastArrivalNanos;
  }

  @Override
  public WorkBudget getWorkBudget() {
    checkCaller();
    return workBudget;
  }

  @Override
  public void executeInNextCycle(Runnable task) {
    checkCaller();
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
    checkCaller();
    AtomicReference<@Nullable Runnable> pending = new AtomicReference<>(task);
    deliverEvent(
        delay,
        () -> {
          Runnable due = pending.get();
          if (due != null) {
            due.run();
          }
        });
    return () -> {
      checkCaller();
      pending.set(null);
    };
  }

  @Override
  public String toString() {
    return process.host.getName() + "/" + name;
  }

  /** Runs {@code task} after {@code delay}, on behalf of the kernel. Any loop may call it. */
  void deliverEvent(Duration delay, Runnable task) {
    simulator.schedule(delay, () -> dispatchTask(task));
  }

  void deliverEvent(Runnable task) {
    deliverEvent(Duration.ZERO, task);
  }

  ProcessState getProcessState() {
    return process;
  }

  SimulatedSockets getSockets() {
    return sockets;
  }

  void checkCaller() {
    if (isConfined && isOtherLoopRunning()) {
      throw new AssertionError("a task of loop=" + process.runningLoop + " has used loop=" + this);
    }
  }

  void closeLoop(boolean notifyPeers) {
    deferredTasks.clear();
    sockets.closeAll(notifyPeers);
  }

  void runDeferredTasks() {
    while (!process.isPaused && !isStalled && !deferredTasks.isEmpty()) {
      SimulatedLoop outerLoop = process.runningLoop;
      process.runningLoop = this;
      try {
        Runnable task = deferredTasks.remove();
        process.taskRunner.execute(() -> runWithinBudget(task));
      } catch (PowerLossError _) {
        process.host.losePower();
      } finally {
        process.runningLoop = outerLoop;
      }
    }
  }

  private boolean isOtherLoopRunning() {
    return process.runningLoop != null && !equals(process.runningLoop);
  }

  private void dispatchTask(Runnable task) {
    if (process.isAlive) {
      deferredTasks.add(task);
      runDeferredTasks();
    }
  }

  private void runWithinBudget(Runnable task) {
    workBudget.reset();
    for (SimulatedLoop loop : process.loops) {
      loop.unitsBeforeTask = loop.workBudget.getUsedUnits();
    }
    task.run();
    checkInvariant(
        workBudget.getUsedUnits() <= MAX_TASK_UNITS,
        "a task used %d work units, over the limit of %d, and must yield",
        workBudget.getUsedUnits(),
        MAX_TASK_UNITS);
    for (SimulatedLoop loop : process.loops) {
      if (loop.workBudget.getUsedUnits() != loop.unitsBeforeTask) {
        loop.checkCaller();
      }
      loop.isConfined = true;
    }
  }

  private final class ConfinedRandom implements RandomGenerator {
    private final RandomGenerator source;

    ConfinedRandom(RandomGenerator source) {
      this.source = source;
    }

    @Override
    public int nextInt() {
      checkCaller();
      return source.nextInt();
    }

    @Override
    public long nextLong() {
      checkCaller();
      return source.nextLong();
    }
  }
}

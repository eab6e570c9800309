package io.onelog.testkit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;

/** One run of a program on a host. It is its own main loop, and may have further loops. */
public final class SimulatedProcess extends SimulatedLoop {
  private int connectionResetCount;

  private final ProcessState state;

  SimulatedProcess(Simulator simulator, SimulatedHost host) {
    super(new ProcessState(simulator, host), "main");
    state = getProcessState();
  }

  /** Adds a loop, which ends and pauses with the process. */
  public SimulatedLoop createLoop(String name) {
    return new SimulatedLoop(state, name);
  }

  /** Returns the loops in the order of their creation, this one first. */
  public List<SimulatedLoop> getLoops() {
    return List.copyOf(state.loops);
  }

  /** Passes each task to {@code taskRunner}, which runs it at once and may handle its failure. */
  public void setTaskRunner(Executor taskRunner) {
    state.taskRunner = taskRunner;
  }

  public int getConnectionResetCount() {
    return connectionResetCount;
  }

  public boolean isPaused() {
    return state.isPaused;
  }

  /**
   * Ends the process as SIGKILL does: connections close and unsynced writes stay in the page cache.
   */
  public void crash() {
    terminate(true);
  }

  /** Freezes the process as SIGSTOP does. Its kernel still accepts connections and buffers data. */
  public void pause() {
    state.isPaused = true;
  }

  /** Runs what became due during the pause. Each loop keeps its order, and any may run first. */
  public void resume() {
    state.isPaused = false;
    List<SimulatedLoop> loops = new ArrayList<>(state.loops);
    Collections.shuffle(loops, state.simulator.getRandom());
    loops.forEach(loop -> state.simulator.schedule(Duration.ZERO, loop::runDeferredTasks));
  }

  /** Resets every connection of this process, as a middlebox would. */
  public void resetConnections() {
    connectionResetCount++;
    state.loops.forEach(loop -> loop.getSockets().resetConnections());
  }

  void terminate(boolean notifyPeers) {
    if (state.isAlive) {
      state.isAlive = false;
      state.loops.forEach(loop -> loop.closeLoop(notifyPeers));
    }
  }
}

package io.onelog.server;

import io.onelog.core.loop.EventLoop;
import java.util.concurrent.Executor;

/**
 * Creates the loops of a {@link Node} besides its main loop. None of them may run a task before the
 * task that assembles the node has ended.
 */
public interface LoopFactory {
  /** Returns a new loop that has no sockets. */
  EventLoop createLoop(String name);

  /**
   * Returns the executor of computations that would hold a loop. A simulation runs them at once.
   */
  default Executor getWorkers() {
    return Runnable::run;
  }
}

package io.onelog.server;

import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Network;
import java.util.concurrent.Executor;

/**
 * Creates the loops of a {@link Node} besides its main loop. None of them may run a task before the
 * task that assembles the node has ended.
 */
public interface LoopFactory {
  /** A loop and its sockets. */
  record IoLoop(EventLoop loop, Network network) {}

  /** Returns a new loop that has no sockets. */
  EventLoop createLoop(String name);

  /** Returns a new loop that may listen on the Kafka port together with others. */
  IoLoop createKafkaLoop(String name);

  /**
   * Returns the executor of computations that would hold a loop. A simulation runs them at once.
   */
  Executor getWorkers();
}

package io.onelog.simulation.cluster;

import io.onelog.core.loop.EventLoop;
import io.onelog.server.LoopFactory;
import io.onelog.testkit.SimulatedLoop;
import io.onelog.testkit.SimulatedProcess;
import java.util.concurrent.Executor;

/** Adds a node's loops to its {@code process}. */
record SimulatedLoopFactory(SimulatedProcess process) implements LoopFactory {
  @Override
  public EventLoop createLoop(String name) {
    return process.createLoop(name);
  }

  @Override
  public IoLoop createKafkaLoop(String name) {
    SimulatedLoop loop = process.createLoop(name);
    return new IoLoop(loop, loop.getNetwork());
  }

  @Override
  public Executor getWorkers() {
    return Runnable::run;
  }
}

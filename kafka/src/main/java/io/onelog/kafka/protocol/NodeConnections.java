package io.onelog.kafka.protocol;

import io.onelog.core.Environment;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The count, memory and pacing of a node's connections, which all I/O loops share. */
public final class NodeConnections {
  private final ConnectionLimits limits;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final MemoryBudget memory;
  private final AtomicLong expensivePauseEndNanos = new AtomicLong();

  public NodeConnections(Environment environment, ConnectionLimits limits) {
    this.limits = limits;
    this.memory = new MemoryBudget(limits.maxMemoryBytes());
    environment.gauges().registerSum("onelog.kafka.connections", connectionCount::get);
    environment.gauges().registerSum("onelog.kafka.connections.memory.bytes", memory::getUsedBytes);
  }

  ConnectionLimits getLimits() {
    return limits;
  }

  MemoryBudget getMemory() {
    return memory;
  }

  RequestScheduler createScheduler(Environment environment) {
    return new RequestScheduler(environment, expensivePauseEndNanos);
  }

  boolean tryAddConnection() {
    int maxCount = limits.maxConnections();
    return connectionCount.getAndUpdate(count -> count < maxCount ? count + 1 : count) < maxCount;
  }

  void removeConnection() {
    connectionCount.decrementAndGet();
  }
}

package io.onelog.core;

import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import java.util.function.Supplier;

/** The loop that owns a component's state, and what that loop shares with the node's others. */
public record Environment(EventLoop loop, MeterRegistry metrics, SharedObjects sharedObjects) {
  /** Creates the environment of a node's first loop. */
  public Environment(EventLoop loop, MeterRegistry metrics) {
    this(loop, metrics, new SharedObjects());
  }

  /** Returns the environment of {@code otherLoop}, which belongs to the same node. */
  public Environment withLoop(EventLoop otherLoop) {
    return new Environment(otherLoop, metrics, sharedObjects);
  }

  /**
   * Returns the node's one instance of {@code type}, which must be thread-safe. The first caller's
   * {@code factory} creates it. It is for limits that apply to the whole node.
   */
  public <T> T getShared(Class<T> type, Supplier<T> factory) {
    return sharedObjects.getOrCreate(type, factory);
  }

  /** Returns the gauges for a component of which several loops have an instance. */
  public NodeGauges gauges() {
    return getShared(NodeGauges.class, () -> new NodeGauges(metrics));
  }

  /** Returns the node's cluster versions. The lookup takes a lock, so keep the result. */
  public VersionGate getVersionGate() {
    return getShared(VersionGate.class, VersionGate::new);
  }
}

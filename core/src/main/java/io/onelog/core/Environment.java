package io.onelog.core;

import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.loop.EventLoop;

/**
 * The loop that owns a component's state, and the registry for its metrics.
 *
 * @param gauges for a component of which several loops have an instance
 */
public record Environment(EventLoop loop, MeterRegistry metrics, NodeGauges gauges) {
  /** Creates the environment of a node's first loop. */
  public Environment(EventLoop loop, MeterRegistry metrics) {
    this(loop, metrics, new NodeGauges(metrics));
  }

  /** Returns the environment of {@code otherLoop}, which belongs to the same node. */
  public Environment withLoop(EventLoop otherLoop) {
    return new Environment(otherLoop, metrics, gauges);
  }
}

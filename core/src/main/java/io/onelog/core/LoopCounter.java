package io.onelog.core;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;

/**
 * A counter that one loop increments without an atomic instruction, so a scrape may read a slightly
 * stale value. Counters with equal names and tags are numbered by the label {@code owner}. The
 * registry refers to a counter weakly, so its owner must live as long as the node.
 */
public final class LoopCounter {
  private long count;

  private LoopCounter() {}

  /** Registers a new counter. {@code tags} alternates keys and values. */
  public static LoopCounter register(MeterRegistry registry, String name, String... tags) {
    LoopCounter counter = new LoopCounter();
    // The registry would silently ignore the second of two counters with one number.
    synchronized (LoopCounter.class) {
      FunctionCounter.builder(name, counter, source -> (double) source.count)
          .tags(tags)
          .tag("owner", Integer.toString(registry.find(name).tags(tags).meters().size()))
          .register(registry);
    }
    return counter;
  }

  public void increment() {
    count++;
  }

  public void add(long amount) {
    count += amount;
  }
}

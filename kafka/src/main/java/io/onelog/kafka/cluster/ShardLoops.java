package io.onelog.kafka.cluster;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** One component per shard loop of this node. Each is used only on its own loop. */
public final class ShardLoops<T> {
  private final List<EventLoop> loops;
  private final List<T> components;
  private final ToIntFunction<ShardId> loopIndexer;

  /** {@code loopIndexer} must be a pure function, because every loop calls it. */
  public ShardLoops(List<EventLoop> loops, List<T> components, ToIntFunction<ShardId> loopIndexer) {
    this.loops = loops;
    this.components = components;
    this.loopIndexer = loopIndexer;
  }

  /** Derives a further component for each loop, while the node is being assembled. */
  public <U> ShardLoops<U> mapComponents(Function<T, U> factory) {
    return new ShardLoops<>(loops, components.stream().map(factory).toList(), loopIndexer);
  }

  public int getLoopCount() {
    return loops.size();
  }

  public int getLoopIndex(ShardId shardId) {
    return loopIndexer.applyAsInt(shardId);
  }

  public EventLoop getLoop(int loopIndex) {
    return loops.get(loopIndex);
  }

  public T getComponent(int loopIndex) {
    return components.get(loopIndex);
  }
}

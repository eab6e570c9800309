package io.onelog.stream.server.compaction;

import io.onelog.core.loop.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/** Runs the compaction passes of all loops of a node one at a time, in order of arrival. */
final class PassQueue {
  private record Pass(EventLoop loop, Runnable starter) {}

  /** The first pass is running. */
  private final Queue<Pass> passes = new ArrayDeque<>();

  /** Runs {@code starter} on {@code loop} once all earlier passes have finished. */
  synchronized void addPass(EventLoop loop, Runnable starter) {
    passes.add(new Pass(loop, starter));
    if (passes.size() == 1) {
      loop.execute(starter);
    }
  }

  synchronized void finishPass() {
    passes.remove();
    Pass next = passes.peek();
    if (next != null) {
      next.loop().execute(next.starter());
    }
  }
}

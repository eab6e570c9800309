package io.onelog.session.server.routing;

import io.onelog.core.loop.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Lets the shard loops of a node read one large message at a time, in order of request.
 * Thread-safe.
 */
final class LargeReadPermit {
  /** The first element belongs to the holder. */
  private final Queue<Runnable> grantActions = new ArrayDeque<>();

  /** Runs {@code onGranted} on {@code loop} once the caller holds the permit. */
  synchronized void acquirePermit(EventLoop loop, Runnable onGranted) {
    grantActions.add(() -> loop.execute(onGranted));
    if (grantActions.size() == 1) {
      grantActions.element().run();
    }
  }

  synchronized void releasePermit() {
    grantActions.remove();
    if (!grantActions.isEmpty()) {
      grantActions.element().run();
    }
  }
}

package io.onelog.server.admin;

import io.onelog.core.loop.EventLoop;
import io.onelog.storage.log.SharedStore;
import java.time.Duration;
import java.util.function.Consumer;

/** Tests whether the write-ahead log can sync. Confined to {@code loop}. */
public record LogProbe(EventLoop loop, SharedStore store) {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  void probeLog(Consumer<QueryResult> callback) {
    awaitPosition(store.startProbeSync(), loop.getMonotonicNanos() + TIMEOUT.toNanos(), callback);
  }

  private void awaitPosition(long position, long deadlineNanos, Consumer<QueryResult> callback) {
    if (store.getDurablePosition() >= position) {
      callback.accept(new QueryResult.Completed());
    } else if (loop.getMonotonicNanos() >= deadlineNanos) {
      callback.accept(new QueryResult.Unavailable("the log has not synced position=" + position));
    } else {
      loop.schedule(POLL_INTERVAL, () -> awaitPosition(position, deadlineNanos, callback));
    }
  }
}

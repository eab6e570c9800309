package io.onelog.tiering.read;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.replication.ResultCallback;
import io.onelog.replication.remote.PrefetchStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs one load per position for the readers that poll, and spaces the attempts after a failure.
 */
final class Prefetcher {
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(200);

  /** A failure is reported for this long, if no reader causes another attempt. */
  private static final Duration FAILURE_LIFETIME = Duration.ofSeconds(10);

  private record Position(ShardId shardId, long offset) {}

  private static final class Prefetch {
    final Set<Runnable> listeners = new LinkedHashSet<>();
    PrefetchStatus status = PrefetchStatus.LOADING;
    boolean isIdle = true;
    int attemptCount;
  }

  private final EventLoop loop;
  private final Map<Position, Prefetch> prefetches = new HashMap<>();

  Prefetcher(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code loader} calls its argument during the call if the records are in memory. */
  PrefetchStatus prefetch(
      ShardId shardId, long offset, Consumer<ResultCallback> loader, Runnable onChange) {
    Position position = new Position(shardId, offset);
    Prefetch prefetch = prefetches.computeIfAbsent(position, _ -> new Prefetch());
    if (prefetch.isIdle) {
      prefetch.isIdle = false;
      prefetch.attemptCount++;
      loader.accept(isLoaded -> finishAttempt(position, prefetch, isLoaded));
    }
    if (prefetch.status != PrefetchStatus.READY) {
      prefetch.listeners.add(onChange);
    }
    return prefetch.status;
  }

  private void finishAttempt(Position position, Prefetch prefetch, boolean isLoaded) {
    if (isLoaded) {
      prefetch.status = PrefetchStatus.READY;
      prefetches.remove(position);
      notifyListeners(prefetch);
      return;
    }
    prefetch.status = PrefetchStatus.FAILED;
    int attemptCount = prefetch.attemptCount;
    loop.schedule(
        RETRY_BACKOFF,
        () -> {
          prefetch.isIdle = true;
          notifyListeners(prefetch);
        });
    loop.schedule(
        FAILURE_LIFETIME,
        () -> {
          if (prefetch.attemptCount == attemptCount) {
            prefetches.remove(position);
          }
        });
  }

  private void notifyListeners(Prefetch prefetch) {
    List.copyOf(prefetch.listeners).forEach(loop::execute);
    prefetch.listeners.clear();
  }
}
